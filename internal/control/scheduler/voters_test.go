package scheduler

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

func (s *simulation) addControl(nodeID uint32, domain int) *simulatedNode {
	return s.addNode(&wire.Node{Id: nodeID, Role: wire.Role_ROLE_CONTROL, Domain: getDomainName(domain)})
}

// requireHealthyGroups checks that every group has settled on live voters, with even leaderships in the best rank.
func (s *simulation) requireHealthyGroups() {
	s.t.Helper()
	loads := countVoterLoads(s.state.Map)
	for _, group := range s.state.Map.Groups {
		require.Equal(s.t, group.Voters, group.ReplicaIds)
		require.Contains(s.t, []int{3, 5}, len(group.Voters))
		for _, nodeID := range root.ListReplicaNodes(group.Voters) {
			require.True(s.t, s.state.Map.IsUp(nodeID))
			if c := loads.groupCells[group.Id]; c != nil && c.rankNode(nodeID) <= c.rankNode(group.PreferredLeader) {
				require.Equal(s.t, c.rankNode(nodeID), c.rankNode(group.PreferredLeader))
				require.LessOrEqual(s.t, loads.leaders[group.PreferredLeader], loads.leaders[nodeID]+1)
			}
		}
	}
}

func TestFirstVotersAreEvenAndStay(t *testing.T) {
	for _, test := range []struct {
		domainCount, controlCount, voterCount int
		leaderCounts                          []int // Three nodes of each cell lead its groups.
	}{
		{3, 3, 3, []int{1, 1, 1}}, {4, 4, 3, []int{1, 1, 2}}, {3, 7, 3, []int{1, 1, 1, 1, 1, 2}},
		{5, 5, 5, []int{1, 2, 2}}, {6, 6, 5, []int{2, 2, 2}}, {6, 30, 5, slices.Repeat([]int{2}, 15)},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			s := newSimulation(t, clusterShape{test.domainCount, test.controlCount, 6, 256})
			for _, group := range s.state.Map.Groups {
				require.Len(t, group.Voters, test.voterCount)
				require.EqualValues(t, 1, group.ChangedEpoch)
			}
			s.requireHealthyGroups()
			leaderCounts := countVoterLoads(s.state.Map).leaders
			delete(leaderCounts, 0) // The root group has no preferred leader.
			require.Equal(t, test.leaderCounts, slices.Sorted(maps.Values(leaderCounts)))
		})
	}
}

func TestDeadVoterIsReplacedAndGetsNewReplicaIDsWhenItReturns(t *testing.T) {
	s := newSimulation(t, smallShape)
	dead := s.getNode(1)
	dead.isSilent = true
	s.runFor(testRepairDelay)
	require.NotZero(t, countVoterLoads(s.state.Map).replicas[1])
	s.runUntil(5*time.Second, func() bool { return len(s.scheduler.voterChanges) > 0 })
	require.LessOrEqual(t, len(s.scheduler.voterChanges), minVoterChangeLimit)
	s.settle()
	s.requireHealthyGroups()

	epoch := s.state.Map.Epoch
	s.restart(dead)
	s.runFor(time.Minute)
	s.requireHealthyGroups()
	require.GreaterOrEqual(t, countVoterLoads(s.state.Map).replicas[1], 5)
	for _, group := range s.state.Map.Groups {
		if replicaID := root.FindReplica(group.Voters, 1); replicaID != 0 {
			require.Greater(t, root.GetReplicaEpoch(replicaID), epoch)
		}
	}
}

func TestDrainedVoterWaitsForANodeInAFreeDomain(t *testing.T) {
	s := newSimulation(t, clusterShape{5, 5, 6, 256})
	s.updateNode(s.getNode(1), &root.UpdateNodes{IsDraining: new(true)})
	s.addControl(6, 1)
	s.runFor(time.Minute)
	loads := countVoterLoads(s.state.Map)
	require.Equal(t, 6, loads.replicas[1])
	require.Zero(t, loads.leaders[1])
	s.addControl(7, 0)
	s.runFor(time.Minute)
	require.Zero(t, countVoterLoads(s.state.Map).replicas[1])
	s.requireHealthyGroups()
}

func TestGroupsGrowToFiveVotersWithTheFifthDomain(t *testing.T) {
	s := newSimulation(t, clusterShape{3, 3, 3, 256})
	for domain, expected := range []int{3: 3, 4: 5} {
		if domain >= 3 {
			s.addControl(uint32(domain+1), domain)
			s.runFor(time.Minute)
			for _, group := range s.state.Map.Groups {
				require.Len(t, group.Voters, expected)
			}
		}
	}
	s.requireHealthyGroups()
}

func TestJoiningVoterThatDiesIsReplaced(t *testing.T) {
	s := newSimulation(t, clusterShape{3, 3, 3, 256})
	for _, node := range s.nodes {
		node.isStalled = node.record.Role == wire.Role_ROLE_CONTROL
	}
	s.updateNode(s.getNode(1), &root.UpdateNodes{IsDraining: new(true)})
	joining := s.addControl(4, 0)
	s.runFor(2 * time.Second)
	joining.isSilent = true
	s.addControl(5, 0)
	s.runFor(2 * testRepairDelay)
	require.Len(t, s.state.Map.Groups[1].ReplicaIds, 5, "every replica that may be a member keeps running")
	for _, node := range s.nodes {
		node.isStalled = false
	}
	s.settle()
	require.Equal(t, []uint32{2, 3, 5}, root.ListReplicaNodes(s.state.Map.Groups[1].ReplicaIds))
}

func TestOnlyAControlNodeCanSettleAGroup(t *testing.T) {
	for _, role := range []wire.Role{wire.Role_ROLE_GATEWAY, wire.Role_ROLE_STORAGE} {
		s := newSimulation(t, clusterShape{3, 3, 3, 256})
		for _, node := range s.nodes {
			node.isStalled = node.record.Role == wire.Role_ROLE_CONTROL
		}
		sender := s.addNode(&wire.Node{Id: 200, Role: role, Domain: getDomainName(0)})
		s.updateNode(s.getNode(1), &root.UpdateNodes{IsDraining: new(true)})
		s.addControl(4, 0)
		s.runFor(2 * time.Second)
		group := s.state.Map.Groups[1]
		require.Equal(t, wire.GroupPhase_GROUP_PHASE_CHANGING, group.Phase)

		stats := &wire.ControlStats{LedGroups: []*wire.LedGroup{{GroupId: group.Id, ConvergedEpoch: group.ChangedEpoch}}}
		s.scheduler.HandleHeartbeat(s.state, sender.record.Id, &wire.HeartbeatRequest{Incarnation: sender.record.Incarnation, Control: stats}, s.now)
		for _, command := range s.scheduler.planGroups(s.now) {
			require.Nil(t, command.GetSettleGroup(), "a heartbeat from role %s settled a group", role)
		}
	}
}

func TestElectedSuccessorOfALostLeaderStaysWhileVotersChange(t *testing.T) {
	s := newSimulation(t, clusterShape{6, 30, 6, 256})
	lost, other := s.state.Map.Groups[2].PreferredLeader, s.state.Map.Groups[3].PreferredLeader
	s.getNode(lost).isSilent, s.getNode(other).isSilent = true, true
	s.runFor(testRepairDelay)
	elected := map[uint32]uint32{}
	for _, groupID := range []uint32{2, 3} {
		elected[groupID] = s.findLeader(s.state.Map.Groups[groupID]).record.Id
	}
	s.runUntil(time.Minute, func() bool {
		return s.state.Map.Groups[2].PreferredLeader != lost && s.state.Map.Groups[3].PreferredLeader != other
	})
	for groupID, nodeID := range elected {
		require.Equal(t, nodeID, s.state.Map.Groups[groupID].PreferredLeader)
	}
	s.settle()
	s.requireHealthyGroups()
}

func TestLostDomainChangesHalfOfTheGroupsAtOnce(t *testing.T) {
	s := newSimulation(t, clusterShape{6, 30, 6, 256})
	for nodeID, node := range s.state.Map.Nodes {
		s.getNode(nodeID).isSilent, s.getNode(nodeID).isStalled = node.Domain == getDomainName(0), true
	}
	s.runUntil(5*testRepairDelay, func() bool { return len(s.scheduler.voterChanges) > 0 })
	s.runFor(voterChangeTimeout / 2)
	require.Len(t, s.scheduler.voterChanges, len(s.state.Map.ListIndexGroups())/2)
	for nodeID := range s.state.Map.Nodes {
		s.getNode(nodeID).isStalled = false
	}
	s.runFor(voterChangeTimeout)
	require.Zero(t, countVoterLoads(s.state.Map).replicas[1])
	require.Empty(t, s.scheduler.voterChanges)
}
