package pace

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// roundClock drives a Controller window by window.
type roundClock struct {
	Controller
	now time.Time
}

func (c *roundClock) runWindow(requestRate, writeRate int) time.Duration {
	windowsPerSecond := int(time.Second / windowLength)
	c.CountRequests(requestRate / windowsPerSecond)
	c.CountWrites(writeRate / windowsPerSecond)
	c.now = c.now.Add(windowLength)
	c.Update(c.now)
	return c.GetWriteInterval()
}

func newRoundClock() *roundClock {
	c := &roundClock{now: time.Unix(1_000_000, 0)}
	c.Update(c.now)
	return c
}

func TestPutsAndDeletesOfARoundCommitTogether(t *testing.T) {
	c := newRoundClock()
	for _, schedule := range []Schedule{c.GetStoreTime, c.GetCommitTime, c.GetCertifiedCommitTime} {
		require.Zero(t, schedule(c.now), "an idle gateway waits for nothing")
	}
	interval := c.runWindow(10_000, 1000)
	for offset := range 50 {
		now := c.now.Add(time.Duration(offset) * Tick)
		storeTime := c.GetStoreTime(now)
		require.WithinRange(t, storeTime, now.Add(Tick), now.Add(interval))
		require.Equal(t, interval, c.GetStoreTime(storeTime).Sub(storeTime))
		require.Equal(t, c.GetCertifiedCommitTime(storeTime), c.GetCommitTime(now))
	}
}

func TestRoundsLengthenWhileCoresAreBusy(t *testing.T) {
	c := newRoundClock()
	var indexes []int
	for _, busyFraction := range []float64{0.1, 0.9, 0.9, 0.9, (minScarceFraction + maxSpareFraction) / 2, 0.1, 0.1, 0.1} {
		c.RecordBusyFraction(busyFraction)
		indexes = append(indexes, slices.Index(writeIntervals[:], c.runWindow(10_000, 1000)))
	}
	require.Equal(t, []int{0, 1, 2, 2, 2, 1, 0, 0}, indexes)
	require.Equal(t, writeIntervals[1], c.runWindow(10_000, scarceWriteRate))
	require.Equal(t, writeIntervals[2], c.runWindow(10_000, 3*scarceWriteRate))
}

func TestRoundsAreShorterWhileWritesAreLate(t *testing.T) {
	c := newRoundClock()
	for range writeIntervals {
		c.RecordBusyFraction(1)
	}
	measureInterval := func(writeRate int, serviceTime time.Duration) (interval time.Duration) {
		for range 5 * lateWindowCount {
			c.RecordWriteLatency(c.GetWriteInterval() + serviceTime)
			interval = c.runWindow(20_000, writeRate)
		}
		return interval
	}
	require.Equal(t, writeIntervals[2], measureInterval(400, maxWriteServiceTime))
	require.Equal(t, writeIntervals[1], measureInterval(400, maxWriteServiceTime+Tick))
	require.Equal(t, writeIntervals[2], measureInterval(400, maxWriteServiceTime))
}

func TestFullRoundLeavesEarlyAndRestartsTheInterval(t *testing.T) {
	c := newRoundClock()
	interval := c.runWindow(10_000, 1000)
	for count := 1; count <= fullRoundSize+1; count++ {
		require.Equal(t, count == fullRoundSize, c.AddToRound(), "count=%d", count)
	}
	sentAt := RoundDown(c.now, interval).Add(3 * Tick)
	c.EndRound(sentAt)
	require.Equal(t, sentAt.Add(interval), c.GetStoreTime(sentAt.Add(Tick)))

	require.False(t, c.AddToRound())
	sentAt = sentAt.Add(interval)
	c.EndRound(sentAt)
	require.Equal(t, GetNextMultiple(sentAt, interval), c.GetStoreTime(sentAt))
}

func TestOnlyWritesThatRoundsDoNotSlowWaitForThem(t *testing.T) {
	for name, testCase := range map[string]struct {
		immediateRate, waitingRate int
		expectedFraction           float64
	}{
		"few writes":         {300, 300, 0},
		"independent writes": {1000, 1000, 1},
		"one writer":         {600, 120, 0},
		"24 writers":         {2900, 2000, 0},
		"8 writers":          {4000, 1000, 0},
	} {
		const windowCount = 2400
		c, rate, waitingCount := newRoundClock(), testCase.immediateRate, 0.0
		for range windowCount {
			if interval := c.runWindow(rate, rate); interval == 0 {
				rate = testCase.immediateRate
			} else {
				rate, waitingCount = testCase.waitingRate, waitingCount+1
			}
		}
		require.InDelta(t, testCase.expectedFraction, waitingCount/windowCount, 0.02, name)
	}
}

func TestLongerRoundsEndIfTheySlowTheWriters(t *testing.T) {
	c := newRoundClock()
	for range 3 {
		require.Equal(t, writeIntervals[0], c.runWindow(1000, 1000))
	}
	c.RecordBusyFraction(1)
	require.Equal(t, writeIntervals[1], c.runWindow(1000, 1000))
	require.Zero(t, c.runWindow(700, 700))
}
