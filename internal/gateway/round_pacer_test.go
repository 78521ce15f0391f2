package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRoundsArePacedOnlyWhenThatSavesMessages(t *testing.T) {
	for name, test := range map[string]struct {
		roundTrip, lookupGap time.Duration
		expectedRoundSize    int
	}{
		"fast network":         {500 * time.Microsecond, 100 * time.Microsecond, 1},
		"few lookups":          {2 * time.Millisecond, time.Millisecond, 1},
		"many lookups":         {2 * time.Millisecond, 100 * time.Microsecond, 20},
		"very long round trip": {time.Second, 100 * time.Microsecond, 50},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const lookupCount = 10_000
				roundSizes := make(chan int, lookupCount)
				pacer := roundPacer{startRound: func(lookups []*lookup) { roundSizes <- len(lookups) }}
				pacer.roundTrip.nanoseconds.Store(int64(test.roundTrip))
				for range lookupCount {
					pacer.add([]*lookup{{}})
					time.Sleep(test.lookupGap)
					synctest.Wait()
				}
				time.Sleep(maxRoundInterval)
				synctest.Wait()
				close(roundSizes)
				startedCount, maxSize := 0, 0
				for size := range roundSizes {
					startedCount, maxSize = startedCount+size, max(maxSize, size)
				}
				require.Equal(t, lookupCount, startedCount)
				require.Equal(t, test.expectedRoundSize, maxSize)
			})
		})
	}
}
