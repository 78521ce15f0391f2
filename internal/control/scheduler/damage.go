package scheduler

import (
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

// The reconciliations that reports of damage start in one placement group are separated by an
// interval that doubles while the reports continue.
const (
	minDamageInterval = time.Second
	maxDamageInterval = 16 * time.Second
)

func getReportedGaps(reporter *observedNode, request *wire.HeartbeatRequest) *root.RecordGaps {
	gaps := &root.RecordGaps{Prefixes: request.DamagedPrefixes, NodeIds: request.DamagedNodeIds}
	if reporter.isStorage() {
		gaps.NodeIds = slices.Repeat([]uint32{reporter.Id}, len(gaps.Prefixes))
	}
	return gaps
}

func (s *Scheduler) observeGaps(reporter *observedNode, gaps *root.RecordGaps, now time.Time) {
	for index, slot := range s.state.ResolveGaps(gaps) {
		audit := &s.audits[index]
		if !s.isDamaged(index) {
			audit.gapReportedAt = now
		}
		audit.gapEpochs[slot], s.needsScan = s.state.Map.Epoch+1, true
		if reporter.isStorage() {
			audit.hasLostCopy = true
			s.recordLoss(index, reporter.Id)
		}
	}
}

func (s *Scheduler) planGaps(gaps *root.RecordGaps) []*root.Command {
	if len(gaps.Prefixes) == 0 || !s.state.Map.HasFeatureLevel(release.FeatureLevel2) {
		return nil
	}
	return []*root.Command{{Kind: &root.Command_RecordGaps{RecordGaps: gaps}}}
}

// PlanAcknowledgement returns the commands that must commit before a heartbeat that HandleHeartbeat has accepted
// is answered, because its sender then forgets the damage that it has reported.
func (s *Scheduler) PlanAcknowledgement(nodeID uint32, request *wire.HeartbeatRequest) []*root.Command {
	return s.planGaps(getReportedGaps(s.nodesByID[nodeID], request))
}

// RecordFinalHeartbeat records that a gateway's incarnation has no write left whose failure has not committed.
func (s *Scheduler) RecordFinalHeartbeat(nodeID uint32, incarnation uint64) {
	s.nodesByID[nodeID].finishedIncarnation = incarnation
}

// PlanRegistration returns the commands that register record, for one entry. Unless a gateway's previous process
// sent a final heartbeat in this term, it may have abandoned a third write in any placement group. An earlier term
// does not count, because a process can serve puts without a registration while the root group has no leader.
func (s *Scheduler) PlanRegistration(state *root.State, record *wire.Node, now time.Time) []*root.Command {
	s.observeState(state, now)
	commands := []*root.Command{{Kind: &root.Command_RegisterNode{RegisterNode: record}}}
	node := s.nodesByID[record.Id]
	if node == nil || node.Role != wire.Role_ROLE_GATEWAY || node.Incarnation == record.Incarnation || node.Incarnation == node.finishedIncarnation {
		return commands
	}
	if node.isRemoved() || s.state.Map.CheckFeatureLevel(record.Release, record.MaxFeatureLevel) != nil {
		return commands // It is refused, and its repetitions must start no passes.
	}
	gaps := root.NewClusterWideGaps()
	s.observeGaps(node, gaps, now)
	return append(commands, s.planGaps(gaps)...)
}

// listGapMembers returns the members with an open gap. It omits those that are not up, whose return or replacement closes it.
func (s *Scheduler) listGapMembers(index int) (members []*observedNode) {
	for slot, nodeID := range s.state.Map.PlacementGroups[index].Members {
		epoch := s.audits[index].gapEpochs[slot]
		isOpen := epoch > 0 && epoch > s.state.GetRequiredFloor(index, slot) || s.state.HasOpenGap(index, slot)
		if isOpen && s.state.Map.IsUp(nodeID) {
			members = append(members, s.nodesByID[nodeID])
		}
	}
	return members
}

// isDamaged reports whether a placement group needs a pass that the replicated floors do not require yet.
func (s *Scheduler) isDamaged(index int) bool {
	return s.audits[index].hasLostCopy || len(s.listGapMembers(index)) > 0
}

func (s *Scheduler) planDamage(now time.Time) []*root.Command {
	var prefixes []uint32
	for index, group := range s.state.Map.PlacementGroups {
		audit, isMoving := &s.audits[index], len(group.PreviousMembers) > 0
		// A lost copy postpones the release of the previous members, but only once: repeated reports must not keep
		// a change of members from completing.
		postponesRelease := isMoving && audit.hasLostCopy && s.state.Progress[index].DamagedEpoch <= group.ChangedEpoch
		if !s.isDamaged(index) || isMoving && !postponesRelease {
			continue
		}
		s.needsScan = s.needsScan || audit.damageInterval < idleScanInterval
		// A write fails before its member is suspected, and a pass would then scan every reference of that node for nothing.
		hasBeenHeard := func(member *observedNode) bool { return !member.lastHeardAt.Before(audit.gapReportedAt) }
		if !audit.hasLostCopy && !slices.ContainsFunc(s.listGapMembers(index), hasBeenHeard) {
			continue
		}
		if postponesRelease || now.Sub(audit.damagedAt) >= audit.damageInterval {
			audit.damageInterval = min(2*audit.damageInterval, maxDamageInterval)
			if now.Sub(audit.damagedAt) > 2*maxDamageInterval {
				audit.damageInterval = minDamageInterval
			}
			audit.hasLostCopy, audit.damagedAt = false, now
			prefixes = append(prefixes, group.Prefix)
		}
	}
	if len(prefixes) == 0 {
		return nil
	}
	return []*root.Command{{Kind: &root.Command_MarkDamaged{MarkDamaged: &root.MarkDamaged{Prefixes: prefixes}}}}
}
