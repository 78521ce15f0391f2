package root

import (
	"slices"

	"github.com/corvane/certkv/internal/clustermap"
	"github.com/corvane/certkv/internal/wire"
)

// editHistory returns a writable copy of the history, which shares its branches.
func (t *transaction) editHistory() *wire.History {
	current := t.Map.History
	t.editMap().History = &wire.History{Branches: current.GetBranches(), IsConfirmed: current.GetIsConfirmed(), Mismatch: current.GetMismatch()}
	return t.Map.History
}

// enterBranch starts a branch with the first entry of each leader. The genesis and entries of format 1 have branchID 0.
func (t *transaction) enterBranch(branchID uint64) {
	if branchID == 0 || branchID == t.Map.GetPoint().BranchId {
		return
	}
	history := t.editHistory()
	kept := history.Branches[max(len(history.Branches)+1-clustermap.MaxBranchCount, 0):]
	history.Branches, history.IsConfirmed = append(slices.Clone(kept), &wire.Branch{Id: branchID, StartEpoch: t.Map.Epoch}), false
	if len(kept) == 0 {
		t.restartHistory()
		t.Map.History.Branches[0].IsOrigin = true
	}
}

// restartHistory makes the current state of all groups authoritative, whatever nodes remember of earlier epochs.
func (t *transaction) restartHistory() {
	if t.Map.History == nil {
		return // The entry has format 1.
	}
	branch := &wire.Branch{Id: t.Map.GetPoint().BranchId, StartEpoch: t.requestFence()}
	t.Map.History = &wire.History{Branches: []*wire.Branch{branch}}
	for groupID := range t.Map.Groups {
		t.editGroup(groupID).HistoryStartEpoch = branch.StartEpoch
	}
}

// suspendRestoredGroups does for restored groups what a loss entry does for one without a quorum. After a mismatch
// that is every group, because a restored root group lacks the floors by which it could tell.
func (t *transaction) suspendRestoredGroups(groupIDs []uint32) {
	for _, groupID := range t.Map.ListIndexGroups() {
		if t.Map.History.GetMismatch() != nil || slices.Contains(groupIDs, groupID) {
			t.editGroup(groupID).RequiredGeneration = wire.GetGeneration(t.Map.Epoch)
		}
	}
}

// checkHistory decides in log order, because a node can have a committed map that the leader has not applied yet.
func (t *transaction) checkHistory(command *CheckHistory) {
	point, mismatch := command.Point, t.Map.History.GetMismatch()
	isForgotten := !t.Map.Extends(point) || command.HasBodies && t.Map.Nodes[command.NodeId] == nil && point.GetEpoch() == 0
	if isForgotten && (mismatch == nil || point.GetEpoch() > mismatch.Epoch) {
		t.editHistory().Mismatch = &wire.HistoryMismatch{NodeName: command.NodeName, Epoch: point.GetEpoch()}
	}
}

// checkMismatch keeps a contradicted history from changing anything that outlives it, so that newer disks can still return.
func (t *transaction) checkMismatch(command *Command) error {
	switch command.Kind.(type) {
	case *Command_RegisterNode, *Command_SetNodeState, *Command_CheckHistory, *Command_RecordLoss:
		return nil
	}
	if err := t.Map.CheckHistory(); err != nil {
		return Refuse(ReasonConflict, "%v", err)
	}
	return nil
}

// addHolder makes a node a previous member, which keeps its copies until the members have reported again.
func (t *transaction) addHolder(command *AddHolder) error {
	if _, err := t.getNode(command.NodeId); err != nil {
		return err
	}
	for _, prefix := range command.Prefixes {
		for index, end := t.ResolvePrefix(prefix); index < end; index++ {
			if !clustermap.IsHolder(t.Map.PlacementGroups[index], command.NodeId) {
				group := t.editPlacementGroup(index)
				group.PreviousMembers = append(group.PreviousMembers, command.NodeId)
				t.editProgress(index).DamagedEpoch = t.requestFence()
			}
		}
	}
	return nil
}
