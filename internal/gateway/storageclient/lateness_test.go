package storageclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
		tracker, round := newLatenessTracker(), &roundTiming{startedAt: start, pendingNodeIDs: []uint32{1, 2, 3}}
		for index, latencyMs := range test.latenciesMs {
			tracker.recordAnswer(round, uint32(index+1), true, start.Add(time.Duration(latencyMs)*time.Millisecond))
		}
		var lateIDs []uint32
		for _, counts := range tracker.takeCounts(start.Add(2 * time.Second)) {
			if counts.LateCount > 0 {
				lateIDs = append(lateIDs, counts.NodeId)
			}
		}
		require.ElementsMatch(t, test.expectedLateIDs, lateIDs, name)
		require.Empty(t, tracker.takeCounts(start.Add(2*time.Second)), name)
	}
}

func TestOneIdleMemberMakesNoWriteLateInAnOverloadedCluster(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	for usualLatency, expectedLateCount := range map[time.Duration]uint32{5 * time.Millisecond: 1, 200 * time.Millisecond: 0} {
		tracker := newLatenessTracker()
		for range 2 * meanRoundCount {
			tracker.recordAnswer(&roundTiming{startedAt: start, pendingNodeIDs: []uint32{3}}, 3, true, start.Add(usualLatency))
		}
		round := &roundTiming{startedAt: start, pendingNodeIDs: []uint32{1, 2}}
		tracker.recordAnswer(round, 1, true, start.Add(5*time.Millisecond))
		tracker.recordAnswer(round, 2, true, start.Add(time.Second))
		require.Equal(t, expectedLateCount, tracker.counts[2].LateCount, "usual latency %s", usualLatency)
	}
}
