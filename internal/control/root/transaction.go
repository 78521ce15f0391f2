package root

import (
	"cmp"
	"maps"
	"slices"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/metering"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const maxRequestIDs = 64

// transaction builds the state after one entry. It copies each part of the previous state before the
// first write to it. A command checks all of its conditions before it writes anything.
type transaction struct {
	*State
	previous *State

	hasOwnNodes, hasOwnGroups, hasOwnPlacement bool
	changedProgress                            []int
	changedTenants                             []*wire.Tenant
	changedTotals                              []metering.Row
	totalsRecords                              *totalsRecords
	addedReports                               []*ReportID
	addedResults                               []*RequestResult
	expiredRequestIDs                          []uint64
}

// Apply returns the state after entry, and for each command nil, a *RefusalError, or an *rpc.Error if it has expired.
func (s *State) Apply(entry *Entry) (*State, []error) {
	t, results := s.execute(entry)
	return t.State, results
}

func (s *State) execute(entry *Entry) (*transaction, []error) {
	next := *s
	next.Header = s.Header.CloneVT()
	next.Header.ClockMs = max(s.Header.ClockMs, entry.ClockMs)
	if entry.UnixMs != 0 {
		next.Header.UnixMs = entry.UnixMs
	}
	next.Header.FeatureLevel = max(s.Header.FeatureLevel, entry.FeatureLevel)
	t := &transaction{State: &next, previous: s}
	t.enterBranch(entry.BranchId)
	results := make([]error, len(entry.Commands))
	for index, command := range entry.Commands {
		results[index] = t.applyOnce(command)
	}
	t.packTotals()
	t.supersedeUnconfirmedTenants()
	t.expiredRequestIDs = t.Results.removeExpired(t.Header.ClockMs)
	if t.hasOwnNodes {
		t.raiseFeatureLevel()
	}
	t.Header.Epoch, t.Header.EpochFloor, t.Header.History = t.Map.Epoch, t.Map.EpochFloor, t.Map.History
	t.Header.PrefixLength, t.Header.Settings = uint32(t.Map.PrefixLength), t.Map.Settings
	return t, results
}

func (t *transaction) applyOnce(command *Command) error {
	if slices.Contains(t.Header.RequestIds, command.RequestId) {
		return nil
	}
	if command.DeadlineMs != 0 {
		return t.applyWithDeadline(command)
	}
	err := t.applyChecked(command)
	if err == nil && command.RequestId != 0 {
		recent := t.Header.RequestIds[max(0, len(t.Header.RequestIds)-maxRequestIDs+1):]
		t.Header.RequestIds = append(slices.Clone(recent), command.RequestId)
	}
	return err
}

func (t *transaction) applyChecked(command *Command) error {
	if err := cmp.Or(t.checkMismatch(command), t.checkPurge(command), t.checkTenantVersion(command), t.checkTitle(command)); err != nil {
		return err
	}
	return t.applyCommand(command)
}

func (t *transaction) applyCommand(command *Command) error {
	switch kind := command.Kind.(type) {
	case *Command_Initialize:
		return t.initialize(kind.Initialize)
	case *Command_RegisterNode:
		return t.applyRegistration(command)
	case *Command_SetNodeState:
		return t.setNodeState(kind.SetNodeState)
	case *Command_UpdateNodes:
		return t.updateNodes(kind.UpdateNodes)
	case *Command_RemoveNode:
		return t.applyRemoval(kind.RemoveNode)
	case *Command_RecordLoss:
		return t.recordLoss(kind.RecordLoss)
	case *Command_RaiseGeneration:
		return t.raiseGeneration(kind.RaiseGeneration)
	case *Command_AdoptGroup:
		return t.adoptGroup(kind.AdoptGroup)
	case *Command_AdvanceEpoch:
		t.requestFence()
	case *Command_PublishFloor:
		return t.publishFloor(kind.PublishFloor)
	case *Command_UpdateSettings:
		t.updateSettings(kind.UpdateSettings)
	case *Command_PlaceFirst:
		return t.placeFirst(kind.PlaceFirst.Assignments)
	case *Command_SetMembers:
		t.setMembers(kind.SetMembers.Assignments)
	case *Command_ReportDone:
		return t.reportDone(kind.ReportDone)
	case *Command_MarkDamaged:
		t.markDamaged(kind.MarkDamaged.Prefixes)
	case *Command_RecordGaps:
		t.recordGaps(kind.RecordGaps)
	case *Command_UpdateGateways:
		t.updateGateways(kind.UpdateGateways)
	case *Command_DoublePlacementGroups:
		return t.doublePlacementGroups()
	case *Command_AddGroup:
		return t.addGroup(kind.AddGroup.NodeIds)
	case *Command_SetVoters:
		return t.setVoters(kind.SetVoters)
	case *Command_SettleGroup:
		return t.settleGroup(kind.SettleGroup)
	case *Command_SetPreferredLeader:
		return t.setPreferredLeader(kind.SetPreferredLeader)
	case *Command_SaveMoveState:
		return t.saveMoveState(kind.SaveMoveState)
	case *Command_RecordMove:
	default:
		return t.applyHistoryCommand(command)
	}
	return nil
}

func (t *transaction) applyHistoryCommand(command *Command) error {
	switch kind := command.Kind.(type) {
	case *Command_CheckHistory:
		t.checkHistory(kind.CheckHistory)
	case *Command_ConfirmHistory:
		t.editHistory().IsConfirmed = true
	case *Command_SupersedeEpoch:
		t.supersedeEpoch(kind.SupersedeEpoch)
	case *Command_AddHolder:
		return t.addHolder(kind.AddHolder)
	default:
		return t.applyTenantCommand(command)
	}
	return nil
}

func (t *transaction) applyTenantCommand(command *Command) error {
	switch kind := command.Kind.(type) {
	case *Command_CreateTenant:
		return t.createTenant(kind.CreateTenant)
	case *Command_UpdateTenant:
		return t.updateTenant(kind.UpdateTenant)
	case *Command_SetTenantState:
		return t.setTenantState(kind.SetTenantState)
	case *Command_AddRequestCounts:
		return t.addRequestCounts(kind.AddRequestCounts)
	case *Command_AddToken:
		return t.addToken(kind.AddToken)
	case *Command_RevokeToken:
		return t.revokeToken(kind.RevokeToken)
	case *Command_SetTokenSecret:
		t.setTokenSecret(kind.SetTokenSecret)
		return nil
	default:
		return Refuse(ReasonInvalid, "command has kind %T, which this release does not know", kind)
	}
}

// editMap returns the map of the entry's new epoch.
func (t *transaction) editMap() *clustermap.Map {
	if t.Map == t.previous.Map {
		next := *t.Map
		next.Epoch++
		t.Map = &next
	}
	return t.Map
}

// requestFence returns the new epoch, and records that the floor must reach it.
func (t *transaction) requestFence() uint64 {
	t.Header.FenceEpoch = t.editMap().Epoch
	return t.Header.FenceEpoch
}

// editNode returns a writable copy of the node's record, which it creates if necessary.
func (t *transaction) editNode(nodeID uint32) *wire.Node {
	next := t.editMap()
	if !t.hasOwnNodes {
		next.Nodes, t.hasOwnNodes = maps.Clone(next.Nodes), true
	}
	node := &wire.Node{Id: nodeID}
	if current := next.Nodes[nodeID]; current != nil {
		node = current.CloneVT()
	}
	node.ModifiedEpoch, next.Nodes[nodeID] = next.Epoch, node
	return node
}

// editGroup returns a writable copy of the Raft group's record, which it creates if necessary.
func (t *transaction) editGroup(groupID uint32) *wire.Group {
	next := t.editMap()
	if !t.hasOwnGroups {
		next.Groups, t.hasOwnGroups = maps.Clone(next.Groups), true
	}
	group := &wire.Group{Id: groupID}
	if current := next.Groups[groupID]; current != nil {
		group = current.CloneVT()
	}
	group.ModifiedEpoch, next.Groups[groupID] = next.Epoch, group
	return group
}

func (t *transaction) editPlacementGroup(index int) *wire.PlacementGroup {
	next := t.editMap()
	if !t.hasOwnPlacement {
		next.PlacementGroups, t.hasOwnPlacement = slices.Clone(next.PlacementGroups), true
	}
	group := next.PlacementGroups[index].CloneVT()
	group.ModifiedEpoch, next.PlacementGroups[index] = next.Epoch, group
	return group
}

func (t *transaction) editProgress(index int) *Progress {
	if len(t.changedProgress) == 0 {
		t.Progress = slices.Clone(t.Progress)
	}
	t.changedProgress = append(t.changedProgress, index)
	t.Progress[index] = t.Progress[index].CloneVT()
	return t.Progress[index]
}

func (t *transaction) initialize(command *Initialize) error {
	if t.Map.Epoch != 0 {
		return Refuse(ReasonConflict, "the cluster is already initialized: epoch=%d", t.Map.Epoch)
	}
	first, err := t.Map.Apply(command.Map)
	if err != nil {
		return Refuse(ReasonInvalid, "initial map: %v", err)
	}
	t.Map, t.Header.FormatVersion = first, formatVersion
	t.Header.FirstPlacementGroupCount, t.Header.FirstStorageNodeCount = command.PlacementGroupCount, command.StorageNodeCount
	t.Header.AdminTokens = []*wire.Token{command.AdminToken}
	t.publishTenants()
	return nil
}

func (t *transaction) publishFloor(command *PublishFloor) error {
	if command.EpochFloor <= t.Map.EpochFloor || command.EpochFloor > t.previous.Map.Epoch {
		return Refuse(ReasonConflict, "epoch_floor is %d, expected %d to %d", command.EpochFloor, t.Map.EpochFloor+1, t.previous.Map.Epoch)
	}
	if err := t.requireAllIndexGroups(command.GroupIds); err != nil {
		return err
	}
	t.editMap().EpochFloor = command.EpochFloor
	return nil
}

// requireAllIndexGroups refuses the result of a broadcast that missed a group added meanwhile.
func (t *transaction) requireAllIndexGroups(groupIDs []uint32) error {
	if expected := t.Map.ListIndexGroups(); !slices.Equal(groupIDs, expected) {
		return Refuse(ReasonConflict, "group_ids is %v, expected %v", groupIDs, expected)
	}
	return nil
}

func (t *transaction) updateSettings(command *UpdateSettings) {
	settings := t.Map.Settings.CloneVT()
	assignIfSet(&settings.RepairDelayMs, command.RepairDelayMs)
	assignIfSet(&settings.ReconcileIntervalMs, command.ReconcileIntervalMs)
	assignIfSet(&settings.RepairBytesPerSecond, command.RepairBytesPerSecond)
	assignIfSet(&settings.IsCollectionPaused, command.IsCollectionPaused)
	assignIfSet(&settings.TenantRetentionMs, command.TenantRetentionMs)
	assignIfSet(&settings.ErasurePeriodMs, command.ErasurePeriodMs)
	t.editMap().Settings = settings
}

func assignIfSet[T any](destination, value *T) {
	if value != nil {
		*destination = *value
	}
}
