package scheduler

import (
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

// RemovalCheck counts the placement groups that keep a node from being removed. The zero value permits the removal.
type RemovalCheck struct {
	// DependentCount counts the groups in which every other member is not up, or is known to lack a body.
	DependentCount int
	// PendingCount counts the groups in which another member may still confirm that it has every body.
	PendingCount int
}

// CheckRemoval requires, for each placement group of a node, that another member is up and has reported in this term
// that it holds every body. It orders the passes that are needed for that, so the caller repeats it while groups
// are pending.
func (s *Scheduler) CheckRemoval(state *root.State, nodeID uint32, now time.Time) (check RemovalCheck) {
	s.observeState(state, now)
	mayHoldAnyGroup, mayHoldLostHeads := s.mayHaveUnassignedCopies(nodeID), s.lacksInventoryOfGeneration(nodeID)
	for index, group := range s.state.Map.PlacementGroups {
		// Once the operator has checked the data and resumed collection, only known missing bodies matter.
		isUnchecked := s.state.Map.Settings.GetIsCollectionPaused() || len(s.audits[index].shortfalls) > 0
		if !mayHoldAnyGroup && (!mayHoldLostHeads || !isUnchecked) && !clustermap.IsHolder(group, nodeID) {
			continue
		}
		var candidates []membership
		for slot, memberID := range group.Members {
			if memberID != nodeID && s.state.Map.IsUp(memberID) {
				candidates = append(candidates, membership{index, slot})
			}
		}
		if slices.ContainsFunc(candidates, s.hasConfirmedCopies) {
			continue
		}
		isPending := false
		for _, member := range candidates {
			s.requestConfirmation(member)
			isPending = isPending || s.audits[index].findShortfall(group.Members[member.slot]) < 0
		}
		if isPending {
			check.PendingCount++
		} else {
			check.DependentCount++
		}
	}
	return check
}

// mayHaveUnassignedCopies reports whether the cluster may have accepted a rollback that lost placement groups of nodeID,
// unless that node is up and has reported since that the map lists them all.
func (s *Scheduler) mayHaveUnassignedCopies(nodeID uint32) bool {
	current, node := s.state.Map, s.nodesByID[nodeID]
	if branches := current.History.GetBranches(); node == nil || !node.isStorage() || len(branches) == 0 || branches[0].IsOrigin {
		return false
	}
	return !node.isUp() || current.PrecedesHistory(node.inventoryPoint.GetEpoch()) || !current.Extends(node.inventoryPoint)
}

// lacksInventoryOfGeneration reports whether the node may have kept released copies that an index group needs again
// after a loss of entries, without having reported them.
func (s *Scheduler) lacksInventoryOfGeneration(nodeID uint32) bool {
	node := s.nodesByID[nodeID]
	return node != nil && node.isStorage() && node.inventoryPoint.GetEpoch() < wire.GetRecoveryGenerationStart(s.state.Map.Epoch)
}

// getConfirmationFloor returns the lowest floor of a pass that started in this term, after the member's last known
// loss, and after each node of the group entered its current state. Such a pass lists the puts of a node that is down.
func (s *Scheduler) getConfirmationFloor(member membership) uint64 {
	group := s.state.Map.PlacementGroups[member.index]
	lossEpoch := s.getMemberNode(member).completedFloors[member.index].lossEpoch
	floor := max(s.startEpoch+1, lossEpoch, s.state.GetRequiredFloor(member.index, member.slot))
	for _, nodeID := range slices.Concat(group.Members, group.PreviousMembers) {
		floor = max(floor, s.state.Map.Nodes[nodeID].ModifiedEpoch)
	}
	return floor
}

func (s *Scheduler) hasConfirmedCopies(member membership) bool {
	return s.getDoneFloor(member) >= s.getConfirmationFloor(member)
}

func (s *Scheduler) requestConfirmation(member membership) {
	node, floor := s.getMemberNode(member), s.getConfirmationFloor(member)
	result := node.completedFloors[member.index]
	result.requested = floor
	node.completedFloors[member.index], s.requestedFenceEpoch = result, max(s.requestedFenceEpoch, floor)
}

// recordLoss voids the earlier passes of each of nodeIDs, and those in progress, as a confirmation of its copies.
func (s *Scheduler) recordLoss(index int, nodeIDs ...uint32) {
	for _, nodeID := range nodeIDs {
		if node := s.nodesByID[nodeID]; node != nil {
			result := node.completedFloors[index]
			result.lossEpoch = s.state.Map.Epoch + 1
			node.completedFloors[index] = result
		}
	}
}
