package scheduler

import (
	"slices"
	"time"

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

// observeGaps takes a nil reporter for the gaps of a process that has ended.
func (s *Scheduler) observeGaps(reporter *observedNode, gaps *root.RecordGaps, now time.Time) {
	for index, slot := range s.state.ResolveGaps(gaps) {
		audit := &s.audits[index]
		if !s.isDamaged(index) {
			audit.gapReportedAt = now
		}
		audit.gapEpochs[slot], s.needsScan = s.state.Map.Epoch+1, true
		s.lastGapClockMs = s.GetClockMs(now)
		if reporter != nil && reporter.isStorage() {
			audit.hasLostCopy = true
			s.recordLoss(index, reporter.Id)
		}
	}
}

// planGaps replicates the open gaps that are only in memory. Its command must precede any that starts an epoch.
func (s *Scheduler) planGaps() []*root.Command {
	if s.lastGapClockMs < s.gapsCommittedClockMs {
		return nil
	}
	gaps := &root.RecordGaps{}
	for index, group := range s.state.Map.PlacementGroups {
		for slot, nodeID := range group.Members {
			if s.hasObservedGap(index, slot) && !s.state.HasOpenGap(index, slot) {
				gaps.Prefixes, gaps.NodeIds = append(gaps.Prefixes, group.Prefix), append(gaps.NodeIds, nodeID)
			}
		}
	}
	if len(gaps.Prefixes) == 0 {
		s.gapsCommittedClockMs = s.state.Header.ClockMs // Only a later entry shows that this state was current at a report.
	}
	if len(gaps.Prefixes) == 0 {
		return nil
	}
	return []*root.Command{{Kind: &root.Command_RecordGaps{RecordGaps: gaps}}}
}

func (s *Scheduler) hasObservedGap(index, slot int) bool {
	epoch := s.audits[index].gapEpochs[slot]
	return epoch > 0 && epoch > s.state.GetRequiredFloor(index, slot)
}

// listGapMembers returns the members with an open gap. It omits those that are not up, whose return or replacement closes it.
func (s *Scheduler) listGapMembers(index int) (members []membership) {
	for slot, nodeID := range s.state.Map.PlacementGroups[index].Members {
		isOpen := s.hasObservedGap(index, slot) || s.state.HasOpenGap(index, slot)
		if isOpen && s.state.Map.IsUp(nodeID) {
			members = append(members, membership{index, slot})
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
		// A member that has not finished its last pass would restart those of the others without end.
		isReady := func(member membership) bool {
			return !s.getMemberNode(member).lastHeardAt.Before(audit.gapReportedAt) && s.state.IsReconciled(index, member.slot)
		}
		// While another member is down, the gap stays open: a replacement covers it, and a return shares its scans.
		isDown := func(nodeID uint32) bool { return !s.state.Map.IsUp(nodeID) }
		if !audit.hasLostCopy && (slices.ContainsFunc(group.Members, isDown) || !slices.ContainsFunc(s.listGapMembers(index), isReady)) {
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
