package storageclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/rpc"
)

func TestHedgeDelayFollowsTheLatencyOfItsOwnLane(t *testing.T) {
	const largeSize, latency = maxBatchedFetchSize + 1, 50 * time.Millisecond
	var latencies laneLatencies
	latencies[rpc.LaneBulk].observe(time.Minute)
	require.Less(t, latencies.getHedgeDelay(rpc.LaneBulk, largeSize), latency, "one slow fetch")
	for range 200 {
		latencies[rpc.LaneBulk].observe(latency)
	}
	require.Greater(t, latencies.getHedgeDelay(rpc.LaneBulk, largeSize), 3*latency)
	require.Equal(t, minHedgeDelay, latencies.getHedgeDelay(rpc.LaneData, 1))
	for range 200 {
		latencies[rpc.LaneBulk].observe(time.Minute)
	}
	require.Equal(t, maxHedgeDelay+estimateTransferTime(largeSize), latencies.getHedgeDelay(rpc.LaneBulk, largeSize))
}

func TestHedgeIsPostponedWhileTheGatewayIsBehind(t *testing.T) {
	require.False(t, new(bodyFetch).postponeHedge(false), "silent node")
	var fetch bodyFetch
	for range maxHedgePostponements {
		require.True(t, fetch.postponeHedge(true))
	}
	require.False(t, fetch.postponeHedge(true), "backlog never ends")
}
