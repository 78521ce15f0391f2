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

func TestSourceIsAskedLastWhileItsLaneHasAnOverdueFetch(t *testing.T) {
	c := &Client{Base: &node.Base{}}
	hasUnreadInput := false
	c.hasUnreadInput = func(rpc.Target, rpc.Lane) bool { return hasUnreadInput }
	listSources := func(lane rpc.Lane) []uint32 {
		current := &clustermap.Map{Nodes: map[uint32]*wire.Node{1: {Id: 1}, 2: {Id: 2}}}
		return c.listSources(current, &wire.Head{Hash: make([]byte, body.HashSize), ReceiptNodeIds: []uint32{1, 2}}, lane, time.Minute)
	}
	now := time.Now()
	starts := []time.Time{now.Add(-2 * time.Hour), now.Add(-time.Hour), now, now}
	for _, start := range starts {
		c.health.StartFetch(1, rpc.LaneBulk, start)
	}
	require.Equal(t, []uint32{2, 1}, listSources(rpc.LaneBulk))
	require.Equal(t, []uint32{1, 2}, listSources(rpc.LaneData))
	hasUnreadInput = true
	require.Equal(t, []uint32{1, 2}, listSources(rpc.LaneBulk), "the gateway is behind")
	hasUnreadInput = false
	c.health.FinishFetch(1, rpc.LaneBulk, starts[0], now)
	require.Equal(t, []uint32{2, 1}, listSources(rpc.LaneBulk), "after a late answer")
	c.health.FinishFetch(1, rpc.LaneBulk, starts[1], now)
	c.health.FinishFetch(1, rpc.LaneBulk, starts[2], now)
	require.Equal(t, []uint32{1, 2}, listSources(rpc.LaneBulk), "after a timely answer")
}

func TestFetchWithoutHedgeBudgetLeavesOnlyASilentConnection(t *testing.T) {
	for silence, expectedCount := range map[time.Duration]int{-time.Hour: 1, time.Hour: 2} {
		base := &node.Base{Maps: clustermap.NewHolder(), Loop: eventlooptest.StartLoop(t)}
		base.Maps.Publish(&clustermap.Map{Epoch: 1, Nodes: map[uint32]*wire.Node{1: {Id: 1}, 2: {Id: 2}}})
		c := &Client{
			Base: base, hedges: prometheus.NewCounter(prometheus.CounterOpts{}),
			fetches: eventloop.NewBatcher(base.Loop, func([]fetchTask) {}), hasUnreadInput: func(rpc.Target, rpc.Lane) bool { return false },
		}
		c.fetchLatencies[rpc.LaneData].debt.Store(maxHedgeBurst * fetchesPerHedge)
		c.health.StartFetch(1, rpc.LaneData, time.Now().Add(-silence))
		fetch := &bodyFetch{
			client: c, lane: rpc.LaneData, sources: []uint32{1, 2}, startedCount: 1, deadline: time.Now().Add(time.Hour), timer: base.Loop.NewTimer(func() {}),
		}
		fetch.handleTimeout()
		require.Equal(t, expectedCount, fetch.startedCount, "silence=%s", silence)
	}
}
