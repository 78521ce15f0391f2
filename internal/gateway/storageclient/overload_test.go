package storageclient

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestLaggingNodeIsLateUnlessItKeepsUpWithAnOverloadedCluster(t *testing.T) {
	for _, test := range []struct {
		fastestDelay     time.Duration
		laggingNodeBytes int
		isLate           bool
	}{{100 * time.Millisecond, 900, false}, {100 * time.Millisecond, 100, true}, {time.Millisecond, 900, true}} {
		c, start := &Client{lateness: newLatenessTracker()}, time.Now().Add(-5*time.Second)
		for index := range 100 {
			round := &roundTiming{startedAt: start, pendingNodeIDs: []uint32{1, 2}}
			c.lateness.recordAnswer(round, 1, true, start.Add(time.Duration(min(index, 1))*test.fastestDelay))
		}
		now := start.Add(5 * time.Second)
		for nodeID, byteCount := range map[uint32]int{1: 1000, 2: test.laggingNodeBytes} {
			c.windows.recordRequest(connectionKey{nodeID: nodeID}, 1000)
			c.windows.recordResult(connectionKey{nodeID: nodeID}, byteCount, true, now)
		}
		isLate := slices.ContainsFunc(c.TakeStoreCounts(), func(counts *wire.StoreCounts) bool { return counts.LateCount > 0 })
		require.Equal(t, test.isLate, isLate, "%+v", test)
	}
}

func TestLargePutsAndRenewalsDoNotMakeAnIdleClusterOverloaded(t *testing.T) {
	tracker, start := newLatenessTracker(), time.Now()
	recordRound := func(round roundTiming, delay time.Duration) {
		round.startedAt, round.pendingNodeIDs = start, []uint32{1}
		tracker.recordAnswer(&round, 1, true, start.Add(delay))
	}
	recordRound(roundTiming{transferTime: time.Second}, 100*time.Millisecond)
	recordRound(roundTiming{hasRenewal: true}, time.Millisecond)
	for range 100 {
		recordRound(roundTiming{}, 40*time.Millisecond)
	}
	require.False(t, tracker.isOverloaded())
}
