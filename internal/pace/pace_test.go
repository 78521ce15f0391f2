package pace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoneCallerIsNeverDelayed(t *testing.T) {
	pacer, now := Pacer{PerItem: time.Second, Max: time.Second}, time.Now()
	for range 100 {
		pacer.Record(now, 1)
		require.Zero(t, pacer.Delay(now))
		require.Zero(t, pacer.AlignedDelay(now))
	}
}

func TestLargeBatchesStartOnTheGrid(t *testing.T) {
	now := time.Now().Truncate(16 * time.Millisecond).Add(3 * time.Millisecond)
	pacer := Pacer{PerItem: time.Millisecond, Max: 20 * time.Millisecond}
	pacer.Record(now, 1000)
	require.Equal(t, 13*time.Millisecond, pacer.AlignedDelay(now))
	require.Equal(t, pacer.Max, pacer.Delay(now))
}
