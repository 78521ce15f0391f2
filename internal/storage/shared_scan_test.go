package storage

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/storage/reconcile"
)

// sharingLister answers each request that allows it from a scan under fencedFloor, at which the groups had no heads.
type sharingLister struct {
	nodeLister
	fencedFloor uint64
	sharedCount int
}

func (l *sharingLister) ListReferences(ctx context.Context, nodeIDs []uint32, request *wire.ListReferencesRequest, timeout time.Duration,
) (reconcile.ReplicaResponse, error) {
	response, err := l.nodeLister.ListReferences(ctx, nodeIDs, request, timeout)
	require.NoError(l.t, err)
	response.FencedFloor = request.FencedFloor
	if request.MinSharedFloor != 0 && l.fencedFloor >= request.MinSharedFloor {
		l.sharedCount++
		response.FencedFloor = min(l.fencedFloor, request.FencedFloor)
		clear(response.References)
	}
	return response, nil
}

// startSharing replaces the service of node 1 by one that has no pins, and a sharingLister at the current floor.
func (c *testCluster) startSharing() *sharingLister {
	node := c.nodes[1]
	lister, config := &sharingLister{nodeLister: nodeLister{c, node}, fencedFloor: c.current.EpochFloor}, node.config
	config.Lister = lister
	node.Service = NewService(config)
	return lister
}

func (n *testNode) runSharedOrders(minEpochFloor uint64, isRepair bool) []*wire.ReconcileReport {
	orders := n.cluster.buildOrders(minEpochFloor)
	for _, order := range orders {
		order.IsShared, order.IsRepair = true, isRepair
	}
	n.exchangeHeartbeat(orders...)
	n.runDueBatches()
	return n.exchangeHeartbeat().Reports
}

func TestSharedScanDeletesAndReportsUnderItsOwnFence(t *testing.T) {
	c, garbage, value := newTestCluster(t, 3), newBody(1, 100), newBody(2, 100)
	c.storeCopies(garbage, c.current.Epoch, 1)
	c.fence()
	lister, sharedFloor := c.startSharing(), c.current.EpochFloor
	c.putKey("a", value, 1, 2)
	c.fence()
	report := c.nodes[1].runSharedOrders(sharedFloor, true)[0]
	require.Positive(t, lister.sharedCount)
	require.True(t, isDone(report))
	require.Equal(t, sharedFloor, report.EpochFloor)
	require.True(t, c.nodes[1].store.Has(value.StorageID))
	require.False(t, c.nodes[1].store.Has(garbage.StorageID))
}

func TestSharedScanDoesNotDeleteWhatANewerListBrought(t *testing.T) {
	for _, isDoubled := range []bool{false, true} {
		c, value := newTestCluster(t, 3), newBody(1, 100)
		c.fence()
		c.startSharing()
		c.putKey("a", value, 2, 3)
		c.nodes[1].reconcileOne()
		if isDoubled {
			c.doublePlacementGroups()
		}
		require.NotEmpty(t, c.nodes[1].runSharedOrders(c.current.EpochFloor, true))
		require.True(t, c.nodes[1].store.Has(value.StorageID))
	}
}

func TestRequestedPassSharesNoScanOfAnEarlierFence(t *testing.T) {
	c := newTestCluster(t, 3)
	c.fence()
	lister, minEpochFloor := c.startSharing(), c.current.EpochFloor
	c.fence()
	require.Equal(t, c.current.EpochFloor, c.nodes[1].runSharedOrders(minEpochFloor, false)[0].EpochFloor)
	require.Zero(t, lister.sharedCount)
}

func TestComparisonForANewMemberIsAPendingRepair(t *testing.T) {
	c := newTestCluster(t, 4)
	node, orders := c.nodes[1], c.buildOrders(c.current.EpochFloor)
	for _, order := range orders {
		order.IsShared, order.IsRepair = true, false
	}
	node.exchangeHeartbeat(orders...)
	require.False(t, node.Reconciler.HasPendingRepair())
	c.setPlacement([]uint32{1, 2, 4}, []uint32{3})
	require.True(t, node.Reconciler.HasPendingRepair())
	node.exchangeHeartbeat()
	require.False(t, node.Reconciler.HasPendingRepair())
}
