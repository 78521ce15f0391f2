package scheduler

import (
	"math"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/control/root"
)

const (
	// The reconciliations that reports of damage start in one placement group are separated by an
	// interval that doubles while the reports continue.
	minDamageInterval = time.Second
	maxDamageInterval = 16 * time.Second
	// A filling disk is reconciled this many times more often, and a full one at least every fullAuditInterval.
	fillingAuditFactor = 8
	fullAuditInterval  = time.Minute
)

// audit is what the leader knows about a placement group beyond the replicated state.
type audit struct {
	// A failed write may be explained by a member that is not up; a lost copy is not.
	hasFailedWrite, hasLostCopy bool
	writeFailedAt               time.Time // of the report that set hasFailedWrite
	damagedAt                   time.Time
	damageInterval              time.Duration
	shortfalls                  []shortfall // newest first
}

func (a *audit) isDamaged() bool { return a.hasFailedWrite || a.hasLostCopy }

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

func (s *Scheduler) observeDamage(reporter *observedNode, prefixes []uint32) {
	isLostCopy := reporter.isStorage()
	for _, prefix := range prefixes {
		for index, end := s.state.ResolvePrefix(prefix); index < end; index++ {
			audit := &s.audits[index]
			if !audit.hasFailedWrite {
				audit.writeFailedAt = reporter.heartbeatAt
			}
			audit.hasLostCopy, audit.hasFailedWrite, s.needsScan = audit.hasLostCopy || isLostCopy, audit.hasFailedWrite || !isLostCopy, true
			if isLostCopy {
				s.recordLoss(index, reporter.Id)
			}
		}
	}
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
		// A write fails before its member is suspected, and a pass would then scan every reference of that node for nothing.
		isSilent := func(nodeID uint32) bool { return s.nodesByID[nodeID].lastHeardAt.Before(audit.writeFailedAt) }
		if !audit.hasLostCopy && slices.ContainsFunc(group.Members, isSilent) {
			continue
		}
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
