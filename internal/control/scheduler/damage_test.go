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
		"election": func(s *simulation, _ *simulatedNode) { s.electLeader() },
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

func TestGatewayThatEndsWithoutAFinalHeartbeatDegradesEveryGroup(t *testing.T) {
	s := newSimulation(t, smallShape)
	gateway := s.addGateway(200)
	s.scheduler.HandleHeartbeat(s.state, gateway.record.Id, &wire.HeartbeatRequest{Incarnation: gateway.record.Incarnation}, s.now)
	s.scheduler.RecordFinalHeartbeat(gateway.record.Id, gateway.record.Incarnation)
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
