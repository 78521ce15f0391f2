package scheduler

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/control/root"
	"github.com/corvane/certkv/internal/wire"
)

const (
	maxOrders = 4096
	// The reconciliations that reports of damage start in one placement group are separated by an
	// interval that doubles while the reports continue.
	minDamageInterval = time.Second
	maxDamageInterval = 16 * time.Second
	// A filling disk is reconciled this many times more often, and a full one at least every fullAuditInterval.
	fillingAuditFactor = 8
	fullAuditInterval  = time.Minute
	maxMissingBytes    = 64 << 20
)

// audit is what the leader knows about a placement group beyond the replicated state.
type audit struct {
	// A failed write may be explained by a member that is not up; a lost copy is not.
	hasFailedWrite, hasLostCopy bool
	damagedAt                   time.Time
	damageInterval              time.Duration
	missingCount                uint32
	missingHashes               []byte
}

func (a *audit) isDamaged() bool { return a.hasFailedWrite || a.hasLostCopy }

// passResult has the highest floors with which a node finished a pass over a complete list.
type passResult struct {
	complete uint64 // perhaps with missing bodies
	done     uint64
}

func (s *Scheduler) resizeAudits() {
	parents := s.audits
	s.audits, s.missingBytes = make([]audit, len(s.state.Progress)), 0
	if len(parents) == 0 {
		return
	}
	childCount := len(s.audits) / len(parents)
	for index := range s.audits {
		// The members of a group with missing bodies keep reporting, and will do so for each child.
		parent := parents[index/childCount]
		s.audits[index] = audit{hasFailedWrite: parent.hasFailedWrite, hasLostCopy: parent.hasLostCopy}
	}
	for _, node := range s.nodes {
		inherited := make(map[int]passResult, childCount*len(node.completedFloors))
		for parent, result := range node.completedFloors {
			for child := range childCount {
				inherited[parent*childCount+child] = result
			}
		}
		node.completedFloors = inherited
	}
}

// getAuditPhase returns when in each interval, as a fraction of it, the node's audit is due.
func (n *observedNode) getAuditPhase() float64 {
	_, fraction := math.Modf(float64(n.Id) * math.Phi) // spreads consecutive ids evenly
	return fraction
}

// scheduleAudits spreads the nodes' periodic reconciliations over the interval. A node audits all of its placement
// groups together, so that they share connections, calls and read barriers. See journal/idle-cpu.md.
func (s *Scheduler) scheduleAudits(elapsed time.Duration, now time.Time) {
	interval, floor := getReconcileInterval(s.state.Map), s.state.Map.EpochFloor
	start, end := s.auditCursor, s.auditCursor+min(float64(elapsed)/float64(interval), 1)
	s.auditCursor = end - math.Floor(end)
	for _, node := range s.nodes {
		age, phase := now.Sub(node.auditedAt), node.getAuditPhase()
		isDue := start <= phase && phase < end || phase+1 < end
		if isDue || node.isFilling() && age >= interval/fillingAuditFactor || node.isFull() && age >= fullAuditInterval {
			node.auditFloor, node.auditedAt = floor, now
		}
	}
}

func (s *Scheduler) observeDamage(prefixes []uint32, isLostCopy bool) {
	for _, prefix := range prefixes {
		for index, end := s.state.ResolvePrefix(prefix); index < end; index++ {
			audit := &s.audits[index]
			audit.hasLostCopy, audit.hasFailedWrite, s.needsScan = audit.hasLostCopy || isLostCopy, audit.hasFailedWrite || !isLostCopy, true
		}
	}
}

func (s *Scheduler) observeReport(node *observedNode, report *wire.ReconcileReport) {
	first, end := s.state.ResolvePrefix(report.Prefix)
	for index := first; index < end; index++ {
		slot := slices.Index(s.state.Map.PlacementGroups[index].Members, node.Id)
		if slot < 0 || !report.IsComplete && report.MissingCount == 0 {
			continue
		}
		s.needsScan = true
		if end == first+1 {
			s.recordMissing(&s.audits[index], report)
		}
		result := node.completedFloors[index]
		if report.IsComplete {
			result.complete = max(result.complete, report.EpochFloor)
		}
		if report.MissingCount == 0 {
			result.done = max(result.done, report.EpochFloor)
		} else if s.state.IsReconciled(index, slot) {
			s.audits[index].hasLostCopy = true
		}
		node.completedFloors[index] = result
	}
}

// recordMissing keeps the latest report: a body that one member obtained is not missing.
func (s *Scheduler) recordMissing(audit *audit, report *wire.ReconcileReport) {
	s.missingBytes -= len(audit.missingHashes)
	audit.missingCount, audit.missingHashes = report.MissingCount, nil
	if report.MissingCount > 0 && s.missingBytes+len(report.MissingHashes) <= maxMissingBytes {
		audit.missingHashes = bytes.Clone(report.MissingHashes)
		s.missingBytes += len(audit.missingHashes)
	}
}

func (s *Scheduler) listOrders(node *observedNode) []*wire.ReconcileOrder {
	type rankedOrder struct {
		order *wire.ReconcileOrder
		rank  int
	}
	var ranked []rankedOrder
	for _, member := range node.memberships {
		required := s.state.GetRequiredFloor(member.index, member.slot)
		done := max(node.completedFloors[member.index].done, s.state.Progress[member.index].ReconciledFloors[member.slot])
		floor := max(required, node.auditFloor, s.passFloor)
		if done >= floor {
			continue
		}
		order := &wire.ReconcileOrder{Prefix: s.state.Map.PlacementGroups[member.index].Prefix, MinEpochFloor: floor}
		rank := math.MaxInt
		order.IsRepair = done < s.state.GetLastLossEpoch(member.index, member.slot)
		if order.IsRepair {
			rank = s.countLiveCopies(member.index)
		} else if done < required {
			rank-- // ahead of the audits, because the group stays degraded until this member reports
		}
		ranked = append(ranked, rankedOrder{order, rank})
	}
	slices.SortStableFunc(ranked, func(a, b rankedOrder) int { return cmp.Compare(a.rank, b.rank) })
	orders := make([]*wire.ReconcileOrder, min(len(ranked), maxOrders))
	for index := range orders {
		orders[index] = ranked[index].order
	}
	return orders
}

// countLiveCopies counts the nodes that are up and probably hold most of a placement group.
func (s *Scheduler) countLiveCopies(index int) (count int) {
	current, group := s.state.Map, s.state.Map.PlacementGroups[index]
	for slot, nodeID := range group.Members {
		if current.IsUp(nodeID) && s.state.Progress[index].ReconciledFloors[slot] >= current.Nodes[nodeID].RegisteredEpoch {
			count++
		}
	}
	for _, nodeID := range group.PreviousMembers {
		if current.IsUp(nodeID) {
			count++
		}
	}
	return count
}

// hasUncommittedReport reports whether the node has reported a floor that would change the replicated state.
func (s *Scheduler) hasUncommittedReport(node *observedNode, member membership) bool {
	return !s.state.IsReconciled(member.index, member.slot) &&
		node.completedFloors[member.index].done >= s.state.GetRequiredFloor(member.index, member.slot)
}

// planReports replicates only the reports that end a degraded state, so periodic passes leave the log alone.
func (s *Scheduler) planReports() (commands []*root.Command) {
	for _, node := range s.nodes {
		var prefixes []uint32
		var floors []uint64
		for _, member := range node.memberships {
			if !node.isRemoved() && s.hasUncommittedReport(node, member) {
				prefixes = append(prefixes, s.state.Map.PlacementGroups[member.index].Prefix)
				floors = append(floors, node.completedFloors[member.index].done)
			}
		}
		if len(prefixes) > 0 {
			report := &root.ReportDone{NodeId: node.Id, Incarnation: node.Incarnation, Prefixes: prefixes, Floors: floors}
			commands = append(commands, &root.Command{Kind: &root.Command_ReportDone{ReportDone: report}})
		}
	}
	return commands
}

func (s *Scheduler) planDamage(now time.Time) []*root.Command {
	var prefixes []uint32
	for index, group := range s.state.Map.PlacementGroups {
		audit := &s.audits[index]
		// A member that is not up is reconciled when it returns, or is replaced.
		if audit.hasFailedWrite && slices.ContainsFunc(group.Members, func(nodeID uint32) bool { return !s.state.Map.IsUp(nodeID) }) {
			audit.hasFailedWrite = false
		}
		// Repeated reports must not keep a change of members from completing.
		if !audit.isDamaged() || len(group.PreviousMembers) > 0 {
			continue
		}
		s.needsScan = s.needsScan || audit.damageInterval < idleScanInterval
		if now.Sub(audit.damagedAt) >= audit.damageInterval {
			audit.damageInterval = min(2*audit.damageInterval, maxDamageInterval)
			if now.Sub(audit.damagedAt) > 2*maxDamageInterval {
				audit.damageInterval = minDamageInterval
			}
			audit.hasFailedWrite, audit.hasLostCopy, audit.damagedAt = false, false, now
			prefixes = append(prefixes, group.Prefix)
		}
	}
	if len(prefixes) == 0 {
		return nil
	}
	return []*root.Command{{Kind: &root.Command_MarkDamaged{MarkDamaged: &root.MarkDamaged{Prefixes: prefixes}}}}
}

// RequestPass orders every member to reconcile with at least floor, an epoch that calls for a fence.
func (s *Scheduler) RequestPass(floor uint64) {
	if floor > s.passFloor {
		s.passFloor, s.needsScan = floor, true
	}
}

// IsPassComplete reports whether every member has finished the pass of RequestPass(floor). It does not
// wait for members that are in maintenance, or are lost and have no replacement.
func (s *Scheduler) IsPassComplete(floor uint64) bool { return s.completedPassFloor >= floor }

func (s *Scheduler) checkPass() {
	if s.completedPassFloor >= s.passFloor {
		return
	}
	floor := min(s.passFloor, s.state.Map.EpochFloor)
	for _, node := range s.nodes {
		if node.isLost() || node.IsInMaintenance && !node.isUp() {
			continue
		}
		for _, member := range node.memberships {
			if s.hasUncommittedReport(node, member) {
				return
			}
			floor = min(floor, max(node.completedFloors[member.index].complete, s.state.Progress[member.index].ReconciledFloors[member.slot]))
		}
	}
	s.completedPassFloor = max(s.completedPassFloor, floor)
}

// ListMissing returns the number of bodies that no reachable node holds, and the concatenated hashes
// of those that the reports named, up to maxBytes.
func (s *Scheduler) ListMissing(maxBytes int) (count uint64, hashes []byte) {
	for index := range s.audits {
		audit := &s.audits[index]
		count += uint64(audit.missingCount)
		hashes = append(hashes, audit.missingHashes[:min(len(audit.missingHashes), maxBytes-len(hashes))]...)
	}
	return count, hashes
}
