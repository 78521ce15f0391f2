package storageclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBaselineRisesOnlyWithWritesThatDoNotOverlap(t *testing.T) {
	const latency = 40 * time.Millisecond
	for interval, isOverloadExpected := range map[time.Duration]bool{2 * latency: false, latency / 8: true} {
		tracker, now := newLatenessTracker(), time.Unix(1_800_000_000, 0)
		recordWrite := func(duration time.Duration) {
			tracker.recordAnswer(&roundTiming{startedAt: now, pendingNodeIDs: []uint32{1}}, 1, true, now.Add(duration))
			now = now.Add(interval)
		}
		recordWrite(time.Millisecond)
		for range 10 * meanRoundCount {
			recordWrite(latency)
		}
		require.Equal(t, isOverloadExpected, tracker.isOverloaded(), "interval=%s", interval)
	}
}
