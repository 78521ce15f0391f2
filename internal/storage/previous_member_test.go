package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestPreviousMemberCollectsWithoutPullingOrReporting(t *testing.T) {
	c := newTestCluster(t, 4)
	live, garbage, absent := newBody(1, 100), newBody(2, 100), newBody(3, 100)
	c.putKey("live", live, 1, 2, 3)
	c.putKey("garbage", garbage, 1, 2, 3)
	c.putKey("absent", absent, 2, 3)
	c.deleteKey("garbage")
	c.setPlacement([]uint32{4, 2, 3}, []uint32{1})
	previous := c.nodes[1]
	order := &wire.ReconcileOrder{Prefix: c.current.PlacementGroups[0].Prefix, MinEpochFloor: c.current.Epoch + 1, IsCollection: true}
	runOrder := func() (batchCount int) {
		require.Empty(t, previous.exchangeHeartbeat(order).Reports)
		c.now = c.now.Add(time.Minute)
		return previous.runDueBatches()
	}
	require.Zero(t, runOrder(), "expected a wait for the fence")

	c.fence()
	c.groups[highGroupID].isUnreachable = true
	require.Equal(t, 1, runOrder())
	require.True(t, previous.store.Has(garbage.StorageID), "an incomplete list deleted a copy")

	c.groups[highGroupID].isUnreachable = false
	require.Equal(t, 1, runOrder())
	require.True(t, previous.store.Has(live.StorageID))
	require.Len(t, previous.store.bodies, 1)
	require.Zero(t, runOrder(), "a finished collection was repeated")
}
