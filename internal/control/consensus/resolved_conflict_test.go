package consensus_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/control/consensus"
)

func TestConflictOfARemovedWitnessDoesNotSpread(t *testing.T) {
	t.Parallel()
	s := newSchedule(t, 5, lagNone)
	s.forkHistory(3, 10)
	s.start(5)
	s.requireHalt()
	conflict := *s.getReplica(4).GetConflict()
	s.crash(4)
	s.crash(5)
	require.NoError(t, s.getReplica(1).DeclareLost([]uint32{5}))
	s.waitUntil("node 5 is removed", func() bool { return !s.getReplica(1).Status().Membership.IsVoter(conflict.Witness) })
	s.commit(testGroup, 3)
	s.tick(s.listRunning()...)
	s.deliverAll(matchAny)
	s.tick(s.listRunning()...)
	s.start(4)
	s.getReplica(4).Halt(conflict)
	s.deliverAll(matchAny)
	require.Nil(t, s.getReplica(1).GetConflict())
	s.commit(testGroup, 1)
}

func TestResumedGroupAppendsOneLossEntryAcrossRestarts(t *testing.T) {
	t.Parallel()
	s := newSchedule(t, 3, lagNone)
	conflict := consensus.Conflict{Witness: makeVoters(1)[0], Leader: makeVoters(2)[0], Index: 2}
	s.getReplica(1).Halt(conflict)
	s.requireHalt()
	for _, nodeID := range s.listRunning() {
		require.NoError(t, s.getReplica(nodeID).Resume(*s.getReplica(nodeID).GetConflict()))
	}
	s.lossEntry = []byte("loss")
	expectedCount := s.getState(2).count + 1
	for round := range 3 {
		for _, nodeID := range s.listRunning() {
			s.restart(nodeID)
		}
		s.network = nil
		s.commit(testGroup, 2)
		expectedCount += 2
		require.Equal(t, expectedCount, s.getState(s.waitForLeader(testGroup)).count)
		s.waitUntil("all replicas have applied the log", func() bool {
			return min(s.getState(1).count, s.getState(2).count, s.getState(3).count) == expectedCount
		})
		if round > 0 { // The first restart after the loss entry replays it.
			for _, nodeID := range s.listRunning() {
				require.NoError(t, s.getDatabase(nodeID).Flush())
			}
		}
	}
}
