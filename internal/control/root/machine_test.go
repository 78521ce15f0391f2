package root

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
)

const testRetentionMs = 1000

// fixture is a machine with control nodes 1 to 4, storage nodes 11 to 15 in 5 domains, and 2 placement
// groups on nodes 11, 12 and 13. After every entry it checks that a machine restored from the database,
// and a follower that applies only deltas, have the same state.
type fixture struct {
	t        *testing.T
	store    *consensus.Store
	machine  *Machine
	clockMs  int64
	branchID uint64
	// featureLevel is that of the following entries.
	featureLevel uint32
	maps         *clustermap.Holder
	tenants      *clustermap.Tenants
}

func newToken(id string) *wire.Token {
	hash := clustermap.HashToken([]byte(id))
	return &wire.Token{Id: id, Hash: hash[:]}
}

func newFixture(t *testing.T) *fixture {
	store, err := consensus.NewMemoryStore()
	require.NoError(t, err)
	t.Cleanup(store.Release)
	f := &fixture{t: t, store: store, machine: NewMachine(func(*State) {}), maps: clustermap.NewHolder(), tenants: clustermap.NewTenants()}
	require.NoError(t, f.machine.Restore(store))
	first := &wire.MapDelta{Epoch: 1, RoutesEpoch: 1, Routes: []*wire.Route{{GroupId: 2}}, Settings: &wire.Settings{TenantRetentionMs: testRetentionMs}}
	for id := uint32(1); id <= 4; id++ {
		first.Nodes = append(first.Nodes, &wire.Node{Id: id, Role: wire.Role_ROLE_CONTROL, Domain: fmt.Sprint(id), ModifiedEpoch: 1})
	}
	voters := []uint64{consensus.MakeReplicaID(1, 1), consensus.MakeReplicaID(1, 2), consensus.MakeReplicaID(1, 3)}
	for id := uint32(1); id <= 2; id++ {
		first.Groups = append(first.Groups, &wire.Group{Id: id, ReplicaIds: voters, Voters: voters, ChangedEpoch: 1, ModifiedEpoch: 1})
	}
	f.apply(&Command_Initialize{&Initialize{Map: first, AdminToken: newToken("admin")}})
	for id := uint32(11); id <= 15; id++ {
		f.register(id, 1)
	}
	f.apply(&Command_PlaceFirst{&Placement{Assignments: []*Assignment{{Members: []uint32{11, 12, 13}}, {Members: []uint32{11, 12, 13}}}}})
	return f
}

func (f *fixture) getState() *State { return f.machine.GetState() }

func (f *fixture) applyEntry(commands ...*Command) []error {
	f.t.Helper()
	data, err := (&Entry{ClockMs: f.clockMs, BranchId: f.branchID, FeatureLevel: f.featureLevel, Commands: commands}).MarshalVT()
	require.NoError(f.t, err)
	before := f.getState()
	beforeDelta := before.Map.BuildDelta(0).CloneVT()
	batch := f.store.DB.NewBatch()
	results, err := f.machine.Apply(batch, consensus.Entry{Data: data})
	require.NoError(f.t, err)
	require.NoError(f.t, f.machine.Commit(func() error { return batch.Commit(pebble.NoSync) }))
	require.True(f.t, beforeDelta.EqualVT(before.Map.BuildDelta(0)), "the previous map was modified")
	f.requireReproducible()
	return results.([]error)
}

func (f *fixture) requireReproducible() {
	f.t.Helper()
	state, restored := f.getState(), NewMachine(func(*State) {})
	require.NoError(f.t, restored.Restore(f.store))
	require.True(f.t, state.Header.EqualVT(restored.GetState().Header))
	require.True(f.t, state.Moves.EqualVT(restored.GetState().Moves))
	require.True(f.t, slices.EqualFunc(state.Progress, restored.GetState().Progress, (*Progress).EqualVT))
	version, _ := f.tenants.Watch()
	require.NoError(f.t, f.tenants.Apply(state.Tenants.BuildDelta(version)))
	require.NoError(f.t, f.maps.Apply(state.Map.BuildDelta(f.maps.Get().Epoch)))
	for _, other := range []*clustermap.Map{restored.GetState().Map, f.maps.Get()} {
		require.True(f.t, state.Map.BuildDelta(0).EqualVT(other.BuildDelta(0)))
	}
	for _, other := range []*clustermap.Tenants{restored.GetState().Tenants.Tenants, f.tenants} {
		require.True(f.t, state.Tenants.BuildDelta(0).EqualVT(other.BuildDelta(0)))
	}
	require.Len(f.t, restored.GetState().Tenants.ListMonitored(), len(state.Tenants.ListMonitored()))
}

func (f *fixture) apply(kind isCommand_Kind) {
	f.t.Helper()
	require.NoError(f.t, f.applyEntry(&Command{Kind: kind})[0])
}

func (f *fixture) requireRefused(reason Reason, kind isCommand_Kind) {
	f.t.Helper()
	before := f.getState()
	var refusal *RefusalError
	require.ErrorAs(f.t, f.applyEntry(&Command{Kind: kind})[0], &refusal)
	require.Equal(f.t, reason, refusal.Reason, refusal.Message)
	require.Same(f.t, before.Map, f.getState().Map)
	require.Equal(f.t, before.Header.TenantVersion, f.getState().Header.TenantVersion)
}

func newRegistration(nodeID uint32, incarnation uint64) *Command_RegisterNode {
	return &Command_RegisterNode{&wire.Node{Id: nodeID, Role: wire.Role_ROLE_STORAGE, Domain: fmt.Sprint(nodeID % 5), Incarnation: incarnation}}
}

func (f *fixture) register(nodeID uint32, incarnation uint64) {
	f.apply(newRegistration(nodeID, incarnation))
}

func (f *fixture) fence() uint64 {
	f.apply(&Command_AdvanceEpoch{&wire.Empty{}})
	floor := f.getState().Map.Epoch
	f.apply(&Command_PublishFloor{&PublishFloor{EpochFloor: floor, GroupIds: f.getState().Map.ListIndexGroups()}})
	return floor
}

func TestRegistrationsInOneEntryShareAnEpoch(t *testing.T) {
	f := newFixture(t)
	epoch := f.getState().Map.Epoch
	var commands []*Command
	for id := uint32(100); id < 200; id++ {
		commands = append(commands, &Command{Kind: newRegistration(id, 1)})
	}
	f.applyEntry(commands...)
	f.applyEntry(commands...)
	require.Equal(t, epoch+1, f.getState().Map.Epoch)
	require.Equal(t, epoch+1, f.getState().Map.Nodes[199].RegisteredEpoch)
}

func TestNodeCommandsCheckIdentityAndIncarnation(t *testing.T) {
	f := newFixture(t)
	f.register(11, 2)
	f.requireRefused(ReasonConflict, &Command_SetNodeState{&SetNodeState{NodeId: 11, Incarnation: 1, State: wire.NodeState_NODE_STATE_DEAD}})
	f.requireRefused(ReasonInvalid, &Command_RegisterNode{&wire.Node{Id: 11, Role: wire.Role_ROLE_STORAGE, Domain: "other"}})
	f.requireRefused(ReasonNotFound, &Command_UpdateNodes{&UpdateNodes{NodeIds: []uint32{11, 99}, IsDraining: new(true)}})
	f.apply(&Command_RemoveNode{&RemoveNode{NodeId: 11}})
	f.requireRefused(ReasonInvalid, newRegistration(11, 3))
	f.requireRefused(ReasonNotFound, &Command_SetNodeState{&SetNodeState{NodeId: 11, Incarnation: 2}})
}

func TestFloorNeedsEveryIndexGroupAndAPublishedEpoch(t *testing.T) {
	f := newFixture(t)
	floor := f.fence()
	epoch := f.getState().Map.Epoch
	require.Equal(t, floor, f.getState().Header.FenceEpoch, "publishing a floor calls for no other fence")
	f.requireRefused(ReasonConflict, &Command_PublishFloor{&PublishFloor{EpochFloor: floor - 1, GroupIds: []uint32{2}}})
	f.requireRefused(ReasonConflict, &Command_PublishFloor{&PublishFloor{EpochFloor: epoch + 1, GroupIds: []uint32{2}}})

	f.apply(&Command_AddGroup{&SetVoters{NodeIds: []uint32{2, 3, 4}}})
	routes := []*wire.Route{{GroupId: 2}, {Start: []byte("m"), GroupId: 3}}
	f.requireRefused(ReasonInvalid, &Command_SaveMoveState{&SaveMoveState{Routes: routes}})
	f.apply(&Command_SettleGroup{&SettleGroup{GroupId: 3, ChangedEpoch: epoch + 1}})
	f.requireRefused(ReasonConflict, &Command_PublishFloor{&PublishFloor{EpochFloor: epoch, GroupIds: []uint32{2}}})
	require.Equal(t, epoch+2, f.getState().Header.FenceEpoch)

	f.apply(&Command_SaveMoveState{&SaveMoveState{State: []byte("moving"), Routes: routes}})
	f.requireRefused(ReasonConflict, &Command_SaveMoveState{&SaveMoveState{}})
	require.EqualValues(t, 3, f.maps.Get().FindIndexGroup([]byte("z")))
}

func TestReplicaIDsAreNeverReused(t *testing.T) {
	f := newFixture(t)
	getGroup := func() *wire.Group { return f.getState().Map.Groups[2] }
	setVoters := func(nodeIDs ...uint32) *Command_SetVoters {
		return &Command_SetVoters{&SetVoters{GroupId: 2, NodeIds: nodeIDs, ChangedEpoch: getGroup().ChangedEpoch}}
	}
	f.requireRefused(ReasonInvalid, setVoters(1, 2, 11))
	f.apply(setVoters(2, 3, 4))
	require.Len(t, getGroup().ReplicaIds, 4)
	f.requireRefused(ReasonConflict, setVoters(1, 2, 3))
	f.requireRefused(ReasonConflict, &Command_SettleGroup{&SettleGroup{GroupId: 2, ChangedEpoch: 1}})
	f.apply(&Command_SettleGroup{&SettleGroup{GroupId: 2, ChangedEpoch: getGroup().ChangedEpoch}})
	f.apply(setVoters(1, 2, 3))
	require.Equal(t, f.getState().Map.Epoch, GetReplicaEpoch(FindReplica(getGroup().Voters, 1)))
}

func TestGroupKeepsItsStableVotersUntilItSettles(t *testing.T) {
	f := newFixture(t)
	getGroup := func() *wire.Group { return f.getState().Map.Groups[2] }
	stable := getGroup().Voters
	for _, nodeIDs := range [][]uint32{{2, 3, 4}, {3, 4}} {
		f.apply(&Command_SetVoters{&SetVoters{GroupId: 2, NodeIds: nodeIDs, ChangedEpoch: getGroup().ChangedEpoch}})
		require.Equal(t, stable, getGroup().StableVoters)
	}
	f.apply(&Command_SettleGroup{&SettleGroup{GroupId: 2, ChangedEpoch: getGroup().ChangedEpoch}})
	require.Empty(t, getGroup().StableVoters)
	require.Positive(t, getGroup().TenantVersion)
	require.Equal(t, f.getState().Header.TenantVersion, getGroup().TenantVersion)
}

func TestRemovalMustLeaveAQuorum(t *testing.T) {
	f := newFixture(t)
	f.apply(&Command_RemoveNode{&RemoveNode{NodeId: 1}})
	f.requireRefused(ReasonConflict, &Command_RemoveNode{&RemoveNode{NodeId: 2}})
}

func TestRecordedLossOverridesTheStateOfLostEntries(t *testing.T) {
	survivor, lost := newFixture(t), newFixture(t)
	for _, f := range []*fixture{survivor, lost} {
		f.createTenant(1, "shop")
	}
	lost.setMembers(0, 11, 12, 14)
	lost.setTenantState(1, wire.TenantState_TENANT_STATE_DELETED)
	lost.fence()

	// The follower saw the lost entries; applyEntry checks that it ends with the survivor's state.
	survivor.maps, survivor.tenants = lost.maps, lost.tenants
	survivor.apply(&Command_RecordLoss{&RecordLoss{NodeIds: []uint32{1, 2}}})
	state := survivor.getState()
	require.True(t, state.Map.Settings.IsCollectionPaused)
	require.Equal(t, wire.NodeState_NODE_STATE_REMOVED, state.Map.Nodes[2].State)
	require.True(t, state.IsDegraded(0) && state.IsDegraded(1))
}

func TestRepeatedRequestTakesEffectOnce(t *testing.T) {
	f := newFixture(t)
	for range 2 {
		require.NoError(t, f.applyEntry(&Command{RequestId: 7, Kind: &Command_DoublePlacementGroups{&wire.Empty{}}})[0])
	}
	require.Len(t, f.getState().Progress, 4)
}

// These bytes are part of format version 1, and must never change.
func TestProgressOfFormatVersion1IsRead(t *testing.T) {
	progress := &Progress{}
	require.NoError(t, progress.UnmarshalVT([]byte{0x0a, 3, 7, 1, 0, 0x10, 5, 0x1a, 2, 13, 14}))
	require.EqualExportedValues(t, &Progress{ReconciledFloors: []uint64{7, returnedFloor, 0}, DamagedEpoch: 5, ReconciledLeavers: []uint32{13, 14}}, progress)
}

// These bytes are part of format version 1, and must never change.
func TestChangingGroupOfFormatVersion1IsRead(t *testing.T) {
	f := newFixture(t)
	record := []byte{0x08, 2, 0x12, 4, 1, 2, 3, 4, 0x1a, 3, 1, 2, 4, 0x20, 2, 0x3a, 3, 1, 2, 3, 0x40, 9, 0x78, 1}
	require.NoError(t, f.store.DB.Set([]byte{3, 0, 0, 0, 0, 0, 0, 0, 2}, record, pebble.NoSync))
	require.NoError(t, f.machine.Restore(f.store))
	require.EqualExportedValues(t, &wire.Group{
		Id: 2, ReplicaIds: []uint64{1, 2, 3, 4}, Voters: []uint64{1, 2, 4}, Phase: wire.GroupPhase_GROUP_PHASE_CHANGING,
		StableVoters: []uint64{1, 2, 3}, TenantVersion: 9, ModifiedEpoch: 1,
	}, f.getState().Map.Groups[2])
}

func TestNewerFormatIsRefused(t *testing.T) {
	f := newFixture(t)
	header, err := (&Header{FormatVersion: formatVersion + 1}).MarshalVT()
	require.NoError(t, err)
	require.NoError(t, f.store.DB.Set(append([]byte{kindHeader}, make([]byte, 8)...), header, pebble.NoSync))
	require.ErrorContains(t, f.machine.Restore(f.store), "format version 2")
}
