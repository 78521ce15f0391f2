package consensus_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSnapshotOfAnotherHistoryIsNotInstalled(t *testing.T) {
	t.Parallel()
	s := newConfiguredSchedule(t, 5, useSmallLimits)
	committed := s.forkHistory(3, 100)
	s.start(5)
	s.requireHalt()
	require.InDelta(t, committed.count, s.getState(5).count, 1)
}
