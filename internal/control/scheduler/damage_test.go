package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

func TestFailedWriteOutlastsASecondFault(t *testing.T) {
	for name, injectFault := range map[string]func(*simulation, *simulatedNode){
		"election": func(s *simulation, _ *simulatedNode) {
			s.apply(s.scheduler.Plan(s.state, s.now)...)
			s.electLeader()
		},
		"pause of another member": func(s *simulation, other *simulatedNode) {
			other.isSilent = true
			s.runFor(2 * suspectTimeout)
			other.isSilent = false
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, smallShape)
			gateway, group := s.addGateway(200), s.state.Map.PlacementGroups[7]
			s.now = s.now.Add(time.Millisecond)
			epoch := s.state.Map.Epoch
			gateway.damagedPrefix, gateway.damagedNodeIDs = []uint32{group.Prefix}, group.Members[2:]
			s.sendHeartbeat(gateway)
			injectFault(s, s.getNode(group.Members[0]))
			s.runUntil(time.Minute, func() bool { return s.getStatus().PlacementGroups.Degraded == 0 })
			require.Greater(t, s.state.Progress[7].ReconciledFloors[2], epoch)
		})
	}
}

func TestGatewayThatEndsWithoutASettledFloorOrAFinalHeartbeatDegradesEveryGroup(t *testing.T) {
	s := newSimulation(t, smallShape)
	gateway := s.addGateway(200)
	s.scheduler.HandleHeartbeat(s.state, gateway.record.Id, &wire.HeartbeatRequest{Incarnation: gateway.record.Incarnation, IsFinal: true}, s.now)
	s.restart(gateway)
	require.Zero(t, s.getStatus().PlacementGroups.Degraded)

	removeGateway := func(node *simulatedNode) {
		s.apply(&root.Command{Kind: &root.Command_RemoveNode{RemoveNode: &root.RemoveNode{NodeId: node.record.Id}}})
	}
	for _, endGateway := range []func(*simulatedNode){s.restart, removeGateway} {
		clear(s.passCounts)
		endGateway(gateway)
		s.electLeader()
		require.Equal(t, len(s.state.Progress), s.getStatus().PlacementGroups.Degraded)
		s.settle()
		require.Len(t, s.passCounts, len(s.state.Progress))
	}
}

func TestLostCopyPostponesTheReleaseOfPreviousMembersOnce(t *testing.T) {
	s := newSimulation(t, smallShape)
	members := s.state.Map.PlacementGroups[0].Members
	isMoving := func() bool { return len(s.state.Map.PlacementGroups[0].PreviousMembers) > 0 }
	s.updateNode(s.getNode(members[0]), &root.UpdateNodes{IsDraining: new(true)})
	s.runUntil(10*time.Minute, isMoving)
	epoch := s.state.Map.Epoch
	s.runUntil(time.Minute, func() bool {
		s.getNode(members[1]).damagedPrefix = []uint32{s.state.Map.PlacementGroups[0].Prefix}
		return !isMoving()
	})
	require.Greater(t, s.state.Progress[0].DamagedEpoch, epoch)
	require.False(t, s.state.IsDegraded(0))
}

func TestDamageIsUncommittedUntilItsGapIsReplicated(t *testing.T) {
	s := newSimulation(t, smallShape)
	gateway := s.addGateway(200)
	isUncommitted := func(prefixes ...uint32) bool {
		request := &wire.HeartbeatRequest{Incarnation: gateway.record.Incarnation, DamagedPrefixes: prefixes}
		return s.scheduler.HandleHeartbeat(s.state, gateway.record.Id, request, s.now).IsDamageUncommitted
	}
	require.True(t, isUncommitted(s.state.Map.PlacementGroups[0].Prefix))
	for range 3 {
		s.now = s.now.Add(TickInterval)
		s.scheduler.Plan(s.state, s.now) // It fails to commit.
		require.True(t, isUncommitted())
	}
	s.runFor(2 * TickInterval)
	require.False(t, isUncommitted())
	s.electLeader()
	require.Equal(t, 1, s.getStatus().PlacementGroups.Degraded)
}

func TestMemberThatCannotReconcileDoesNotRestartTheOthersPasses(t *testing.T) {
	s := newSimulation(t, smallShape)
	gateway, group := s.addGateway(200), s.state.Map.PlacementGroups[7]
	s.getNode(group.Members[0]).isStalled = true
	for range 60 {
		gateway.damagedPrefix, gateway.damagedNodeIDs = []uint32{group.Prefix}, group.Members[:1]
		s.runFor(time.Second)
	}
	require.Equal(t, 2, s.passCounts[group.Prefix])
	epoch := s.state.Map.Epoch
	s.getNode(group.Members[0]).isStalled = false
	s.settle()
	require.Greater(t, s.state.Progress[7].ReconciledFloors[0], epoch)
}
