package indexclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestOldSampleIsNotExtrapolated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const groupID = 2
		c := &Client{clocks: groupClocks{byGroup: map[uint32]groupClock{}}}
		c.clocks.record(groupID, &wire.CommitResponse{ElapsedMs: 1}, 0)
		time.Sleep(10 * time.Second)
		elapsedMs, ok := c.ConvertTime(groupID, time.Now().Add(9*time.Second))
		require.True(t, ok)
		require.EqualValues(t, 19_001, elapsedMs)

		time.Sleep(time.Millisecond)
		_, ok = c.ConvertTime(groupID, time.Now())
		require.False(t, ok)
	})
}

func TestWallClockIsReportedRegularlyAndAfterAStep(t *testing.T) {
	var clocks groupClocks
	start := time.Now()
	startReport := func(age, step time.Duration) bool {
		return clocks.startReport(start.Add(age), start.Add(age+step).UnixMilli())
	}
	require.True(t, startReport(0, 0))
	require.False(t, startReport(sampleRefreshAge-time.Second, 0))
	require.True(t, startReport(sampleRefreshAge, 0))
	require.Equal(t, start.UnixMilli(), clocks.steadySinceUnixMs.Load())
	require.True(t, startReport(sampleRefreshAge+time.Second, time.Second))
	require.False(t, startReport(sampleRefreshAge+2*time.Second, time.Second))
	require.Equal(t, start.Add(sampleRefreshAge+2*time.Second).UnixMilli(), clocks.steadySinceUnixMs.Load())
	require.True(t, startReport(sampleRefreshAge+3*time.Second, 0))
	clocks.isReportRequested.Store(true)
	require.True(t, startReport(sampleRefreshAge+3*time.Second, 0))
	require.False(t, startReport(sampleRefreshAge+3*time.Second, 0))
}
