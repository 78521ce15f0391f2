package clocks

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClusterTimeIsTheLatestRecentSampleOrAWallClockInItsRange(t *testing.T) {
	var times ClusterTime
	var pauses PauseDetector
	now := startTime
	recordSample := func(lead, latestLead time.Duration) {
		times.RecordSample(now.Add(lead).UnixMilli(), now.Add(latestLead).UnixMilli(), now, now)
	}
	// requireLeads compares the range with the wall clock, after a further interval.
	requireLeads := func(lead, latestLead time.Duration) {
		t.Helper()
		now = now.Add(timeWindow + time.Second)
		nowMs, latestMs, ok := times.ReadRange(now, &pauses)
		require.True(t, ok)
		require.Equal(t, []int64{now.Add(lead).UnixMilli(), now.Add(latestLead).UnixMilli()}, []int64{nowMs, latestMs})
	}
	requireUnknown := func() {
		t.Helper()
		_, _, ok := times.ReadRange(now, &pauses)
		require.False(t, ok)
	}
	times.RecordSample(now.UnixMilli(), UnboundedTimeMs, now, now)
	times.RecordSample(now.UnixMilli(), 0, now.Add(-time.Minute), now)
	requireUnknown()
	recordSample(time.Hour, time.Hour)
	recordSample(time.Minute, time.Minute)
	requireLeads(time.Hour, time.Hour)
	recordSample(-time.Hour, -time.Hour)
	requireLeads(time.Hour, time.Hour)
	recordSample(-time.Hour, -time.Hour)
	requireLeads(-time.Hour, -time.Hour)
	recordSample(-time.Second, -time.Second)
	requireLeads(0, 0)
	recordSample(-time.Hour, time.Minute)
	requireLeads(0, time.Minute)
	pauses.recordPause(time.Hour, now)
	requireUnknown()
}
