package gateway

import (
	"strings"
	"testing"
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

func TestLargeFetchIsTimed(t *testing.T) {
	value := strings.Repeat("v", maxBatchedFetchSize+1)
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.bodies[4][body.Sum([]byte(value))] = []byte(value)
		c.onLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return newHead(1, value), nil }
	})
	_, _, err := c.beginOperation(t).Get([]byte("key"), nil)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return c.gateway.fetchLatencies[rpc.LaneBulk].get() > 0 }, time.Minute, time.Millisecond)
}
