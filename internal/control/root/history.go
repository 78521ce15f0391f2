package root

import (
	"slices"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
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
		for groupID := range t.Map.Groups {
			t.restartGroupHistory(groupID)
		}
	}
}

// restartHistory makes the current state of the root group authoritative, whatever nodes remember of earlier epochs.
func (t *transaction) restartHistory() {
	if t.Map.History == nil {
		return // The entry has format 1.
	}
	branch := &wire.Branch{Id: t.Map.GetPoint().BranchId, StartEpoch: t.requestFence()}
	t.Map.History = &wire.History{Branches: []*wire.Branch{branch}}
}

// restartGroupHistory makes the current state of an index group authoritative, whatever floors it has lost.
func (t *transaction) restartGroupHistory(groupID uint32) {
	if t.Map.History != nil { // Otherwise the entry has format 1.
		t.editGroup(groupID).HistoryStartEpoch = t.requestFence()
	}
}

// acceptLostEntries restarts the histories of only those groups whose loss an operator has accepted. A rollback of any
// other group is still detected, also if its evidence arrives later.
func (t *transaction) acceptLostEntries(loss *RecordLoss) {
	isLost := func(nodeID uint32) bool { return slices.Contains(loss.NodeIds, nodeID) }
	for _, groupID := range t.Map.ListIndexGroups() {
		// A restored root group lacks the floors by which it could tell which other groups are restored.
		isRestored := t.Map.History.GetMismatch() != nil || slices.Contains(loss.RestoredGroupIds, groupID)
		if isRestored { // No loss entry of its own suspends the group.
			t.editGroup(groupID).RequiredGeneration = wire.GetRecoveryGeneration(t.Map.Epoch)
		}
		if isRestored || slices.ContainsFunc(ListReplicaNodes(t.Map.Groups[groupID].ReplicaIds), isLost) {
			t.restartGroupHistory(groupID)
		}
	}
	if loss.IsRootLossAccepted && t.CheckMoves() == nil { // Otherwise the mismatch awaits accept-rollback.
		t.restartHistory()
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
	case *Command_RegisterNode, *Command_SetNodeState, *Command_CheckHistory, *Command_RecordGaps:
		return nil
	}
	if command.GetUpdateNodes().GetAllowsMove() && t.AwaitsMoveApprovals() {
		return nil
	}
	if loss := command.GetRecordLoss(); loss.GetIsRootLossAccepted() && len(loss.NodeIds) == 0 { // A group that has lost its quorum cannot refuse its loss entry.
		return t.CheckMoves()
	}
	if err := t.Map.CheckHistory(); err != nil && !command.GetRecordLoss().GetIsRootLossAccepted() {
		return Refuse(ReasonConflict, "%v", err)
	}
	return nil
}

// CanSupersedeEpoch reports whether a node whose untrusted map has epoch ignores this state's maps, which should replace it.
// Only a trusted history overtakes another, and only a loss starts a recovery generation.
func (s *State) CanSupersedeEpoch(epoch uint64) bool {
	lastEpoch := wire.GetRecoveryGenerationStart(s.Map.Epoch) + 1<<wire.RecoveryGenerationEpochShift - 1
	return s.Map.IsTrusted() && s.Map.Epoch <= epoch && epoch < lastEpoch
}

// supersedeEpoch lets nodes leave a map of discarded control disks, while their epochs still only rise. It has the effect
// of a series of entries that change nothing. The fence refuses receipts that were signed under the discarded map.
func (t *transaction) supersedeEpoch(epoch uint64) {
	if t.CanSupersedeEpoch(epoch) {
		t.editMap().Epoch = epoch + 1
		t.requestFence()
	}
}

// minConfirmedTenantVersion exceeds the changes of tenants before a first placement. It is below lossIncrement, so that
// an accepted repetition of `control init` supersedes the original directory in turn.
const minConfirmedTenantVersion = lossIncrement / 4

// supersedeUnconfirmedTenants keeps the directory of a confirmed history above every one that precedes a first placement.
// Nodes compare directories only by version, and such a one may come from a repeated `control init` that is discarded.
func (t *transaction) supersedeUnconfirmedTenants() {
	if t.HasFeatureLevel(release.FeatureLevel3) && t.Map.IsTrusted() && t.Header.TenantVersion < minConfirmedTenantVersion {
		t.Header.TenantVersion = minConfirmedTenantVersion
		t.reissueTenants()
	}
}

// checkTenantVersion keeps an unconfirmed directory below minConfirmedTenantVersion.
func (t *transaction) checkTenantVersion(command *Command) error {
	if t.Header.TenantVersion != minConfirmedTenantVersion-1 || !t.HasFeatureLevel(release.FeatureLevel3) {
		return nil
	}
	if command.IsDirectoryChange() {
		return Refuse(ReasonConflict, "tenants and tokens have changed %d times without storage nodes, which is the limit; start the storage nodes",
			t.Header.TenantVersion)
	}
	return nil
}

// checkPurge keeps a deleted tenant restorable while the root group may have lost its restore.
func (t *transaction) checkPurge(command *Command) error {
	isPurge := command.GetSetTenantState().GetState() == wire.TenantState_TENANT_STATE_PURGING
	if isPurge && t.Map.History != nil && (t.Map.AwaitsConfirmation() || t.Map.Settings.GetIsCollectionPaused()) {
		return Refuse(ReasonConflict, "collection is paused, or the storage nodes have not confirmed the history")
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
