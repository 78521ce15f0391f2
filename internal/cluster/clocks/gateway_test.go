package clocks

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var startTime = time.UnixMilli(1_800_000_000_000)

// makeLocal returns a reading at age, of a wall clock that has stepped by step.
func makeLocal(age, step time.Duration) Local {
	return Local{Now: startTime.Add(age), UnixMs: startTime.Add(age + step).UnixMilli()}
}

func TestOldSampleIsNotExtrapolated(t *testing.T) {
	const groupID = 2
	var times GroupTimes
	times.RecordSample(groupID, 1, startTime, 0)
	now := startTime.Add(10 * time.Second)
	elapsedMs, ok := times.ConvertTime(groupID, now.Add(9*time.Second), now)
	require.True(t, ok)
	require.EqualValues(t, 19_001, elapsedMs)

	now = now.Add(time.Millisecond)
	_, ok = times.ConvertTime(groupID, now, now)
	require.False(t, ok)
}

func TestWallClockIsReportedRegularlyAndAfterAStep(t *testing.T) {
	var reporter Reporter
	var steadySinceUnixMs int64
	startReport := func(age, step time.Duration) (isDue bool) {
		steadySinceUnixMs, isDue = reporter.StartReport(makeLocal(age, step))
		return isDue
	}
	require.True(t, startReport(0, 0))
	require.False(t, startReport(ReportInterval-time.Second, 0))
	require.True(t, startReport(ReportInterval, 0))
	require.Equal(t, startTime.UnixMilli(), steadySinceUnixMs)
	require.True(t, startReport(ReportInterval+time.Second, time.Second))
	require.False(t, startReport(ReportInterval+2*time.Second, time.Second))
	require.Equal(t, startTime.Add(ReportInterval+2*time.Second).UnixMilli(), steadySinceUnixMs)
	require.True(t, startReport(ReportInterval+3*time.Second, 0))
	reporter.RequestReport()
	require.True(t, startReport(ReportInterval+3*time.Second, 0))
	require.False(t, startReport(ReportInterval+3*time.Second, 0))
}
