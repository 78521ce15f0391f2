package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/bodycache"
)

func TestGetThatAddsNoFetchNeedsNoLease(t *testing.T) {
	const size = 100 << 10
	c, head := startFakeCluster(t, func(*fakeCluster) {}), newHead(1, string(make([]byte, size)))
	operation := c.beginOperation(t)
	getLeaseSize := func() int64 {
		lease, err := operation.admitFetch(head, 0, size)
		require.NoError(t, err)
		defer lease.Release()
		return lease.GetSize()
	}
	require.EqualValues(t, size, getLeaseSize())

	loaded, _ := c.gateway.loads.join(bodycache.NewKey(operation.getCacheKey(body.Hash(head.Hash)), size))
	require.Zero(t, getLeaseSize(), "while the value is being fetched")
	c.gateway.loads.leave(loaded)
	c.gateway.loads.leave(loaded)
	require.EqualValues(t, size, getLeaseSize())

	delta := &wire.MapDelta{BaseEpoch: 1, Epoch: 2}
	for _, nodeID := range storageIDs {
		delta.Nodes = append(delta.Nodes, &wire.Node{Id: nodeID, State: wire.NodeState_NODE_STATE_SUSPECT})
	}
	require.NoError(t, c.gateway.Maps.Apply(delta))
	require.Zero(t, getLeaseSize(), "while every holder is down")
}
