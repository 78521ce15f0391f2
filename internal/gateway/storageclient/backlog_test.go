package storageclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/nodehealth"
)

func TestSourceIsAskedLastWhileItsLaneHasAnOverdueFetch(t *testing.T) {
	c, key := &Client{Base: &node.Base{}, health: nodehealth.NewTracker()}, connectionKey{1, rpc.LaneBulk}
	listSources := func(lane rpc.Lane) []uint32 {
		current := &clustermap.Map{Nodes: map[uint32]*wire.Node{1: {Id: 1}, 2: {Id: 2}}}
		return c.listSources(current, &wire.Head{Hash: make([]byte, body.HashSize), Witnesses: []uint32{1, 2}}, lane, time.Minute)
	}
	now := time.Now()
	starts := []time.Time{now.Add(-2 * time.Hour), now.Add(-time.Hour), now, now}
	for _, start := range starts {
		c.backlogs.recordRequest(key, start)
	}
	require.Equal(t, []uint32{2, 1}, listSources(key.lane))
	require.Equal(t, []uint32{1, 2}, listSources(rpc.LaneData))
	c.backlogs.recordResult(key, starts[0])
	require.Equal(t, []uint32{2, 1}, listSources(key.lane), "after a late answer")
	c.backlogs.recordResult(key, starts[1])
	c.backlogs.recordResult(key, starts[2])
	require.Equal(t, []uint32{1, 2}, listSources(key.lane), "after a timely answer")
}
