package root

import (
	"math/bits"
	"slices"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// MaxPlacementGroups bounds the size of the map and of the entry that makes the first placement.
const MaxPlacementGroups = 1 << 16

// returnedFloor is below every required floor. Unlike 0, it says that the member once held every body.
const returnedFloor = 1

// hasDistinctDomains reports whether nodeIDs are nodes of role, each in a domain of its own.
func (t *transaction) hasDistinctDomains(nodeIDs []uint32, role wire.Role) bool {
	for index, nodeID := range nodeIDs {
		node := t.Map.Nodes[nodeID]
		if node.GetRole() != role || slices.ContainsFunc(nodeIDs[:index], func(other uint32) bool { return t.Map.Nodes[other].Domain == node.Domain }) {
			return false
		}
	}
	return true
}

func (t *transaction) isValidMembership(members []uint32) bool {
	return len(members) == body.Replication.MemberCount && t.hasDistinctDomains(members, wire.Role_ROLE_STORAGE)
}

// placeFirst creates the placement groups. No head can have committed yet, so the members start reconciled.
func (t *transaction) placeFirst(assignments []*Assignment) error {
	if len(t.Progress) != 0 || bits.OnesCount(uint(len(assignments))) != 1 {
		return Refuse(ReasonConflict, "first placement has %d groups, and the map has %d", len(assignments), len(t.Progress))
	}
	for index, assignment := range assignments {
		if !t.isValidMembership(assignment.Members) {
			return Refuse(ReasonInvalid, "placement group %d has members %v, expected storage nodes in 3 domains", index, assignment.Members)
		}
	}
	epoch := t.requestFence()
	progress := &Progress{ReconciledFloors: slices.Repeat([]uint64{epoch}, body.Replication.MemberCount)}
	t.replacePlacement(len(assignments), func(index int) (*wire.PlacementGroup, *Progress) {
		return &wire.PlacementGroup{Members: assignments[index].Members, ChangedEpoch: epoch}, progress
	})
	return nil
}

func (t *transaction) doublePlacementGroups() error {
	parents, progress := t.Map.PlacementGroups, t.Progress
	if len(parents) == 0 || len(parents) >= MaxPlacementGroups {
		return Refuse(ReasonConflict, "the placement group count is %d, expected 1 to %d", len(parents), MaxPlacementGroups/2)
	}
	t.replacePlacement(2*len(parents), func(index int) (*wire.PlacementGroup, *Progress) {
		return parents[index/2].CloneVT(), progress[index/2]
	})
	return nil
}

func (t *transaction) replacePlacement(count int, build func(index int) (*wire.PlacementGroup, *Progress)) {
	next := t.editMap()
	next.PrefixLength, next.PlacementGroups = uint8(bits.TrailingZeros(uint(count))), make([]*wire.PlacementGroup, count)
	t.Progress, t.hasOwnPlacement = make([]*Progress, count), true
	for index := range count {
		group, progress := build(index)
		group.Prefix, group.ModifiedEpoch = body.Prefix{Value: uint32(index), Length: next.PrefixLength}.Encode(), next.Epoch
		next.PlacementGroups[index], t.Progress[index] = group, progress
		t.changedProgress = append(t.changedProgress, index)
	}
}

// setMembers skips the assignments that were planned for an earlier membership.
func (t *transaction) setMembers(assignments []*Assignment) {
	for _, assignment := range assignments {
		index, end := t.ResolvePrefix(assignment.Prefix)
		if end == index+1 && t.Map.PlacementGroups[index].ChangedEpoch == assignment.ChangedEpoch && t.isValidMembership(assignment.Members) {
			t.replaceMembers(index, assignment.Members)
		}
	}
}

func (t *transaction) replaceMembers(index int, members []uint32) {
	group, progress := t.editPlacementGroup(index), t.editProgress(index)
	floors, leavers := make([]uint64, len(members)), t.ListReconciledLeavers(index)
	for slot, nodeID := range members {
		if previousSlot := slices.Index(group.Members, nodeID); previousSlot >= 0 {
			floors[slot] = progress.ReconciledFloors[previousSlot]
		} else if slices.Contains(leavers, nodeID) {
			floors[slot] = returnedFloor
		}
	}
	for slot, nodeID := range group.Members {
		if progress.ReconciledFloors[slot] > 0 && !slices.Contains(members, nodeID) {
			leavers = append(leavers, nodeID)
		}
	}
	progress.ReconciledLeavers = leavers
	group.PreviousMembers = slices.DeleteFunc(slices.Concat(group.Members, group.PreviousMembers), func(nodeID uint32) bool {
		return slices.Contains(members, nodeID) || t.Map.Nodes[nodeID].State == wire.NodeState_NODE_STATE_REMOVED
	})
	group.Members, group.ChangedEpoch, progress.ReconciledFloors = members, t.requestFence(), floors
}

func (t *transaction) reportDone(report *ReportDone) error {
	if _, err := t.getIncarnation(report.NodeId, report.Incarnation); err != nil {
		return err
	}
	for position := range min(len(report.Prefixes), len(report.Floors)) {
		for index, end := t.ResolvePrefix(report.Prefixes[position]); index < end; index++ {
			t.countReport(index, report.NodeId, report.Floors[position])
		}
	}
	return nil
}

func (t *transaction) countReport(index int, nodeID uint32, floor uint64) {
	group := t.Map.PlacementGroups[index]
	slot := slices.Index(group.Members, nodeID)
	if slot < 0 || floor < t.GetRequiredFloor(index, slot) || floor > t.Map.EpochFloor || t.IsReconciled(index, slot) {
		return
	}
	t.editProgress(index).ReconciledFloors[slot] = floor
	if needed := t.selectNeededPreviousMembers(index); len(needed) < len(group.PreviousMembers) {
		t.editPlacementGroup(index).PreviousMembers = needed
	}
}

// selectNeededPreviousMembers keeps all until members in two domains hold every body, and then one for the third copy.
// Keeping all until the third member is done could fill the disks that it needs.
func (t *transaction) selectNeededPreviousMembers(index int) []uint32 {
	// A member that is not up reports again when it returns, or is replaced.
	if !t.IsDegraded(index) {
		return nil
	}
	group, doneCount := t.Map.PlacementGroups[index], 0
	for slot, nodeID := range group.Members {
		if t.Map.IsUp(nodeID) && t.IsReconciled(index, slot) {
			doneCount++
		}
	}
	var needed []uint32
	leavers := t.ListReconciledLeavers(index)
	for _, nodeID := range slices.Backward(slices.Concat(group.PreviousMembers, leavers)) {
		if body.Replication.IsDurable(doneCount) && t.Map.IsUp(nodeID) {
			return append(needed, nodeID)
		}
		// The node that is up may hold far fewer bodies than a reconciled leaver that is down.
		if t.HasFeatureLevel(release.FeatureLevel2) && slices.Contains(leavers, nodeID) && !slices.Contains(needed, nodeID) {
			needed = append(needed, nodeID)
		}
	}
	return group.PreviousMembers
}

func (t *transaction) markDamaged(prefixes []uint32) {
	for _, prefix := range prefixes {
		for index, end := t.ResolvePrefix(prefix); index < end; index++ {
			t.editProgress(index).DamagedEpoch = t.requestFence()
		}
	}
}
