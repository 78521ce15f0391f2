package root

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func (f *fixture) getPlacementGroup(index int) *wire.PlacementGroup {
	return f.getState().Map.PlacementGroups[index]
}

func (f *fixture) setMembers(index int, members ...uint32) {
	group := f.getPlacementGroup(index)
	f.apply(&Command_SetMembers{&Placement{Assignments: []*Assignment{{Prefix: group.Prefix, Members: members, ChangedEpoch: group.ChangedEpoch}}}})
}

func (f *fixture) reportDone(prefix uint32, floor uint64, nodeIDs ...uint32) {
	for _, nodeID := range nodeIDs {
		incarnation := f.getState().Map.Nodes[nodeID].Incarnation
		f.apply(&Command_ReportDone{&ReportDone{NodeId: nodeID, Incarnation: incarnation, Prefixes: []uint32{prefix}, Floors: []uint64{floor}}})
	}
}

func (f *fixture) setNodeState(nodeID uint32, state wire.NodeState) {
	f.apply(&Command_SetNodeState{&SetNodeState{NodeId: nodeID, Incarnation: 1, State: state}})
}

func TestPreviousMembersAccumulateUntilTwoMembersReport(t *testing.T) {
	f := newFixture(t)
	prefix := f.getPlacementGroup(0).Prefix
	f.setMembers(0, 11, 12, 14)
	earlyFloor := f.fence()
	f.reportDone(prefix, earlyFloor, 11, 12)
	f.setMembers(0, 11, 12, 15)
	require.ElementsMatch(t, []uint32{13, 14}, f.getPlacementGroup(0).PreviousMembers)

	floor := f.fence()
	f.reportDone(prefix, earlyFloor, 11, 12, 15)
	f.reportDone(prefix, floor+100, 11, 12, 15)
	f.reportDone(prefix, floor, 13, 14, 15)
	require.Len(t, f.getPlacementGroup(0).PreviousMembers, 2)
	f.reportDone(prefix, floor, 11)
	require.Equal(t, []uint32{13}, f.getPlacementGroup(0).PreviousMembers)
	f.reportDone(prefix, floor, 12)
	require.Empty(t, f.getPlacementGroup(0).PreviousMembers)
	require.False(t, f.getState().IsDegraded(0))
}

func TestOnlyNodesThatAreUpReplacePreviousMembers(t *testing.T) {
	for downNodeID, expected := range map[uint32][]uint32{11: {14, 13}, 13: {14}} {
		f := newFixture(t)
		prefix := f.getPlacementGroup(0).Prefix
		f.setMembers(0, 11, 12, 14)
		f.setMembers(0, 11, 12, 15)
		floor := f.fence()
		f.reportDone(prefix, floor, 11)
		f.setNodeState(downNodeID, wire.NodeState_NODE_STATE_SUSPECT)
		f.reportDone(prefix, floor, 12)
		require.Equal(t, expected, f.getPlacementGroup(0).PreviousMembers)
	}
}

func TestOnlyAReconciledLeaverReturnsWithAFloor(t *testing.T) {
	f := newFixture(t)
	f.setMembers(0, 11, 12, 14)
	f.setMembers(0, 11, 12, 15)
	require.Equal(t, []uint32{13}, f.getState().ListReconciledLeavers(0))
	f.setMembers(0, 11, 12, 14)
	require.Zero(t, f.getState().Progress[0].ReconciledFloors[2])
	f.setMembers(0, 11, 12, 13)
	require.EqualValues(t, returnedFloor, f.getState().Progress[0].ReconciledFloors[2])
	require.False(t, f.getState().IsReconciled(0, 2))

	// Once it has been released, it deletes its copies.
	f.setMembers(0, 11, 12, 14)
	f.reportDone(f.getPlacementGroup(0).Prefix, f.fence(), 11, 12, 14)
	f.setMembers(0, 11, 12, 13)
	require.Zero(t, f.getState().Progress[0].ReconciledFloors[2])
	require.Equal(t, []uint32{14}, f.getState().ListReconciledLeavers(0))
}

func TestReportFromBeforeARestartDoesNotCount(t *testing.T) {
	f := newFixture(t)
	prefix := f.getPlacementGroup(0).Prefix
	f.setMembers(0, 11, 12, 14)
	floor := f.fence()
	f.reportDone(prefix, floor, 14)
	f.register(14, 2)
	f.requireRefused(ReasonConflict, &Command_ReportDone{&ReportDone{NodeId: 14, Incarnation: 1, Prefixes: []uint32{prefix}, Floors: []uint64{f.fence()}}})
	f.reportDone(prefix, floor, 11, 12, 14)
	require.Equal(t, []uint32{13}, f.getPlacementGroup(0).PreviousMembers)
	f.reportDone(prefix, f.fence(), 14)
	require.Empty(t, f.getPlacementGroup(0).PreviousMembers)
}

func TestPreviousMembersStayWhileAMemberIsSuspect(t *testing.T) {
	f := newFixture(t)
	prefix := f.getPlacementGroup(0).Prefix
	f.setMembers(0, 11, 12, 14)
	floor := f.fence()
	f.reportDone(prefix, floor, 14)
	f.setNodeState(14, wire.NodeState_NODE_STATE_SUSPECT)
	f.reportDone(prefix, floor, 11, 12)
	f.setNodeState(14, wire.NodeState_NODE_STATE_UP)
	require.Equal(t, []uint32{13}, f.getPlacementGroup(0).PreviousMembers)
	f.reportDone(prefix, f.fence(), 14)
	require.Empty(t, f.getPlacementGroup(0).PreviousMembers)
}

func TestStaleOrInvalidAssignmentIsSkipped(t *testing.T) {
	f := newFixture(t)
	f.register(16, 1)
	before := f.getPlacementGroup(0)
	for _, members := range [][]uint32{{11, 12, 16}, {11, 12}, {11, 12, 99}, {11, 12, 4}} {
		f.setMembers(0, members...)
	}
	f.apply(&Command_SetMembers{&Placement{Assignments: []*Assignment{{Prefix: before.Prefix, Members: []uint32{11, 12, 14}, ChangedEpoch: 1}}}})
	require.Same(t, before, f.getPlacementGroup(0))
}

func TestChildrenInheritFromTheirParent(t *testing.T) {
	f := newFixture(t)
	f.setMembers(1, 11, 12, 14)
	parent, floor := f.getPlacementGroup(1), f.fence()
	f.reportDone(parent.Prefix, floor, 11)
	f.apply(&Command_DoublePlacementGroups{&wire.Empty{}})
	f.apply(&Command_SetMembers{&Placement{Assignments: []*Assignment{{Prefix: parent.Prefix, Members: []uint32{11, 12, 15}, ChangedEpoch: parent.ChangedEpoch}}}})
	f.reportDone(parent.Prefix, floor, 12)
	f.reportDone(f.getPlacementGroup(3).Prefix, floor, 14)
	require.Equal(t, parent.Members, f.getPlacementGroup(2).Members)
	require.Equal(t, []uint32{13}, f.getPlacementGroup(2).PreviousMembers)
	require.Empty(t, f.getPlacementGroup(3).PreviousMembers)
}

func TestRemovedNodeIsNoPreviousMember(t *testing.T) {
	f := newFixture(t)
	f.setMembers(0, 11, 12, 14)
	f.apply(&Command_RemoveNode{&RemoveNode{NodeId: 13}})
	f.setMembers(1, 11, 12, 14)
	require.Empty(t, f.getPlacementGroup(0).PreviousMembers)
	require.Empty(t, f.getPlacementGroup(1).PreviousMembers)
	require.True(t, f.getState().IsDegraded(1))
}
