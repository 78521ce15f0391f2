package consensus_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

func (c *cluster) convergeVoters(voters []uint64) {
	c.t.Helper()
	c.waitUntil("the voters have converged", func() bool {
		leader := c.findLeader(testGroup)
		if leader == 0 {
			return false
		}
		isDone, err := c.getReplica(leader).ConvergeVoters(voters)
		require.NoError(c.t, err)
		return isDone
	})
}

func TestConvergeVotersGrowsReplacesAndShrinks(t *testing.T) {
	t.Parallel()
	c, _ := newSimulatedCluster(t, 1, useSmallLimits)
	c.entryBytes = 300
	for _, nodeIDs := range [][]uint32{{1, 2, 3}, {1, 2, 3, 4, 5}, {6, 7, 8}, {8}} {
		c.commit(testGroup, 30)
		for _, nodeID := range nodeIDs {
			if c.nodes[nodeID] == nil {
				c.start(nodeID)
			}
		}
		c.convergeVoters(makeVoters(nodeIDs...))
		c.requireConvergence(testGroup, nodeIDs...)
		require.Contains(t, nodeIDs, c.waitForLeader(testGroup))
	}
}

// The caller deletes the outgoing replicas once the voters have converged, so no restart may need them.
func TestConvergedVotersSurvivePowerLossWithoutOutgoingVoters(t *testing.T) {
	t.Parallel()
	c, _ := newSimulatedCluster(t, 3, nil)
	c.requireConvergence(testGroup, 1, 2, 3)
	c.start(4)
	c.convergeVoters(makeVoters(1, 2, 4))
	for _, nodeID := range c.listRunning() {
		c.crash(nodeID)
	}
	for _, nodeID := range []uint32{1, 2, 4} {
		c.start(nodeID)
	}
	c.requireConvergence(testGroup, 1, 2, 4)
}

func TestVoterWithStalledApplyReportsAPendingChange(t *testing.T) {
	t.Parallel()
	c, simulator := newSimulatedCluster(t, 3, nil)
	c.requireConvergence(testGroup, 1, 2, 3)
	leader := c.waitForLeader(testGroup)
	stalled := c.listOthers(leader)[0]
	delay := 20 * time.Second
	simulator.TaskDelay = func(nodeID uint32, name string) time.Duration {
		if nodeID == stalled && name == "apply" {
			return delay
		}
		return 0
	}
	c.entryBytes = 200_000 // A backlog of over 4 MiB keeps later entries from being processed.
	c.commit(testGroup, 30)
	require.False(t, c.getReplica(stalled).Status().HasPendingChange)

	c.start(4)
	nodeIDs := slices.Sorted(slices.Values([]uint32{leader, stalled, 4}))
	c.convergeVoters(makeVoters(nodeIDs...))
	status := c.getReplica(stalled).Status()
	require.Equal(t, makeVoters(1, 2, 3), status.Membership.Voters)
	require.True(t, status.HasPendingChange)

	delay = 0
	c.requireConvergence(testGroup, nodeIDs...)
	require.False(t, c.getReplica(stalled).Status().HasPendingChange)
}

func TestLearnerIsPromotedOnlyAfterItHasCaughtUp(t *testing.T) {
	t.Parallel()
	c, simulator := newSimulatedCluster(t, 3, nil)
	c.requireConvergence(testGroup, 1, 2, 3)
	leader := c.getReplica(c.waitForLeader(testGroup))
	_, err := leader.ConvergeVoters(makeVoters(1, 2, 4))
	require.NoError(t, err)
	simulator.RunFor(5 * time.Second)
	require.Equal(t, makeVoters(1, 2, 3), leader.Status().Membership.Voters)
	require.Equal(t, makeVoters(4), leader.Status().Membership.Learners)
	require.False(t, leader.ListProgress()[3].IsResponsive)

	c.convergeVoters(makeVoters(1, 2, 3))
	require.Empty(t, leader.Status().Membership.Learners)
	for _, voters := range [][]uint64{nil, {0}, {consensus.MakeReplicaID(1, 1), consensus.MakeReplicaID(2, 1)}} {
		_, err = leader.ConvergeVoters(voters)
		require.ErrorContains(t, err, "voters=")
	}
}

func TestRemovedReplicaIDIsNeverReused(t *testing.T) {
	t.Parallel()
	c, simulator := newSimulatedCluster(t, 5, nil)
	c.requireConvergence(testGroup, c.listRunning()...)
	c.crash(5)
	c.convergeVoters(makeVoters(1, 2, 3, 4))
	term := c.getReplica(c.waitForLeader(testGroup)).Status().Term
	c.start(5)
	simulator.RunFor(2 * time.Second)
	require.True(t, c.getReplica(5).Status().IsRemoved)
	require.Equal(t, term, c.getReplica(1).Status().Term, "a removed replica must not disturb the group")

	require.NoError(t, c.nodes[5].host.RemoveReplica(testGroup))
	require.Empty(t, listFiles(t, c.nodes[5].disk, testDirectory+"/state", ""))
	c.crash(5)
	c.open(5)
	require.Empty(t, c.nodes[5].host.ListReplicas())
	require.ErrorIs(t, c.startReplica(testGroup, consensus.MakeReplicaID(1, 5), nil), consensus.ErrReplicaConflict)

	newID := consensus.MakeReplicaID(2, 5)
	require.NoError(t, c.startReplica(testGroup, newID, nil))
	c.convergeVoters(append(makeVoters(1, 2, 3, 4), newID))
	c.requireConvergence(testGroup, 5)
	c.crash(5)
	c.open(5)
	require.Equal(t, []consensus.ReplicaInfo{{GroupID: testGroup, ReplicaID: newID}}, c.nodes[5].host.ListReplicas())
	require.ErrorIs(t, c.startReplica(testGroup, consensus.MakeReplicaID(3, 5), nil), consensus.ErrReplicaConflict)
}

func TestGenesisCreatesAGroupOnARunningCluster(t *testing.T) {
	t.Parallel()
	c, _ := newSimulatedCluster(t, 5, nil)
	const groupID = 7
	c.histories[groupID] = newHistory()
	genesis := &consensus.Genesis{Voters: makeVoters(1, 2, 3, 4, 5)}
	for _, id := range genesis.Voters[:4] {
		require.NoError(t, c.startReplica(groupID, id, genesis))
	}
	c.commit(groupID, 5)
	require.NoError(t, c.startReplica(groupID, genesis.Voters[4], nil))
	c.requireConvergence(groupID, c.listRunning()...)

	c.crash(1)
	c.open(1)
	require.NoError(t, c.startReplica(groupID, genesis.Voters[0], genesis))
	require.NotZero(t, c.nodes[1].host.Replica(groupID).Status().Term-1, "genesis must not replace an existing replica")
	c.requireConvergence(groupID, 1)
}

func TestEmptyDirectoriesNeverCreateAGroup(t *testing.T) {
	t.Parallel()
	for _, voterCount := range []int{1, 3} {
		c, simulator := newSimulatedCluster(t, voterCount, nil)
		for _, nodeID := range c.listRunning() {
			c.replaceDisk(nodeID, nil)
		}
		require.False(t, simulator.RunUntil(time.Minute, func() bool { return c.getReplica(1).Status().IsCaughtUp }))
		require.Zero(t, c.findLeader(testGroup))
	}
}

func TestTransferLeadership(t *testing.T) {
	t.Parallel()
	c, simulator := newSimulatedCluster(t, 3, nil)
	c.requireConvergence(testGroup, 1, 2, 3)
	leader := c.waitForLeader(testGroup)
	successor := leader%3 + 1
	require.ErrorIs(t, c.getReplica(successor).TransferLeadership(leader), consensus.ErrNotAppended)
	require.NoError(t, c.getReplica(leader).TransferLeadership(successor))
	require.True(t, simulator.RunUntil(20*time.Millisecond, func() bool { return c.findLeader(testGroup) == successor }))
	c.crash(leader)
	simulator.RunFor(time.Second)
	require.ErrorContains(t, c.getReplica(successor).TransferLeadership(leader), "no responsive")
}

func TestReplicaThatShutsDownDeclinesLeadership(t *testing.T) {
	t.Parallel()
	s := newSchedule(t, 3, lagNone)
	term := s.getTerm(2)
	s.getReplica(1).WithNode((*protocol.Node).BeginShutdown)
	require.NoError(t, s.getReplica(2).TransferLeadership(1))
	s.requireProgress()
	require.Equal(t, term, s.getTerm(1))
}

func TestDeclareLostContinuesFromTheMostUpToDateSurvivor(t *testing.T) {
	t.Parallel()
	tests := map[string]struct {
		voterCount      int
		lost, survivors []uint32
		isRestarted     bool
	}{
		"majority_lost":               {5, []uint32{1, 2, 3}, []uint32{4, 5}, false},
		"majority_lost_and_restarted": {5, []uint32{1, 2, 3}, []uint32{4, 5}, true},
		"rejoin_quorum_lost":          {5, []uint32{1, 2}, []uint32{3, 4, 5}, true},
		"one_of_three_lost":           {3, []uint32{2}, []uint32{1, 3}, true},
		"single_survivor":             {3, []uint32{1, 2}, []uint32{3}, true},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			s := newSchedule(t, test.voterCount, lagNone)
			s.replicate(2, test.lost[0], test.lost[len(test.lost)-1], uint32(test.voterCount))
			require.Equal(t, uint64(2), s.getState(2).count, "the entry must have committed")
			for _, nodeID := range test.lost {
				s.crash(nodeID)
			}
			for _, nodeID := range test.survivors {
				if test.isRestarted {
					s.restart(nodeID)
				}
			}
			require.False(t, s.RunUntil(10*time.Second, func() bool { return s.findLeader(testGroup) != 0 }))
			require.Error(t, s.getReplica(test.survivors[0]).DeclareLost(listNodeIDs(test.voterCount)))
			require.NoError(t, s.getReplica(test.survivors[0]).DeclareLost(test.lost))
			s.waitUntil("the lost voters were removed", func() bool {
				return !s.getReplica(test.survivors[0]).Status().Membership.Contains(makeVoters(test.lost[0])[0])
			})
			s.requireProgress()
			for _, nodeID := range test.survivors {
				s.restart(nodeID)
			}
			s.requireProgress()
		})
	}
}

func TestDeclareLostWaitsForEverySurvivor(t *testing.T) {
	t.Parallel()
	s := newSchedule(t, 5, lagNone)
	s.replicate(2, 1, 5)
	for _, nodeID := range []uint32{1, 2, 3, 5} {
		s.crash(nodeID)
	}
	require.NoError(t, s.getReplica(4).DeclareLost([]uint32{1, 2, 3}))
	require.False(t, s.RunUntil(10*time.Second, func() bool { return s.findLeader(testGroup) != 0 }))
	s.start(5)
	s.requireProgress()
}
