package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestRestoreIsChargedTheRealSizeOfItsBodies(t *testing.T) {
	const bodyCount, bodyBytes = 8, 1 << 20
	c := newTestCluster(t, 3)
	node := c.nodes[1]
	for seed := range bodyCount {
		value := newBody(seed, bodyBytes)
		c.putKey(value.StorageID.String(), value, 2, 3)
		node.Reconciler.QueueRestore(value.StorageID, assumedBodySize)
	}
	last := newBody(bodyCount, 1)
	c.putKey("last", last, 2, 3)
	c.nodes[2].isLagging, c.nodes[3].isLagging = true, true // They keep the default rate.
	c.setSettings(&wire.Settings{RepairBytesPerSecond: bodyBytes})
	startTime := c.now
	require.True(t, node.Reconciler.RunRestores(t.Context()))
	node.Reconciler.QueueRestore(last.StorageID, assumedBodySize)
	require.True(t, node.Reconciler.RunRestores(t.Context()))
	require.Len(t, node.store.bodies, bodyCount+1)
	require.InDelta(t, bodyCount, c.now.Sub(startTime).Seconds(), 1)
}
