package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/storage/segment"
)

// gatewayCrash has a cluster in which node 3 lacks the bodies of two puts, one from before recentFloor.
type gatewayCrash struct {
	*testCluster
	recentFloor                  uint64
	older, recent, kept, garbage segment.Body
}

func newGatewayCrash(t *testing.T) *gatewayCrash {
	c := &gatewayCrash{testCluster: newTestCluster(t, 3), older: newBody(1, 10), recent: newBody(2, 10), kept: newBody(3, 10), garbage: newBody(4, 10)}
	c.putKey("a", c.older, 1, 2)
	c.putKey("b", c.kept, 1, 2, 3)
	c.storeCopies(c.garbage, c.current.Epoch, 3)
	c.fence()
	c.recentFloor = c.current.EpochFloor
	c.putKey("z", c.recent, 1, 2)
	c.fence()
	return c
}

// runOrder returns the reports of node 3 after two rounds of passes, which suffice for a full one that replaces the recent.
func (c *gatewayCrash) runOrder() []*wire.ReconcileReport {
	node := c.nodes[3]
	order := &wire.ReconcileOrder{Prefix: c.current.PlacementGroups[0].Prefix, MinEpochFloor: c.current.EpochFloor, RecentFloor: c.recentFloor}
	node.exchangeHeartbeat(order)
	node.runDueBatches()
	c.now = c.now.Add(time.Minute)
	node.runDueBatches()
	return node.exchangeHeartbeat(order).Reports
}

func (c *gatewayCrash) requireRecentPass() {
	c.t.Helper()
	reports := c.runOrder()
	require.Len(c.t, reports, 1)
	require.True(c.t, reports[0].IsComplete)
	require.Equal(c.t, c.recentFloor, reports[0].RecentFloor)
	require.True(c.t, c.nodes[3].store.Has(c.recent.StorageID))
	require.Zero(c.t, c.groups[lowGroupID].fullListCount+c.groups[highGroupID].fullListCount)
}

func (c *gatewayCrash) requireFullPass() {
	c.t.Helper()
	reports := c.runOrder()
	require.Len(c.t, reports, 1)
	require.True(c.t, isDone(reports[0]))
	require.Zero(c.t, reports[0].RecentFloor)
	require.True(c.t, c.nodes[3].store.Has(c.older.StorageID))
}

func TestRecentPassPullsOnlyRecentBodiesAndDeletesNone(t *testing.T) {
	c := newGatewayCrash(t)
	c.requireRecentPass()
	require.False(t, c.nodes[3].store.Has(c.older.StorageID))
	require.True(t, c.nodes[3].store.Has(c.kept.StorageID))
	require.True(t, c.nodes[3].store.Has(c.garbage.StorageID))
}

func TestRecentPassAsksEachReplicaBeforeItListsEverything(t *testing.T) {
	for _, forgetfulNodeIDs := range [][]uint32{{101, 102}, {101, 103}, {102, 103}} {
		c := newGatewayCrash(t)
		c.groups[highGroupID].forgetfulNodeIDs = forgetfulNodeIDs
		c.requireRecentPass()

		c = newGatewayCrash(t)
		c.groups[highGroupID].forgetfulNodeIDs = []uint32{101, 102, 103}
		c.groups[highGroupID].unreachableNodeIDs = forgetfulNodeIDs[:1]
		c.requireFullPass()
		require.True(t, c.nodes[3].store.Has(c.recent.StorageID))
	}
}

func TestRecentPassWaitsForAnUnreachableGroupWithoutAFullList(t *testing.T) {
	c := newGatewayCrash(t)
	c.groups[highGroupID].isUnreachable = true
	require.False(t, c.runOrder()[0].IsComplete)
	c.groups[highGroupID].isUnreachable, c.now = false, c.now.Add(time.Minute)
	c.requireRecentPass()
}

func TestRecentBodyThatNoNodeHasCausesAFullPass(t *testing.T) {
	c := newGatewayCrash(t)
	c.deleteKey("z")
	c.nodes[1].reconcileOne()
	c.nodes[2].reconcileOne()
	c.requireFullPass()
}

func TestSharedScanDoesNotDeleteWhatARecentPassBrought(t *testing.T) {
	c, value := newTestCluster(t, 3), newBody(1, 100)
	c.fence()
	c.startSharing()
	c.putKey("a", value, 2, 3)
	floor := c.current.EpochFloor
	c.nodes[1].exchangeHeartbeat(&wire.ReconcileOrder{Prefix: c.current.PlacementGroups[0].Prefix, MinEpochFloor: floor, RecentFloor: floor})
	c.nodes[1].runDueBatches()
	require.NotEmpty(t, c.nodes[1].runSharedOrders(floor, true))
	require.True(t, c.nodes[1].store.Has(value.StorageID))
}
