package bootclock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBootClockIsReadOnlyAfterTheWallClockHasChanged(t *testing.T) {
	before := Read()
	// An earlier first reading equals a boot clock that has advanced further than the monotonic one.
	startBootTime -= time.Hour
	now := time.Now()
	latest.Store(&measurement{getWallClockLead(now), before.Suspended})
	require.Equal(t, before.Suspended, ReadAt(now).Suspended)

	latest.Store(&measurement{getWallClockLead(now) - time.Hour, before.Suspended})
	require.InDelta(t, time.Hour, Read().Suspended-before.Suspended, float64(time.Minute))
	require.InDelta(t, time.Hour, GetElapsed(before), float64(time.Minute))
}

func BenchmarkRead(b *testing.B) {
	for b.Loop() {
		Read()
	}
}

func BenchmarkTimeNow(b *testing.B) {
	for b.Loop() {
		time.Now()
	}
}
