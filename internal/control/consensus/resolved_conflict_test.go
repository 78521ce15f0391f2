package consensus_test

import (
	"testing"

	"github.com/stretchr/testify/require"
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
