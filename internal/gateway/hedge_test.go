package gateway

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/rpc"
	"github.com/corvane/certkv/internal/wire"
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

func TestLargeFetchIsTimedOnTheLaneOfItsSize(t *testing.T) {
	for lane, size := range map[rpc.Lane]int{rpc.LaneBulk: shortTransferBytes, rpc.LaneLong: shortTransferBytes + 1} {
		value := strings.Repeat("v", size)
		c := startFakeCluster(t, func(c *fakeCluster) {
			c.bodies[4][body.Sum([]byte(value))] = []byte(value)
			c.onLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return newHead(1, value), nil }
		})
		_, _, err := c.beginOperation(t).Get([]byte("key"), nil)
		require.NoError(t, err)
		require.Eventually(t, func() bool { return c.gateway.fetchLatencies[lane].get() > 0 }, time.Minute, time.Millisecond)
	}
}

func TestHedgeIsPostponedWhileTheGatewayIsBehind(t *testing.T) {
	const delay, never = time.Second, time.Hour
	for name, testCase := range map[string]struct {
		behindTime, resultTime, timeout, expectedWait time.Duration
	}{
		"silent node":           {0, never, never, delay},
		"result in time":        {0, delay / 2, never, delay / 2},
		"result behind backlog": {never, 5 * delay / 2, never, 5 * delay / 2},
		"backlog ends":          {3 * delay / 2, never, never, 2 * delay},
		"backlog never ends":    {never, never, never, (1 + maxHedgePostponements) * delay},
		"deadline":              {never, never, 3 * delay / 2, 3 * delay / 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				start, results := time.Now(), make(chan fetchResult, 1)
				defer time.AfterFunc(testCase.resultTime, func() { results <- fetchResult{} }).Stop()
				_, isReceived := receiveBeforeHedge(results, delay, delay, start.Add(testCase.timeout), func() bool { return time.Since(start) < testCase.behindTime })
				require.Equal(t, testCase.resultTime != never, isReceived)
				require.Equal(t, testCase.expectedWait, time.Since(start))
			})
		})
	}
}
