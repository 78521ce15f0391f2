package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// runWithEachReplicaDamaged makes the damaged replica the source of the first list, of the second, and of neither.
func runWithEachReplicaDamaged(t *testing.T, test func(*testCluster)) {
	for _, replicaID := range replicaIDs {
		c := newTestCluster(t, 3)
		c.groups[lowGroupID].damagedNodeID = uint32(replicaID)
		test(c)
	}
}

func TestDamagedReplicaDeletesNoReferencedBody(t *testing.T) {
	runWithEachReplicaDamaged(t, func(c *testCluster) {
		live, garbage := newBody(1, 100), newBody(2, 100)
		c.putKey("a", live, 1, 2)
		c.storeCopies(garbage, c.current.Epoch, 1)
		c.fence()
		require.True(t, c.nodes[1].reconcileOne().IsComplete)
		require.True(t, c.nodes[1].store.Has(live.StorageID))
		require.False(t, c.nodes[1].store.Has(garbage.StorageID))
	})
}

func TestDamagedReplicaHidesNoBodyFromRepair(t *testing.T) {
	runWithEachReplicaDamaged(t, func(c *testCluster) {
		live := newBody(1, 100)
		c.putKey("a", live, 1, 2)
		c.fence()
		require.True(t, c.nodes[3].reconcileOne().IsComplete)
		require.True(t, c.nodes[3].store.Has(live.StorageID))
	})
}

func TestDamagedReplicaHidesNoMissingBodyFromReport(t *testing.T) {
	runWithEachReplicaDamaged(t, func(c *testCluster) {
		c.putKey("a", newBody(1, 100), 1, 2)
		c.fence()
		c.nodes[1].isPaused, c.nodes[2].isPaused = true, true
		require.EqualValues(t, 1, c.nodes[3].reconcileOne().MissingCount)
	})
}

func TestSingleReplicaPermitsRepairButNoDeletion(t *testing.T) {
	c := newTestCluster(t, 3)
	live, garbage := newBody(1, 100), newBody(2, 100)
	c.putKey("a", live, 1, 2)
	c.storeCopies(garbage, c.current.Epoch, 3)
	c.fence()
	c.groups[lowGroupID].unreachableNodeIDs = []uint32{101, 102}
	require.False(t, c.nodes[3].reconcileOne().IsComplete)
	require.True(t, c.nodes[3].store.Has(live.StorageID))
	require.True(t, c.nodes[3].store.Has(garbage.StorageID))
}

// The replica that each list asks first changes from pass to pass.
func TestTwoReplicasSufficeForEveryPass(t *testing.T) {
	c := newTestCluster(t, 3)
	c.groups[lowGroupID].unreachableNodeIDs = []uint32{101}
	for seed := range 20 {
		garbage := newBody(seed, 100)
		c.storeCopies(garbage, c.current.Epoch, 1)
		c.fence()
		require.True(t, c.nodes[1].reconcileOne().IsComplete)
		require.False(t, c.nodes[1].store.Has(garbage.StorageID))
	}
}

func TestRangeThatOneNodeListsThroughTwoGroupsPermitsNoDeletion(t *testing.T) {
	c, live := newTestCluster(t, 3), newBody(1, 100)
	c.putKey("a", live, 1, 2)
	c.fence()
	low, high := c.groups[lowGroupID], c.groups[highGroupID]
	low.damagedNodeID, high.damagedNodeID = 101, 101
	low.unreachableNodeIDs, high.unreachableNodeIDs = []uint32{102, 103}, []uint32{101, 103}
	c.runAfterLists(1, func() {
		low.spans, high.spans, low.heads, high.heads = nil, []*wire.Span{{}}, nil, low.heads
		low.unreachableNodeIDs, high.unreachableNodeIDs = high.unreachableNodeIDs, low.unreachableNodeIDs
	})
	require.False(t, c.nodes[1].reconcileOne().IsComplete)
	require.True(t, c.nodes[1].store.Has(live.StorageID))
}

func TestSecondListOfAMovedRangeIsRepeatedOnAnotherNode(t *testing.T) {
	c, live := newTestCluster(t, 3), newBody(1, 100)
	c.putKey("a", live, 1, 2)
	c.fence()
	low, high := c.groups[lowGroupID], c.groups[highGroupID]
	low.unreachableNodeIDs, high.unreachableNodeIDs = []uint32{102, 103}, []uint32{101, 103}
	c.runAfterLists(1, func() {
		low.spans, high.spans, low.heads, high.heads = nil, []*wire.Span{{}}, nil, low.heads
		low.unreachableNodeIDs, high.unreachableNodeIDs = []uint32{102}, []uint32{103}
		c.runAfterLists(1, func() { high.unreachableNodeIDs = nil })
	})
	require.True(t, c.nodes[1].reconcileOne().IsComplete)
	require.True(t, c.nodes[1].store.Has(live.StorageID))
}

func TestCollectionProceedsWhileSnapshotsDiffer(t *testing.T) {
	c := newTestCluster(t, 3)
	garbage := newBody(2, 100)
	c.storeCopies(garbage, c.current.Epoch, 1)
	c.fence()
	seed := 2
	c.afterSnapshot = func(uint32) {
		seed++
		c.putKey("a", newBody(seed, 100), 2, 3)
	}
	report := c.nodes[1].reconcileOne()
	require.True(t, report.IsComplete)
	require.Zero(t, report.MissingCount)
	require.False(t, c.nodes[1].store.Has(garbage.StorageID))
}

func TestMapOfDamagedRootReplicaDropsNoPlacementGroup(t *testing.T) {
	for _, replicaID := range replicaIDs {
		c, live := newTestCluster(t, 4), newBody(1, 100)
		c.putKey("a", live, 1, 2)
		node := c.nodes[1]
		node.isLagging, node.damagedRootNodeID = true, uint32(replicaID)
		c.fence()
		damaged := *c.current
		damaged.PlacementGroups = []*wire.PlacementGroup{{Prefix: c.current.PlacementGroups[0].Prefix, Members: []uint32{2, 3, 4}}}
		node.maps.Publish(&damaged)
		node.Reconciler.RunDrops(t.Context())
		require.True(t, node.store.Has(live.StorageID))
		require.True(t, node.Reconciler.IsPlacementDisputed())

		node.isLagging = false
		c.fence()
		node.Reconciler.RunDrops(t.Context())
		require.False(t, node.Reconciler.IsPlacementDisputed())
	}
}
