package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestReporterKeepsAnUnregisteredWriterUntilItsGapsAreCommitted(t *testing.T) {
	s := newSimulation(t, smallShape)
	reporter := s.listStorage()[0]
	isUncommitted := func(writers map[uint64]uint32) bool {
		request := &wire.HeartbeatRequest{Incarnation: reporter.record.Incarnation, Storage: reporter.stats, UnregisteredWriters: writers}
		return s.scheduler.HandleHeartbeat(s.state, reporter.record.Id, request, s.now).IsDamageUncommitted
	}
	s.runFor(10 * time.Second)
	require.False(t, isUncommitted(nil))
	require.True(t, isUncommitted(map[uint64]uint32{7: 200}))
	s.runFor(unregisteredWriterTimeout / 2)
	require.True(t, isUncommitted(nil))
	s.runFor(unregisteredWriterTimeout)
	require.False(t, isUncommitted(nil))
}

func TestWriterThatAnEarlierLeaderLeftUnresolvedCausesAPass(t *testing.T) {
	s := newSimulation(t, smallShape)
	reporter := s.listStorage()[0]
	request := &wire.HeartbeatRequest{Incarnation: reporter.record.Incarnation, Storage: reporter.stats, RepeatedWriters: map[uint64]uint32{7: 200}}
	require.True(t, s.scheduler.HandleHeartbeat(s.state, reporter.record.Id, request, s.now).IsDamageUncommitted)
	require.Empty(t, s.getStatus().Problems)
	s.settle()
	require.Len(t, s.passCounts, len(s.state.Progress))
}
