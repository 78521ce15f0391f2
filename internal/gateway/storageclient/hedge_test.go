package storageclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/eventloop"
	"github.com/corvane/certkv/internal/rpc"
)

func TestHedgeDelayFollowsTheLatencyOfItsOwnLane(t *testing.T) {
	const largeSize, latency = maxBatchedFetchSize + 1, 50 * time.Millisecond
	var latencies laneLatencies
	latencies[rpc.LaneBulk].observe(time.Minute)
	require.Less(t, latencies.getHedgeDelay(largeSize), latency, "one slow fetch")
	for range 200 {
		latencies[rpc.LaneBulk].observe(latency)
	}
	require.Greater(t, latencies.getHedgeDelay(largeSize), 3*latency)
	require.Equal(t, minHedgeDelay, latencies.getHedgeDelay(1))
	for range 200 {
		latencies[rpc.LaneBulk].observe(time.Minute)
	}
	require.Equal(t, maxHedgeDelay+estimateTransferTime(largeSize), latencies.getHedgeDelay(largeSize))
}

func TestHedgeIsPostponedWhileTheGatewayIsBehind(t *testing.T) {
	loop, err := eventloop.New()
	require.NoError(t, err)
	defer loop.Close()
	const never = 100
	for name, testCase := range map[string]struct {
		timeout                                           time.Duration
		behindCount, resultCheckCount, expectedCheckCount int
	}{
		"silent node":           {time.Hour, 0, never, 1},
		"result behind backlog": {time.Hour, never, 2, 2},
		"backlog ends":          {time.Hour, 1, never, 2},
		"backlog never ends":    {time.Hour, never, never, maxHedgePostponements},
		"deadline":              {0, never, never, 0},
	} {
		fetch, checkCount := &bodyFetch{waiter: loop.AdoptGoroutine(), results: make(chan fetchResult, 1)}, 0
		hasResult := fetch.waitBeforeHedge(time.Millisecond, time.Millisecond, time.Now().Add(testCase.timeout), func() bool {
			if checkCount++; checkCount == testCase.resultCheckCount {
				fetch.results <- fetchResult{}
			}
			return checkCount <= testCase.behindCount
		})
		require.Equal(t, testCase.resultCheckCount != never, hasResult, name)
		require.Equal(t, testCase.expectedCheckCount, checkCount, name)
	}
}
