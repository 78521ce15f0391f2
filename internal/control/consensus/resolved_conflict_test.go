package consensus_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/protocol"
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
		require.NoError(t, s.getReplica(nodeID).Resume(*s.getReplica(nodeID).GetConflict(), 0))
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

// Node 2 leads before the halt, and node 3 follows. Neither receives a report of the conflict.
func TestLeaderThatMissedTheHaltAppendsTheLossEntry(t *testing.T) {
	t.Parallel()
	for unaware, halted := range map[uint32][]uint32{2: {1, 3}, 3: {1, 2}} {
		t.Run(fmt.Sprintf("unaware=%d", unaware), func(t *testing.T) {
			s := newSchedule(t, 3, lagNone)
			s.nodes[unaware].machines[testGroup].lossEntry = []byte("loss")
			expectedCount := s.getState(2).count + 2
			conflict := consensus.Conflict{Witness: makeVoters(1)[0], Leader: makeVoters(2)[0], Index: 2}
			for _, nodeID := range halted {
				s.getReplica(nodeID).Halt(conflict)
				require.NoError(t, s.getReplica(nodeID).Resume(conflict, 0))
			}
			s.take(func(e *protocol.Envelope) bool { return e.Conflict != nil })
			s.deliverAll(matchAny)
			s.runElection(unaware, halted[0], halted[1])
			require.Equal(t, unaware, s.waitForLeader(testGroup))
			s.commit(testGroup, 1)
			require.Equal(t, expectedCount, s.getState(unaware).count)
		})
	}
}

// The entry of node 1 has a term above that of node 3, but precedes the resumption.
func TestResumptionOfALaggingVoterCoversTheTermsOfAllLogs(t *testing.T) {
	t.Parallel()
	s := newSchedule(t, 3, lagNone)
	s.nodes[1].machines[testGroup].lossEntry = []byte("loss")
	expectedCount := s.getState(2).count + 3
	s.deposeLeader()
	s.runElection(1, 2)
	s.replicate(1, 2)
	conflict := consensus.Conflict{Witness: makeVoters(2)[0], Leader: makeVoters(1)[0], Index: 2}
	s.getReplica(3).Halt(conflict)
	s.network = nil
	require.NoError(t, s.getReplica(3).Resume(conflict, s.getTerm(1)))
	s.deliverAll(matchRejoin(3, 1, 2))
	s.crash(2)
	s.commit(testGroup, 1)
	require.Equal(t, expectedCount, s.getState(1).count)
}

func TestVoterThatMissedTheLossEntryCausesNoSecondOne(t *testing.T) {
	t.Parallel()
	s := newSchedule(t, 3, lagNone)
	conflict := consensus.Conflict{Witness: makeVoters(1)[0], Leader: makeVoters(2)[0], Index: 2}
	expectedCount := s.getState(2).count + 3
	for _, nodeID := range s.listRunning() {
		s.nodes[nodeID].machines[testGroup].lossEntry = []byte("loss")
		s.getReplica(nodeID).Halt(conflict)
		require.NoError(t, s.getReplica(nodeID).Resume(conflict, 0))
	}
	s.deliverAll(func(e *protocol.Envelope) bool { return e.Poll != nil || e.Report != nil })
	s.crash(3)
	s.commit(testGroup, 1)
	s.start(3)
	s.requireConvergence(testGroup, 3)
	require.Equal(t, expectedCount, s.getState(3).count)
}
