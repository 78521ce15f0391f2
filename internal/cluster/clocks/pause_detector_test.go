package clocks

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// pausedMachine has a monotonic clock that shows age, and has stood still for missed.
type pausedMachine struct {
	PauseDetector
	age, missed, suspended time.Duration
}

func (m *pausedMachine) readLocal() Local {
	return Local{Now: startTime.Add(m.age), Suspended: m.suspended}
}

// callSource reports whether a pause was detected during a call. The source answers first, and the reply takes delay.
func (m *pausedMachine) callSource(groupID uint32, delay time.Duration) bool {
	m.age += time.Millisecond
	sentAt, elapsed := m.readLocal().Now, m.age+m.missed
	m.age += delay
	m.RecordGroupTime(groupID, elapsed, sentAt, m.readLocal())
	return m.HasPausedSince(sentAt, m.readLocal())
}

func TestEachPauseIsDetectedOnce(t *testing.T) {
	for _, isSuspension := range []bool{false, true} {
		m := &pausedMachine{}
		for range 3 {
			require.False(t, m.callSource(2, 0))
			require.False(t, m.callSource(3, 0))
			arrivedAt := m.readLocal().Now
			m.missed += 2 * time.Second
			if isSuspension {
				m.suspended = m.missed
			}
			require.Equal(t, isSuspension, m.HasPausedSince(arrivedAt, m.readLocal()))
			require.Equal(t, !isSuspension, m.callSource(2, 0))
			require.True(t, m.HasPausedSince(arrivedAt, m.readLocal()))
		}
	}
}

func TestDelaysDriftAndRestartsAreNoPause(t *testing.T) {
	m := &pausedMachine{}
	require.False(t, m.callSource(2, time.Minute))
	require.False(t, m.callSource(2, 0))
	m.age, m.missed = m.age+time.Hour, 2*time.Second
	require.False(t, m.callSource(2, 0))
	m.missed -= time.Minute // The group had no leader.
	require.False(t, m.callSource(2, 0))
	for processID, uptime := range []time.Duration{0, 24 * time.Hour} {
		reply := &wire.ProcessTime{ProcessId: uint64(processID), UptimeMs: uptime.Milliseconds()}
		m.RecordUptime(1, reply, m.readLocal().Now, m.readLocal())
	}
	require.False(t, m.WasDetectedSince(startTime))
}

func TestReplyThatWaitedThroughAPauseShowsNoSecondOne(t *testing.T) {
	m := &pausedMachine{}
	m.callSource(2, 0)
	sentAt, elapsed := m.readLocal().Now, m.age
	m.missed += time.Minute
	require.True(t, m.callSource(2, 0))
	m.RecordGroupTime(3, elapsed, sentAt, m.readLocal())
	require.False(t, m.callSource(3, 0))
}

func TestFirstReplyOfASourceIsNotConclusive(t *testing.T) {
	for _, pause := range []time.Duration{0, time.Minute} {
		m := &pausedMachine{}
		m.callSource(2, 0)
		require.True(t, m.IsConclusiveSince(startTime), "nothing is known before the first reply")
		arrivedAt := m.readLocal().Now
		m.callSource(2, 0)
		m.missed += pause
		for range 2 {
			require.False(t, m.callSource(3, 0))
			require.False(t, m.IsConclusiveSince(arrivedAt))
		}
		require.True(t, m.IsConclusiveSince(m.readLocal().Now))
		require.Equal(t, pause > 0, m.callSource(2, 0))
		require.Equal(t, pause == 0, m.IsConclusiveSince(arrivedAt) && !m.WasDetectedSince(arrivedAt))
	}
}

func TestWallClockOfARestartedNodeCanOnlyExcludeAPause(t *testing.T) {
	for _, test := range []struct {
		name            string
		pause, wallStep time.Duration
		isConclusive    bool
	}{
		{name: "restart", isConclusive: true},
		{name: "pause", pause: 3 * time.Second},
		{name: "step forward", wallStep: time.Hour},
		{name: "pause and larger step back", pause: time.Minute, wallStep: -time.Hour},
	} {
		m := &pausedMachine{}
		recordUptime := func(processID uint64, wallStep time.Duration) {
			reply := &wire.ProcessTime{ProcessId: processID, UnixMs: startTime.Add(m.age + m.missed + wallStep).UnixMilli()}
			m.RecordUptime(1, reply, m.readLocal().Now, m.readLocal())
		}
		recordUptime(1, 0)
		m.age += time.Minute
		arrivedAt := m.readLocal().Now
		m.age, m.missed = m.age+time.Second, test.pause
		recordUptime(2, test.wallStep)
		require.Equal(t, test.isConclusive, m.IsConclusiveSince(arrivedAt), test.name)
		require.False(t, m.WasDetectedSince(startTime), test.name)
	}
}

func TestTwoUptimesWithoutAGapExcludeAPause(t *testing.T) {
	m, replies := &pausedMachine{}, []*wire.VoterTime{{NodeId: 1}, {NodeId: 2}, {NodeId: 3}}
	for _, reply := range replies {
		m.RecordUptime(reply.NodeId, &wire.ProcessTime{ProcessId: 1}, m.readLocal().Now, m.readLocal())
	}
	m.age += time.Second
	m.RecordUptime(1, &wire.ProcessTime{ProcessId: 2}, m.readLocal().Now, m.readLocal())
	require.Zero(t, m.GetCoveredSince(replies))
	require.Equal(t, m.readLocal().Now, m.GetCoveredSince(replies[:2]))
	require.Equal(t, m.readLocal().Now, m.GetCoveredSince(replies[:1]))

	deadlines := m.ConvertDeadline([]uint32{1, 2, 4}, startTime, startTime.Add(9*time.Second), m.readLocal().Now)
	require.Equal(t, []*wire.VoterTime{
		{NodeId: 1, Time: &wire.ProcessTime{}}, {NodeId: 2, Time: &wire.ProcessTime{ProcessId: 1, UptimeMs: 9000}},
	}, deadlines)
}
