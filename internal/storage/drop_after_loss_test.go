package storage

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// recordIndexLoss publishes the map of a loss that leaves the root group's history intact.
func (c *testCluster) recordIndexLoss() {
	c.publishMap(func(next *clustermap.Map) {
		next.Epoch += 1 << wire.RecoveryGenerationEpochShift
		next.Settings = &wire.Settings{IsCollectionPaused: true}
	})
}

func TestReleasedNodeKeepsTheLastCopyAfterAnIndexGroupLosesEntries(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprintf("isRestarted=%t", isRestarted), func(t *testing.T) {
			c := newTestCluster(t, 4)
			released, members := c.nodes[1], []uint32{2, 3, 4}
			for lossIndex := range 2 {
				value := newBody(lossIndex, 100)
				c.setPlacement([]uint32{1, 2, 3}, nil)
				c.putKey("key", value, 1, 2, 3)
				released.Reconciler.RunDrops(t.Context())

				// The members collect the body and report. That releases node 1, whose drop has yet to run.
				c.deleteKey("key")
				c.setPlacement(members, []uint32{1})
				c.fence()
				for _, nodeID := range members {
					require.True(t, isDone(c.nodes[nodeID].reconcileOne()))
					require.False(t, c.nodes[nodeID].store.Has(value.StorageID))
				}
				c.setPlacement(members, nil)

				// The index group loses the delete, and the operator resumes collection.
				c.recordIndexLoss()
				require.True(t, c.commitHead("key", value, c.current.Epoch))
				c.setSettings(&wire.Settings{})
				if isRestarted {
					released.restart()
				}
				released.Reconciler.RunDrops(t.Context())
				require.True(t, released.store.Has(value.StorageID), "node 1 deleted the last copy: lossIndex=%d", lossIndex)
				require.Equal(t, []uint32{c.current.PlacementGroups[0].Prefix}, released.exchangeHeartbeat().UnassignedPrefixes)

				// The root group makes node 1 a previous member until the members have reported again.
				c.setPlacement(members, []uint32{1})
				c.fence()
				released.Reconciler.RunDrops(t.Context())
				for _, nodeID := range members {
					c.nodes[nodeID].Reconciler.RunDrops(t.Context()) // takes the member's own inventory
					require.True(t, isDone(c.nodes[nodeID].reconcileOne()))
					require.True(t, c.nodes[nodeID].store.Has(value.StorageID))
				}
				c.setPlacement(members, nil)
				released.Reconciler.RunDrops(t.Context())
				require.False(t, released.store.Has(value.StorageID))
			}
		})
	}
}
