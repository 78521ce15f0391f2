package consensus_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/control/consensus"
)

// forkHistory has nodes 1, 2 and 5 commit lostCount entries. Nodes 1 and 2 then roll back while node 5 is down, and
// commit laterCount other entries with nodes 3 and 4. It returns the state that node 5 has committed.
func (s *schedule) forkHistory(lostCount, laterCount int) chainState {
	firstBackup, secondBackup := s.copyDisk(1), s.copyDisk(2)
	s.crash(3)
	s.crash(4)
	s.commit(testGroup, lostCount)
	s.requireConvergence(testGroup, 5)
	committed := s.getState(5)
	s.requireConvergence(testGroup, 5) // The commit index is saved with the next entry.
	s.crash(5)
	s.crash(1)
	s.crash(2)
	s.histories[testGroup] = newHistory()
	s.t.Cleanup(func() { clear(s.histories) }) // The checker knows only one history.
	s.replaceDisk(1, firstBackup)
	s.replaceDisk(2, secondBackup)
	s.start(3)
	s.start(4)
	s.commit(testGroup, laterCount)
	return committed
}

func (s *schedule) requireHalt() {
	s.waitUntil("every replica has halted", func() bool {
		return !slices.ContainsFunc(s.listRunning(), func(nodeID uint32) bool { return s.getReplica(nodeID).GetConflict() == nil })
	})
	require.False(s.t, s.RunUntil(5*time.Second, func() bool { return s.findLeader(testGroup) != 0 }))
	for _, nodeID := range s.listRunning() {
		require.ErrorIs(s.t, s.waitFor(s.read(nodeID, testGroup)), consensus.ErrUnavailable)
		require.Empty(s.t, s.hosts[nodeID].AppendTerms(nil))
	}
}

func TestConflictHaltsTheGroupUntilOneHistoryIsDeclaredLost(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		survivor uint32
		lost     []uint32
	}{"keep_witness": {5, []uint32{1, 2, 3, 4}}, "keep_majority": {1, []uint32{5}}} {
		t.Run(name, func(t *testing.T) {
			s := newSchedule(t, 5, lagNone)
			s.forkHistory(3, 10)
			s.requireConvergence(testGroup, 1)
			s.start(5)
			s.requireHalt()
			kept := s.getState(test.survivor)
			for _, nodeID := range test.lost {
				s.crash(nodeID)
			}
			s.requireHalt()
			require.NoError(t, s.getReplica(test.survivor).DeclareLost(test.lost))
			s.commit(testGroup, 1)
			s.retry("the survivor serves a read", func() *outcome { return s.read(test.survivor, testGroup) })
			require.InDelta(t, kept.count+1, s.getState(test.survivor).count, 1)
		})
	}
}

// Nodes 2, 3 and 4 are a quorum of the history that the declaration of node 1 was meant to end.
func TestHaltOutlastsADeclarationThatLeavesAQuorumWithoutTheWitness(t *testing.T) {
	t.Parallel()
	s := newSchedule(t, 5, lagNone)
	s.forkHistory(3, 10)
	s.requireConvergence(testGroup, 1)
	s.start(5)
	s.requireHalt()
	kept := s.getState(5)
	s.crash(1)
	s.crash(5)
	require.NoError(t, s.getReplica(2).DeclareLost([]uint32{1}))
	s.requireHalt()

	for _, nodeID := range s.listRunning() {
		s.crash(nodeID)
	}
	s.start(5)
	require.NoError(t, s.getReplica(5).DeclareLost([]uint32{1, 2, 3, 4}))
	s.commit(testGroup, 1)
	require.InDelta(t, kept.count+1, s.getState(5).count, 1)
}
