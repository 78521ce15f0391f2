package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

func (s *simulation) getStateName(node *simulatedNode) string {
	return s.scheduler.getStateName(s.scheduler.nodesByID[node.record.Id])
}

func TestNodeThatReturnsWithinTheDelayIsReconciledInPlace(t *testing.T) {
	for _, isRestart := range []bool{false, true} {
		s := newSimulation(t, defaultShape)
		node := s.listStorage()[0]
		node.isSilent = true
		s.runFor(testRepairDelay / 2)
		node.isSilent = false
		if isRestart {
			s.restart(node)
		}
		s.runFor(1400 * time.Millisecond)
		require.Equal(t, admin.NodeRecovering, s.getStateName(node))
		s.settle()
		require.Equal(t, admin.NodeUp, s.getStateName(node))
		require.Zero(t, s.movedCopyCount)
		require.Len(t, s.passCounts, len(s.listGroups(node)))
	}
}

func TestHeartbeatOfAnotherIncarnationMustRegister(t *testing.T) {
	s := newSimulation(t, defaultShape)
	for _, nodeID := range []uint32{firstStorageID, 9999} {
		require.True(t, s.scheduler.HandleHeartbeat(s.state, nodeID, &wire.HeartbeatRequest{Incarnation: 77}, s.now).MustRegister)
	}
}

func TestNewLeaderWaitsAFullTimeoutAndContinuesTheRepairDelay(t *testing.T) {
	s := newSimulation(t, defaultShape)
	node := s.listStorage()[0]
	node.isSilent = true
	s.runFor(time.Second)
	s.electLeader()
	require.GreaterOrEqual(t, s.runUntil(time.Minute, func() bool { return !s.state.Map.IsUp(node.record.Id) }), suspectTimeout)
	for range 3 {
		s.runFor(15 * time.Second)
		s.electLeader()
	}
	require.Equal(t, wire.NodeState_NODE_STATE_DEAD, s.getState(node))
}

func TestStalledLeaderSuspectsNobody(t *testing.T) {
	s := newSimulation(t, defaultShape)
	s.now = s.now.Add(5 * time.Second)
	for _, command := range s.scheduler.Plan(s.state, s.now) {
		require.Nil(t, command.GetSetNodeState())
	}
}

func TestSlowRestartOfEverythingMovesNothing(t *testing.T) {
	s := newSimulation(t, defaultShape)
	for _, node := range s.listStorage() {
		node.isSilent = true
	}
	s.electLeader()
	s.runFor(8 * time.Second)
	for _, node := range s.listStorage() {
		s.restart(node)
		s.runFor(400 * time.Millisecond)
	}
	s.settle()
	require.Zero(t, s.movedCopyCount)
}

func TestSilentDomainWaitsLonger(t *testing.T) {
	s := newSimulation(t, defaultShape)
	var survivors []*simulatedNode
	for _, node := range s.listStorage() {
		node.isSilent = node.record.Domain == getDomainName(0)
		if !node.isSilent {
			survivors = append(survivors, node)
		}
	}
	s.runFor(silentDomainFactor * testRepairDelay)
	require.Zero(t, s.movedCopyCount)
	s.settle()
	s.requireBalanced(survivors)
}

func TestMaintenanceStartsNoRepair(t *testing.T) {
	s := newSimulation(t, defaultShape)
	node := s.listStorage()[0]
	s.updateNode(node, &root.UpdateNodes{IsInMaintenance: new(true)})
	node.isSilent = true
	s.runFor(4 * testRepairDelay)
	require.Zero(t, s.movedCopyCount)
	s.updateNode(node, &root.UpdateNodes{IsInMaintenance: new(false)})
	s.runFor(time.Second)
	require.Empty(t, s.listGroups(node))
}

func TestFlappingNodeIsNotRefilledEveryTime(t *testing.T) {
	s := newSimulation(t, clusterShape{6, 6, 12, 256})
	node := s.listStorage()[0]
	groupCount := len(s.listGroups(node))
	for range 15 {
		node.isSilent = true
		s.runFor(testRepairDelay + 10*time.Second)
		node.isSilent = false
		s.runFor(30 * time.Second)
	}
	t.Logf("moved %d copies for a node with %d", s.movedCopyCount, groupCount)
	require.LessOrEqual(t, s.movedCopyCount, 8*groupCount, "without damping, every cycle moves twice the node's groups")
	s.runFor(maxFlapPenalty + time.Minute)
	s.requireBalanced(s.listStorage())
}

func TestDomainWhoseNodesReturnInTurnStartsNoRepair(t *testing.T) {
	s := newSimulation(t, clusterShape{6, 6, 18, 256})
	var returning []*simulatedNode
	for _, node := range s.listStorage() {
		if node.record.Domain == getDomainName(0) {
			node.isSilent, returning = true, append(returning, node)
		}
	}
	require.Len(t, returning, 3)
	s.runFor(2 * testRepairDelay)
	for _, node := range returning {
		node.isSilent = false
		s.runFor(2 * time.Second)
	}
	require.Zero(t, s.movedCopyCount)
}
