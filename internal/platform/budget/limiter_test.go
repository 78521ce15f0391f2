package budget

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

func TestLimiterKeepsItsRate(t *testing.T) {
	clock := &manualClock{now: time.Unix(1e9, 0)}
	limiter := Limiter{Budget: &Budget{}, Clock: clock, GetBytesPerSecond: func() float64 { return 1000 }}
	startTime := clock.now
	for range 101 {
		require.NoError(t, limiter.Wait(t.Context(), Normal, 100))
	}
	require.InDelta(t, 10, clock.now.Sub(startTime).Seconds(), 0.1)
}

func TestWaitingCallerNoticesANewRate(t *testing.T) {
	clock, rate := &manualClock{now: time.Unix(1e9, 0)}, 1.0
	limiter := Limiter{Budget: &Budget{}, Clock: clock, GetBytesPerSecond: func() float64 { return rate }}
	require.True(t, limiter.TryWait(t.Context(), Normal, 25<<20, 0))
	require.False(t, limiter.TryWait(t.Context(), Normal, 1, time.Second))
	clock.onSleep = func() { rate = 1 << 30 }
	require.True(t, limiter.TryWait(t.Context(), Normal, 1, time.Second))
}

func TestUrgentWorkPassesNormalWorkThatWaits(t *testing.T) {
	limiter := Limiter{Budget: &Budget{}, Clock: &manualClock{now: time.Unix(1e9, 0)}, GetBytesPerSecond: func() float64 { return 1000 }}
	require.True(t, limiter.TryWait(t.Context(), Normal, 80, 0))
	require.False(t, limiter.TryWait(t.Context(), Normal, 1, 0))
	require.True(t, limiter.TryWait(t.Context(), Urgent, 80, 0))
	require.False(t, limiter.TryWait(t.Context(), Urgent, 1, 0), "the rate limits urgent work too")
}
