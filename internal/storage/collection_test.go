package storage

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/storage/segment"
)

// Each trace is the shortest way to lose a committed copy on node 1 if the named safeguard is missing.
func TestCollectionKeepsCommittedCopy(t *testing.T) {
	traces := map[string]func(c *testCluster, node *testNode, value segment.Body){
		"pin": func(c *testCluster, node *testNode, value segment.Body) {
			c.fence()
			c.runAfterNextList(func() { c.putKey("a", value, 1, 2) })
			node.reconcileOne()
		},
		"pin at exactly the floor": func(c *testCluster, node *testNode, value segment.Body) {
			c.fence()
			c.storeCopies(value, c.current.EpochFloor, 1, 2)
			node.reconcileOne()
			require.True(c.t, c.commitHead("a", value, c.current.EpochFloor))
		},
		"pin is the maximum": func(c *testCluster, node *testNode, value segment.Body) {
			epoch := c.publishMap(nil)
			c.storeCopies(value, epoch, 1, 2)
			c.storeCopies(value, epoch-1, 1)
			c.groups[lowGroupID].epochFloor, c.groups[highGroupID].epochFloor = epoch, epoch
			c.publishFloor(epoch)
			node.reconcileOne()
			require.True(c.t, c.commitHead("a", value, epoch))
		},
		"pin of a renewal": func(c *testCluster, node *testNode, value segment.Body) {
			c.storeCopies(value, 1, 1)
			c.fence()
			require.Equal(c.t, wire.StoreStatus_STORE_STATUS_STORED, node.renewReceipt(value, c.current.Epoch))
			node.reconcileOne()
			require.True(c.t, c.commitHead("a", value, c.current.Epoch))
		},
		"pin after a restart": func(c *testCluster, node *testNode, value segment.Body) {
			c.fence()
			epoch := c.current.Epoch
			c.storeCopies(value, epoch, 1, 2)
			node.restart()
			node.reconcileOne()
			require.True(c.t, c.commitHead("a", value, epoch))
		},
		"floor is fixed at the start": func(c *testCluster, node *testNode, value segment.Body) {
			c.runAfterNextList(func() {
				c.putKey("a", value, 1, 2)
				c.fence()
			})
			require.EqualValues(c.t, 1, node.reconcileOne().EpochFloor)
		},
		"pin below the floor outlives a running pass": func(c *testCluster, node *testNode, value segment.Body) {
			c.fence()
			c.runAfterNextList(func() {
				c.putKey("a", value, 1, 2)
				c.fence()
				for index := range 10000 { // makes the table merge its old pins
					other := value.StorageID
					other[8], other[9] = byte(index), byte(index>>8)
					if other != value.StorageID {
						node.pins.Raise(other, c.current.Epoch, c.current.EpochFloor)
					}
				}
			})
			node.reconcileOne()
		},
		"snapshot has applied the floor": func(c *testCluster, node *testNode, value segment.Body) {
			c.putKey("a", value, 1, 2)
			c.fence()
			c.groups[lowGroupID].editResponse = func(response *wire.ListReferencesResponse) {
				response.EpochFloor, response.References = 1, [][]byte{nil}
			}
			require.False(c.t, node.reconcileOne().IsComplete)
		},
		"snapshots cover the key space": func(c *testCluster, node *testNode, value segment.Body) {
			c.putKey("a", value, 1, 2)
			c.fence()
			// The source has released the range of the key, and the target has not activated it.
			c.groups[lowGroupID].spans, c.groups[lowGroupID].heads = []*wire.Span{{End: []byte("a")}, {Start: []byte("b"), End: []byte("m")}}, nil
			require.False(c.t, node.reconcileOne().IsComplete)
		},
		"index group is unreachable": func(c *testCluster, node *testNode, value segment.Body) {
			c.putKey("z", value, 1, 2)
			c.fence()
			c.groups[highGroupID].isUnreachable = true
			require.False(c.t, node.reconcileOne().IsComplete)
		},
		"response is truncated": func(c *testCluster, node *testNode, value segment.Body) {
			c.putKey("a", value, 1, 2)
			c.fence()
			c.groups[lowGroupID].editResponse = func(response *wire.ListReferencesResponse) {
				if response.FingerprintKey != nil {
					response.Fingerprints[0] = response.Fingerprints[0][:5]
				} else {
					response.References[0] = response.References[0][:20]
				}
			}
			require.False(c.t, node.reconcileOne().IsComplete)
		},
		"reference is truncated beside valid fingerprints": func(c *testCluster, node *testNode, value segment.Body) {
			c.putKey("a", value, 1, 2)
			c.fence()
			c.groups[lowGroupID].fingerprintKey = &body.FingerprintKey{1}
			c.groups[lowGroupID].editResponse = func(response *wire.ListReferencesResponse) {
				require.Len(c.t, response.Fingerprints[0], body.FingerprintSize)
				response.Fingerprints[0], response.References[0] = nil, value.StorageID[:20]
			}
			require.False(c.t, node.reconcileOne().IsComplete)
		},
		"last reference moves to another index group": func(c *testCluster, node *testNode, value segment.Body) {
			c.putKey("a", value, 1, 2)
			c.fence()
			c.deleteKey("a")
			c.runAfterNextList(func() { c.putKey("z", value, 1, 2) })
			node.reconcileOne()
		},
		"put after collection uploads again": func(c *testCluster, node *testNode, value segment.Body) {
			c.putKey("a", value, 1, 2)
			c.deleteKey("a")
			c.fence()
			node.reconcileOne()
			require.Equal(c.t, wire.StoreStatus_STORE_STATUS_ABSENT, node.renewReceipt(value, c.current.Epoch))
			c.putKey("b", value, 1, 2)
			node.restart()
			c.fence()
			node.reconcileOne()
		},
		"delayed order is delivered twice": func(c *testCluster, node *testNode, value segment.Body) {
			c.storeCopies(value, 1, 1)
			c.fence()
			orders := c.buildOrders(c.current.EpochFloor)
			c.putKey("a", value, 1, 2)
			for range 2 {
				node.exchangeHeartbeat(orders...)
				require.Equal(c.t, 1, node.runDueBatches())
				node.exchangeHeartbeat()
			}
		},
		"previous member does not drop": func(c *testCluster, node *testNode, value segment.Body) {
			c.putKey("a", value, 1, 2)
			c.setPlacement([]uint32{4, 2, 3}, []uint32{1})
			c.fence()
			node.Reconciler.RunDrops(context.Background())
		},
		"drop spares a later pin": func(c *testCluster, node *testNode, value segment.Body) {
			c.setPlacement([]uint32{4, 2, 3}, nil)
			node.store.runAtNextStep("before list", func() {
				c.setPlacement([]uint32{1, 2, 3}, []uint32{4})
				c.putKey("a", value, 1, 2)
			})
			node.Reconciler.RunDrops(context.Background())
		},
		"pass waits for a drop": func(c *testCluster, node *testNode, value segment.Body) {
			c.putKey("a", value, 1, 2)
			c.setPlacement([]uint32{4, 2, 3}, nil)
			node.store.runAtNextStep("before list", func() {
				c.setPlacement([]uint32{1, 2, 3}, []uint32{4})
				c.fence()
				require.Empty(c.t, node.reconcileAll())
			})
			node.Reconciler.RunDrops(context.Background())
			require.True(c.t, isDone(node.reconcileOne()))
		},
		"pass waits for a pass": func(c *testCluster, node *testNode, value segment.Body) {
			c.fence()
			c.runAfterNextList(func() {
				c.putKey("a", value, 2, 3)
				c.fence()
				require.Empty(c.t, node.reconcileAll())
			})
			node.reconcileOne()
			require.True(c.t, isDone(node.reconcileOne()))
		},
		"children wait for the pass of their parent": func(c *testCluster, node *testNode, value segment.Body) {
			c.fence()
			c.runAfterNextList(func() {
				c.putKey("a", value, 2, 3)
				c.doublePlacementGroups()
				c.fence()
				require.Empty(c.t, node.reconcileAll())
			})
			node.reconcileOne()
			require.Len(c.t, node.reconcileAll(), 2)
		},
		"children inherit pins": func(c *testCluster, node *testNode, value segment.Body) {
			c.fence()
			epoch := c.current.Epoch
			c.storeCopies(value, epoch, 1, 2)
			c.doublePlacementGroups()
			require.Len(c.t, node.reconcileAll(), 2)
			require.True(c.t, c.commitHead("a", value, epoch))
		},
	}
	for name, runTrace := range traces {
		t.Run(name, func(t *testing.T) {
			c, value := newTestCluster(t, 4), newBody(1, 100)
			runTrace(c, c.nodes[1], value)
			require.True(t, c.nodes[1].store.Has(value.StorageID))
		})
	}
}

func TestCollectionDeletesOverwrittenDeletedAndAbandonedBodies(t *testing.T) {
	c := newTestCluster(t, 3)
	overwritten, deleted, abandoned, live := newBody(1, 10), newBody(2, 10), newBody(3, 10), newBody(4, 0)
	c.putKey("a", overwritten, 1)
	c.putKey("a", live, 1)
	c.putKey("z", deleted, 1)
	c.deleteKey("z")
	c.storeCopies(abandoned, 1, 1)
	c.now = c.now.Add(1000 * time.Hour)
	c.nodes[1].reconcileOne()
	require.Len(t, c.nodes[1].store.bodies, 4, "time alone releases no pin")

	c.fence()
	require.True(t, isDone(c.nodes[1].reconcileOne()))
	require.Len(t, c.nodes[1].store.bodies, 1)
	require.True(t, c.nodes[1].store.Has(live.StorageID))
	require.Equal(t, wire.StoreStatus_STORE_STATUS_STALE_EPOCH, c.nodes[1].renewReceipt(abandoned, 1))
}

func TestStaleCopiesOfAReturningNodeAreCollectedAndNotCopied(t *testing.T) {
	c, stale := newTestCluster(t, 3), newBody(1, 10)
	c.putKey("a", stale, 1, 2, 3)
	c.deleteKey("a")
	c.fence()
	c.nodes[2].reconcileOne()
	c.nodes[1].restart()
	c.fence()
	c.nodes[2].reconcileOne()
	c.nodes[1].reconcileOne()
	require.Empty(t, c.nodes[1].store.bodies)
	require.Empty(t, c.nodes[2].store.bodies)
}

func TestPausedCollectionDeletesNothing(t *testing.T) {
	c, garbage := newTestCluster(t, 4), newBody(1, 10)
	c.storeCopies(garbage, 1, 1, 2)
	c.setPlacement([]uint32{1, 4, 3}, nil)
	c.fence()
	c.runAfterNextList(func() { c.setSettings(&wire.Settings{IsCollectionPaused: true}) })
	require.True(t, isDone(c.nodes[1].reconcileOne()))
	c.nodes[2].Reconciler.RunDrops(context.Background())
	require.True(t, c.nodes[1].store.Has(garbage.StorageID))
	require.True(t, c.nodes[2].store.Has(garbage.StorageID))

	c.setSettings(&wire.Settings{})
	c.nodes[1].reconcileOne()
	c.nodes[2].Reconciler.RunDrops(context.Background())
	require.Empty(t, c.nodes[1].store.bodies)
	require.Empty(t, c.nodes[2].store.bodies)
}

func TestUncoveredRangeIsListedAgain(t *testing.T) {
	c, garbage := newTestCluster(t, 3), newBody(1, 10)
	c.storeCopies(garbage, 1, 1)
	c.fence()
	c.groups[lowGroupID].spans = nil
	c.runAfterNextList(func() { c.groups[highGroupID].spans = []*wire.Span{{}} })
	require.True(t, isDone(c.nodes[1].reconcileOne()))
	require.Empty(t, c.nodes[1].store.bodies)
}

func TestDropDeletesOnlyPlacementGroupsThatTheNodeLeft(t *testing.T) {
	c := newTestCluster(t, 4)
	node := c.nodes[1]
	for seed := range 50 {
		c.storeCopies(newBody(seed, 10), 1, 1)
	}
	node.Reconciler.RunDrops(context.Background())
	c.doublePlacementGroups()
	c.current.PlacementGroups[1].Members = []uint32{4, 2, 3}
	requireOnlyFirstChild := func() {
		t.Helper()
		node.Reconciler.RunDrops(context.Background())
		for seed := range 50 {
			id := newBody(seed, 10).StorageID
			require.Equal(t, id[0] < 0x80, node.store.Has(id), "hash %s", id)
		}
	}
	requireOnlyFirstChild()

	restoreAll := func() {
		for seed := range 50 {
			require.NoError(t, node.store.Put([]segment.Body{newBody(seed, 10)}))
		}
	}
	restoreAll() // deleted copies reappear after a restart
	node.restart()
	requireOnlyFirstChild()

	restoreAll() // writes that finish after the drop
	c.now = c.now.Add(2 * time.Minute)
	requireOnlyFirstChild()
}
