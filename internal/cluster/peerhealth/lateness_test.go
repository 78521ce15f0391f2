package peerhealth

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestWriteIsLateOnlyRelativeToTheFastestMember(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	for name, test := range map[string]struct {
		latenciesMs     []int // of the first members; the others stay pending
		expectedLateIDs []uint32
	}{
		"healthy":          {[]int{2, 5, 200}, nil},
		"two slow members": {[]int{2, 900}, []uint32{2, 3}},
		"general overload": {[]int{400, 1900}, nil},
		"stalled gateway":  {nil, nil},
	} {
		tracker, round := &Tracker{}, &StoreRound{StartedAt: start, PendingNodeIDs: []uint32{1, 2, 3}}
		for index, latencyMs := range test.latenciesMs {
			tracker.RecordStoreResult(round, uint32(index+1), true, start.Add(time.Duration(latencyMs)*time.Millisecond))
		}
		var lateIDs []uint32
		for _, counts := range tracker.TakeStoreCounts(start.Add(2 * time.Second)) {
			if counts.LateCount > 0 {
				lateIDs = append(lateIDs, counts.NodeId)
			}
		}
		require.ElementsMatch(t, test.expectedLateIDs, lateIDs, name)
		require.Empty(t, tracker.TakeStoreCounts(start.Add(2*time.Second)), name)
	}
}

func TestOneIdleMemberMakesNoWriteLateInAnOverloadedCluster(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	for usualLatency, expectedLateCount := range map[time.Duration]uint32{5 * time.Millisecond: 1, 200 * time.Millisecond: 0} {
		tracker := &Tracker{}
		for range 2 * meanRoundCount {
			tracker.RecordStoreResult(&StoreRound{StartedAt: start, PendingNodeIDs: []uint32{3}}, 3, true, start.Add(usualLatency))
		}
		round := &StoreRound{StartedAt: start, PendingNodeIDs: []uint32{1, 2}}
		tracker.RecordStoreResult(round, 1, true, start.Add(5*time.Millisecond))
		tracker.RecordStoreResult(round, 2, true, start.Add(time.Second))
		require.Equal(t, expectedLateCount, tracker.peers[2].lateCount, "usual latency %s", usualLatency)
	}
}

func TestBaselineRisesOnlyWithWritesThatDoNotOverlap(t *testing.T) {
	const latency = 40 * time.Millisecond
	for interval, isOverloadExpected := range map[time.Duration]bool{2 * latency: false, latency / 8: true} {
		tracker, now := &Tracker{}, time.Unix(1_800_000_000, 0)
		recordWrite := func(duration time.Duration) {
			tracker.RecordStoreResult(&StoreRound{StartedAt: now, PendingNodeIDs: []uint32{1}}, 1, true, now.Add(duration))
			now = now.Add(interval)
		}
		recordWrite(time.Millisecond)
		for range 10 * meanRoundCount {
			recordWrite(latency)
		}
		require.Equal(t, isOverloadExpected, tracker.baseline.isOverloaded(), "interval=%s", interval)
	}
}

func TestLaggingNodeIsLateUnlessItKeepsUpWithAnOverloadedCluster(t *testing.T) {
	for _, test := range []struct {
		fastestDelay     time.Duration
		laggingNodeBytes int
		isLate           bool
	}{{100 * time.Millisecond, 900, false}, {100 * time.Millisecond, 100, true}, {time.Millisecond, 900, true}} {
		tracker, start := &Tracker{}, time.Now().Add(-5*time.Second)
		for index := range 100 {
			round := &StoreRound{StartedAt: start, PendingNodeIDs: []uint32{1, 2}}
			tracker.RecordStoreResult(round, 1, true, start.Add(time.Duration(min(index, 1))*test.fastestDelay))
		}
		now := start.Add(5 * time.Second)
		for nodeID, byteCount := range map[uint32]int{1: 1000, 2: test.laggingNodeBytes} {
			tracker.StartStore(nodeID, rpc.LaneData, 1000)
			tracker.FinishStore(nodeID, rpc.LaneData, byteCount, true, now)
		}
		isLate := slices.ContainsFunc(tracker.TakeStoreCounts(now), func(counts *wire.StoreCounts) bool { return counts.LateCount > 0 })
		require.Equal(t, test.isLate, isLate, "%+v", test)
	}
}

func TestLargePutsAndReverificationsDoNotMakeAnIdleClusterOverloaded(t *testing.T) {
	tracker, start := &Tracker{}, time.Now()
	recordRound := func(round StoreRound, delay time.Duration) {
		round.StartedAt, round.PendingNodeIDs = start, []uint32{1}
		tracker.RecordStoreResult(&round, 1, true, start.Add(delay))
	}
	recordRound(StoreRound{TransferTime: time.Second}, 100*time.Millisecond)
	recordRound(StoreRound{HasReverification: true}, time.Millisecond)
	for range 100 {
		recordRound(StoreRound{}, 40*time.Millisecond)
	}
	require.False(t, tracker.baseline.isOverloaded())
}
