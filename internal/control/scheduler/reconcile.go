package scheduler

import (
	"cmp"
	"math"
	"slices"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

const maxOrders = 4096

// passResult has the highest floors with which a node finished a pass over a complete list.
type passResult struct {
	complete  uint64 // perhaps with missing bodies
	done      uint64
	collected uint64 // and no garbage was left
	// requested is the floor that a removal waits for, and lossEpoch follows the node's last known loss of a copy.
	requested, lossEpoch uint64
	// recentFenceEpoch identifies the last recent pass that the node has finished.
	recentFenceEpoch uint64
}

func (s *Scheduler) observeReport(node *observedNode, report *wire.ReconcileReport) {
	first, end := s.state.ResolvePrefix(report.Prefix)
	for index := first; index < end; index++ {
		slot := slices.Index(s.state.Map.PlacementGroups[index].Members, node.Id)
		if slot < 0 || !report.IsComplete && report.MissingCount == 0 {
			continue
		}
		if report.RecentFloor != 0 {
			s.observeRecentReport(node, index, report)
			continue
		}
		s.needsScan = true
		if end == first+1 {
			s.recordShortfall(index, node.Id, report)
		}
		result := node.completedFloors[index]
		if report.IsComplete {
			result.complete = max(result.complete, report.EpochFloor)
		}
		if report.IsCollected {
			result.collected = max(result.collected, report.EpochFloor)
		}
		if report.MissingCount == 0 {
			result.done = max(result.done, report.EpochFloor)
		} else if s.state.IsReconciled(index, slot) {
			s.audits[index].hasLostCopy = true
		}
		node.completedFloors[index] = result
		if report.MissingCount > 0 {
			s.recordLoss(index, append([]uint32{node.Id}, report.AnsweredNodeIds...)...)
		}
	}
}

func (s *Scheduler) getMemberNode(member membership) *observedNode {
	return s.nodesByID[s.state.Map.PlacementGroups[member.index].Members[member.slot]]
}

// getDoneFloor returns the highest floor with which a member had every body.
func (s *Scheduler) getDoneFloor(member membership) uint64 {
	return max(s.getMemberNode(member).completedFloors[member.index].done, s.state.Progress[member.index].ReconciledFloors[member.slot])
}

func (s *Scheduler) listOrders(node *observedNode) []*wire.ReconcileOrder {
	type rankedOrder struct {
		order *wire.ReconcileOrder
		rank  int
	}
	var ranked []rankedOrder
	for _, member := range node.memberships {
		required := max(s.state.GetRequiredFloor(member.index, member.slot), node.completedFloors[member.index].requested)
		done := s.getDoneFloor(member)
		floor := max(required, node.auditFloor, s.passFloor)
		order := &wire.ReconcileOrder{Prefix: s.state.Map.PlacementGroups[member.index].Prefix, MinEpochFloor: floor}
		if open := s.state.Header.RecentPass; done >= required && s.owesRecentPass(member) {
			order.MinEpochFloor, order.RecentFloor, order.IsShared = open.FenceEpoch, open.StartFloor, true
			ranked = append(ranked, rankedOrder{order, math.MaxInt - 1})
			continue
		}
		if done >= floor {
			continue
		}
		rank := math.MaxInt
		order.IsRepair = done < s.state.GetLastLossEpoch(member.index, member.slot)
		order.IsShared = done < max(required, s.passFloor)
		switch group := s.state.Map.PlacementGroups[member.index]; {
		case order.IsRepair:
			rank = s.getRepairRank(member)
		case done < required && len(group.PreviousMembers) > 0:
			rank = s.getComparisonRank(group)
		case done < required:
			rank-- // ahead of the audits, because the group stays degraded, or a removal waits, until this member reports
		}
		ranked = append(ranked, rankedOrder{order, rank})
	}
	// A move can last long, and wait for the very space that the garbage of its previous members takes.
	for _, index := range node.previousIndexes {
		if group, floor := s.state.Map.PlacementGroups[index], max(node.auditFloor, s.passFloor); floor > group.ChangedEpoch {
			ranked = append(ranked, rankedOrder{&wire.ReconcileOrder{Prefix: group.Prefix, MinEpochFloor: floor, IsCollection: true}, math.MaxInt})
		}
	}
	slices.SortStableFunc(ranked, func(a, b rankedOrder) int { return cmp.Compare(a.rank, b.rank) })
	orders := make([]*wire.ReconcileOrder, min(len(ranked), maxOrders))
	for index := range orders {
		orders[index] = ranked[index].order
	}
	return orders
}

// getRepairRank ignores the copies that were confirmed after the member's restart. When all nodes start together, the first report
// for a placement group would otherwise postpone the other members' passes until its scans can no longer be shared.
func (s *Scheduler) getRepairRank(member membership) int {
	floor, registeredEpoch := s.state.Progress[member.index].ReconciledFloors[member.slot], s.getMemberNode(member).RegisteredEpoch
	if floor > 0 && floor < registeredEpoch {
		return s.countLiveCopies(member.index, registeredEpoch)
	}
	return s.countLiveCopies(member.index, math.MaxUint64)
}

// getComparisonRank ranks the pass of a member that only compares like the new member's repair, but behind last copies.
// The members then reach a placement group at about the same time, so they share its scans, and groups finish one after another.
func (s *Scheduler) getComparisonRank(group *wire.PlacementGroup) int {
	downCount := len(slices.DeleteFunc(slices.Concat(group.Members, group.PreviousMembers), s.state.Map.IsUp))
	return len(group.Members) - min(downCount, 1)
}

// countLiveCopies counts the nodes that are up and probably hold most of a placement group. It omits members with a floor from endFloor on.
func (s *Scheduler) countLiveCopies(index int, endFloor uint64) (count int) {
	current, group := s.state.Map, s.state.Map.PlacementGroups[index]
	for slot, nodeID := range group.Members {
		if floor := s.state.Progress[index].ReconciledFloors[slot]; current.IsUp(nodeID) && floor >= current.Nodes[nodeID].RegisteredEpoch && floor < endFloor {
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

// RequestPass orders every member to reconcile with at least floor, an epoch that calls for a fence.
func (s *Scheduler) RequestPass(floor uint64) {
	if floor > s.passFloor {
		s.passFloor, s.needsScan = floor, true
	}
}

// IsPassComplete reports whether every member has finished the pass of RequestPass(floor). It does not
// wait for members that are in maintenance, or are lost and have no replacement.
func (s *Scheduler) IsPassComplete(floor uint64) bool { return s.completedPassFloor >= floor }

// GetCollectedFloor returns the highest floor with which every member that is up has deleted all its garbage.
func (s *Scheduler) GetCollectedFloor() uint64 {
	floor := s.state.Map.EpochFloor
	for _, node := range s.nodes {
		for _, member := range node.memberships {
			if node.isUp() {
				floor = min(floor, node.completedFloors[member.index].collected)
			}
		}
	}
	return floor
}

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
