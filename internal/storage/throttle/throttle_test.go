package throttle

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type manualClock struct {
	now     time.Time
	onSleep func()
}

func (c *manualClock) Now() time.Time { return c.now }

func (c *manualClock) Sleep(ctx context.Context, duration time.Duration) bool {
	if c.now = c.now.Add(duration); c.onSleep != nil {
		c.onSleep()
	}
	return ctx.Err() == nil
}

func TestShareFallsToTheMinimumAndRecovers(t *testing.T) {
	governor, now := &Governor{}, time.Unix(1e9, 0)
	runIntervals := func(count int, latency time.Duration, isBusy bool) (share float64) {
		for range count {
			for range minSampleCount {
				governor.Writes.Record(latency)
			}
			now = now.Add(updateInterval)
			share = governor.UpdateShare(now, isBusy)
		}
		return share
	}
	require.InDelta(t, 1, runIntervals(10, 2*time.Millisecond, false), 0)
	require.InDelta(t, 1, runIntervals(10, 2200*time.Microsecond, true), 0)
	require.InDelta(t, MinShare, runIntervals(10, 20*time.Millisecond, true), 0)
	require.InDelta(t, 1, runIntervals(10, 2*time.Millisecond, true), 0)
	require.InDelta(t, 1, runIntervals(20, 50*time.Millisecond, false), 0, "latency that background work did not cause")
	require.InDelta(t, 1, runIntervals(10, 50*time.Millisecond, true), 0)
}

func TestLimiterKeepsItsRate(t *testing.T) {
	clock := &manualClock{now: time.Unix(1e9, 0)}
	limiter := Limiter{Governor: &Governor{}, Clock: clock, GetBytesPerSecond: func() float64 { return 1000 }}
	startTime := clock.now
	for range 101 {
		require.NoError(t, limiter.Wait(t.Context(), 100))
	}
	require.InDelta(t, 10, clock.now.Sub(startTime).Seconds(), 0.1)
}

func TestWaitingCallerNoticesANewRate(t *testing.T) {
	clock, rate := &manualClock{now: time.Unix(1e9, 0)}, 1.0
	limiter := Limiter{Governor: &Governor{}, Clock: clock, GetBytesPerSecond: func() float64 { return rate }}
	require.True(t, limiter.TryWait(t.Context(), 25<<20, 0))
	require.False(t, limiter.TryWait(t.Context(), 1, time.Second))
	clock.onSleep = func() { rate = 1 << 30 }
	require.True(t, limiter.TryWait(t.Context(), 1, time.Second))
}
