package storageclient

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/eventloop"
	"github.com/corvane/certkv/internal/platform/eventloop/eventlooptest"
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
	const never = 100
	for name, testCase := range map[string]struct {
		timeout                                                               time.Duration
		behindCount, resultCheckCount, expectedCheckCount, expectedHedgeCount int
	}{
		"silent node":           {time.Hour, 0, never, 1, 1},
		"result behind backlog": {time.Hour, never, 2, 2, 0},
		"backlog ends":          {time.Hour, 1, never, 2, 1},
		"backlog never ends":    {time.Hour, never, never, maxHedgePostponements + 1, 1},
		"deadline":              {0, never, never, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			base := &node.Base{Maps: clustermap.NewHolder(), Loop: eventlooptest.StartLoop(t)}
			base.Maps.Publish(&clustermap.Map{Epoch: 1, Nodes: map[uint32]*wire.Node{1: {Id: 1}, 2: {Id: 2}}})
			c := &Client{Base: base, hedges: prometheus.NewCounter(prometheus.CounterOpts{})}
			sent, results, checkCount, hedgeCount := make(chan fetchTask, 2), make(chan FetchResult, 1), 0, 0
			c.fetches = eventloop.NewBatcher(base.Loop, func(tasks []fetchTask) {
				for _, task := range tasks {
					if sent <- task; task.nodeID == 2 { // Only the second node answers by itself.
						hedgeCount++
						task.recordResult(FetchResult{})
					}
				}
			})
			c.hasUnreadInput = func(rpc.Target, rpc.Lane) bool {
				if checkCount++; checkCount == testCase.resultCheckCount {
					(<-sent).recordResult(FetchResult{})
				}
				return checkCount <= testCase.behindCount
			}
			head := &wire.Head{Hash: make([]byte, body.HashSize), ReceiptNodeIds: []uint32{1, 2}}
			c.StartFetch(FetchRequest{Head: head, Deadline: time.Now().Add(testCase.timeout)}, func(result FetchResult) { results <- result })
			require.Equal(t, testCase.timeout == 0, (<-results).Err != nil)
			require.Equal(t, testCase.expectedCheckCount, checkCount)
			require.Equal(t, testCase.expectedHedgeCount, hedgeCount)
		})
	}
}

func TestHedgesAddATenthToAnOverload(t *testing.T) {
	const fetchCount = 100_000
	var budget hedgeBudget
	countHedges := func(attemptCount int) (hedgeCount int) {
		for range attemptCount {
			if budget.recordFetch(); budget.tryTakeHedge() {
				hedgeCount++
			}
		}
		return hedgeCount
	}
	require.Equal(t, maxHedgeBurst+fetchCount/fetchesPerHedge, countHedges(fetchCount))
	for range maxHedgeBurst * fetchesPerHedge {
		budget.recordFetch()
	}
	require.Equal(t, maxHedgeBurst, countHedges(maxHedgeBurst))
}
