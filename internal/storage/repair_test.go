package storage

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/budget"
	"github.com/corvane/certkv/internal/storage/reconcile"
	"github.com/corvane/certkv/internal/storage/segment"
)

// putBodies spreads keys over both index groups.
func (c *testCluster) putBodies(count, size int, nodeIDs ...uint32) {
	for seed := range count {
		c.putKey(fmt.Sprintf("%c%d", "az"[seed%2], seed), newBody(seed, size), nodeIDs...)
	}
}

func TestRepairPullsBeforeTheFenceAndIsDoneAfterIt(t *testing.T) {
	c := newTestCluster(t, 4)
	c.putBodies(20, 100, 1, 2)
	c.setPlacement([]uint32{4, 2, 3}, []uint32{1})
	node, orders := c.nodes[4], c.buildOrders(c.current.Epoch)
	node.exchangeHeartbeat(orders...)
	require.Zero(t, node.runDueBatches(), "a group with two copies waits briefly for the fence")
	c.now = c.now.Add(3 * time.Second)
	require.Equal(t, 1, node.runDueBatches())
	require.Len(t, node.store.bodies, 20)
	require.EqualValues(t, 1, node.exchangeHeartbeat(orders...).Reports[0].EpochFloor)
	c.now = c.now.Add(time.Hour)
	require.Zero(t, node.runDueBatches(), "the order waits for the floor")

	late := newBody(100, 100)
	require.NoError(t, c.nodes[1].store.Put([]segment.Body{late}))
	require.True(t, c.commitHead("late", late, 1))
	c.fence()
	require.Equal(t, 1, node.runDueBatches())
	require.True(t, node.store.Has(late.StorageID), "only a previous member had it")
	report := node.exchangeHeartbeat().Reports[0]
	require.True(t, isDone(report))
	require.Equal(t, c.current.EpochFloor, report.EpochFloor)
}

func TestRepairListsOnceIfTheFenceIsPunctual(t *testing.T) {
	c := newTestCluster(t, 4)
	c.putBodies(20, 100, 1, 2)
	c.setPlacement([]uint32{4, 2, 3}, []uint32{1})
	node := c.nodes[4]
	node.exchangeHeartbeat(c.buildOrders(c.current.Epoch)...)
	c.now = c.now.Add(2 * time.Second)
	node.runDueBatches()
	c.fence()
	node.runDueBatches()
	require.True(t, isDone(node.exchangeHeartbeat().Reports[0]))
	require.Len(t, node.store.bodies, 20)
	require.Equal(t, listsPerPass, c.groups[lowGroupID].callCount)
}

func TestRepairOfALastCopyDoesNotWaitForTheFence(t *testing.T) {
	for name, loseTwoCopies := range map[string]func(*testCluster){
		"two members were replaced": func(c *testCluster) { c.setPlacement([]uint32{4, 2, 5}, []uint32{1, 3}) },
		"another member is not up": func(c *testCluster) {
			c.setPlacement([]uint32{4, 2, 3}, []uint32{1})
			c.publishMap(func(next *clustermap.Map) {
				next.Nodes[3] = next.Nodes[3].CloneVT()
				next.Nodes[3].State = wire.NodeState_NODE_STATE_SUSPECT
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 5)
			c.putBodies(20, 100, 2)
			loseTwoCopies(c)
			c.nodes[4].exchangeHeartbeat(c.buildOrders(c.current.Epoch)...)
			require.Equal(t, 1, c.nodes[4].runDueBatches())
			require.Len(t, c.nodes[4].store.bodies, 20)
		})
	}
}

func TestRepairIsUrgentOnlyForALastCopy(t *testing.T) {
	c := newTestCluster(t, 5)
	c.setPlacement([]uint32{4, 2, 3}, []uint32{1})
	for _, step := range []struct {
		lostNodeID uint32
		expected   budget.Priority
	}{{1, budget.Normal}, {5, budget.Normal}, {3, budget.Urgent}} {
		c.publishMap(func(next *clustermap.Map) {
			next.Nodes[step.lostNodeID] = &wire.Node{Id: step.lostNodeID, State: wire.NodeState_NODE_STATE_DEAD}
		})
		require.Equal(t, step.expected, reconcile.GetRepairPriority(c.current, newBody(1, 1).StorageID), "after the loss of node %d", step.lostNodeID)
	}
}

func TestPassWaitsForBusyGroupWithoutListingTheOthersAgain(t *testing.T) {
	c := newTestCluster(t, 3)
	c.putBodies(20, 100, 2, 3)
	c.groups[highGroupID].busyCount = 30
	reports := c.nodes[1].reconcileAll()
	require.Len(t, reports, 1)
	require.True(t, isDone(reports[0]))
	require.Len(t, c.nodes[1].store.bodies, 20)
	require.Equal(t, []int{listsPerPass, listsPerPass + 30}, []int{c.groups[lowGroupID].callCount, c.groups[highGroupID].callCount})
}

func TestRepairUsesBatchesAndEverySource(t *testing.T) {
	c := newTestCluster(t, 3)
	for range 4 {
		c.doublePlacementGroups()
	}
	c.groups[highGroupID].maxPrefixes = 3
	c.putBodies(2000, 200, 2, 3)
	reports := c.nodes[1].reconcileAll()
	require.Len(t, reports, 16)
	for index, report := range reports {
		require.True(t, isDone(report))
		require.Equal(t, c.current.PlacementGroups[index].Prefix, report.Prefix, "passes follow the given order")
	}
	require.Equal(t, c.nodes[2].store.bodies, c.nodes[1].store.bodies)
	require.Equal(t, []int{8, 8}, []int{c.nodes[2].fetchCount, c.nodes[3].fetchCount})
	require.Equal(t, 2*listsPerPass, c.groups[lowGroupID].callCount)
	require.Zero(t, c.nodes[1].Reconciler.Counters.BacklogBodies.Load())
	require.EqualValues(t, 2000*200, c.nodes[1].Reconciler.Counters.RepairedBytes.Load())
}

func TestUnreachableIndexGroupStopsDeletionButNotCopying(t *testing.T) {
	c, garbage := newTestCluster(t, 3), newBody(100, 10)
	for range 4 {
		c.doublePlacementGroups()
	}
	node := c.nodes[1]
	c.putBodies(100, 10, 2, 3)
	c.storeCopies(garbage, c.current.Epoch, 1)
	c.fence()
	c.groups[highGroupID].isUnreachable = true
	orders := c.buildOrders(1)
	node.exchangeHeartbeat(orders...)
	node.runDueBatches()
	require.Len(t, node.store.bodies, 50+1)
	require.Equal(t, 1, c.groups[highGroupID].callCount, "later batches skip the group")
	for _, report := range node.exchangeHeartbeat(orders...).Reports {
		require.False(t, report.IsComplete)
	}

	c.groups[highGroupID].isUnreachable = false
	c.now = c.now.Add(time.Minute)
	node.runDueBatches()
	require.Equal(t, c.nodes[2].store.bodies, node.store.bodies)
}

func TestAuditListsNoOtherGroupUntilTheFailedOneAnswers(t *testing.T) {
	c, garbage := newTestCluster(t, 3), newBody(100, 10)
	node := c.nodes[1]
	c.putBodies(100, 10, 2, 3)
	c.storeCopies(garbage, c.current.Epoch, 1)
	c.fence()
	c.groups[highGroupID].isUnreachable = true
	audit := &wire.ReconcileOrder{Prefix: c.current.PlacementGroups[0].Prefix, MinEpochFloor: c.current.EpochFloor}
	for end := c.now.Add(time.Hour); c.now.Before(end); c.now = c.now.Add(time.Second) {
		node.exchangeHeartbeat(audit)
		node.runDueBatches()
	}
	require.Equal(t, 1, c.groups[lowGroupID].callCount)
	require.Len(t, node.store.bodies, 50+1)

	c.groups[highGroupID].isUnreachable = false
	c.now = c.now.Add(time.Minute)
	node.runDueBatches()
	require.Equal(t, c.nodes[2].store.bodies, node.store.bodies)
}

func TestLongOutageOfAnIndexGroupDoesNotDelayANewOrder(t *testing.T) {
	c := newTestCluster(t, 3)
	node := c.nodes[1]
	c.groups[highGroupID].isUnreachable = true
	measurePass := func(minEpochFloor uint64) time.Duration {
		c.now = c.now.Add(time.Minute)
		startTime := c.now
		node.exchangeHeartbeat(c.buildOrders(minEpochFloor)...)
		require.Equal(t, 1, node.runDueBatches())
		return c.now.Sub(startTime)
	}
	firstTimeout := measurePass(1)
	require.Greater(t, measurePass(1), firstTimeout, "a slow group gets more time")
	require.Equal(t, firstTimeout, measurePass(2))
}

func TestPausedSourceCostsOneTimeout(t *testing.T) {
	c := newTestCluster(t, 3)
	c.putBodies(20, 600<<10, 2, 3)
	c.nodes[2].isPaused = true
	require.True(t, isDone(c.nodes[1].reconcileOne()))
	require.Equal(t, 1, c.nodes[2].fetchCount)
}

func TestRepairRejectsCorruptBodiesAndTriesAnotherSource(t *testing.T) {
	c := newTestCluster(t, 3)
	c.putBodies(10, 100, 2, 3)
	c.nodes[2].onFetch = func(attachment []byte) { attachment[150] ^= 1 }
	require.True(t, isDone(c.nodes[1].reconcileOne()))
	require.Equal(t, c.nodes[3].store.bodies, c.nodes[1].store.bodies)
	require.EqualValues(t, 1, c.nodes[1].Reconciler.Counters.RejectedCorruptions.Load())
}

func TestMissingBodyIsReportedUntilASourceReturns(t *testing.T) {
	c, value := newTestCluster(t, 3), newBody(1, 10)
	c.putKey("a", value, 2)
	c.nodes[2].isPaused = true
	node, orders := c.nodes[1], c.buildOrders(1)
	node.exchangeHeartbeat(orders...)
	node.runDueBatches()
	report := node.exchangeHeartbeat(orders...).Reports[0]
	require.EqualValues(t, 1, report.MissingCount)
	expectedID := value.StorageID
	if key := c.groups[lowGroupID].fingerprintKey; key != nil {
		expectedID = key.ComputeFingerprint(expectedID).GetOpaqueID()
	}
	require.Equal(t, expectedID[:], report.MissingStorageIds)
	require.Equal(t, []uint32{3}, report.AnsweredNodeIds, "node 2 did not answer, and so may hold the body")
	require.Zero(t, node.runDueBatches(), "the retry is delayed")

	c.nodes[2].isPaused = false
	c.now = c.now.Add(time.Second)
	node.runDueBatches()
	require.True(t, isDone(node.exchangeHeartbeat().Reports[0]))
	require.True(t, node.store.Has(value.StorageID))
}

func TestBodyCollectedDuringThePassIsNotMissing(t *testing.T) {
	for name, isFreshListComplete := range map[string]bool{"complete fresh list": true, "incomplete fresh list": false} {
		t.Run(name, func(t *testing.T) {
			c, value := newTestCluster(t, 3), newBody(1, 10)
			c.putKey("a", value, 2)
			c.runAfterLists(1, func() {
				c.deleteKey("a")
				clear(c.nodes[2].store.bodies)
				c.groups[lowGroupID].isUnreachable = !isFreshListComplete
			})
			report := c.nodes[1].reconcileOne()
			require.Zero(t, report.MissingCount)
			require.Equal(t, isFreshListComplete, report.IsComplete)
		})
	}
}

func TestFullDiskCollectsGarbageAndIsNotDone(t *testing.T) {
	c := newTestCluster(t, 3)
	c.storeCopies(newBody(100, 10), 1, 1)
	c.putBodies(5, 10, 2, 3)
	c.fence()
	c.nodes[1].store.putErr = segment.ErrFull
	report := c.nodes[1].reconcileOne()
	require.False(t, report.IsComplete)
	require.Zero(t, report.MissingCount)
	require.Empty(t, c.nodes[1].store.bodies)
}

func TestRepairRateIsLimitedAtBothEnds(t *testing.T) {
	for name, unlimitedIDs := range map[string][]uint32{"destination": {2, 3}, "source": {1}} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3)
			c.putBodies(11, 1<<20, 2)
			for _, id := range unlimitedIDs {
				c.nodes[id].isLagging = true
			}
			c.setSettings(&wire.Settings{RepairBytesPerSecond: 1 << 19})
			startTime := c.now
			require.True(t, isDone(c.nodes[1].reconcileOne()))
			require.InDelta(t, 20, c.now.Sub(startTime).Seconds(), 1)
			require.Zero(t, c.nodes[1].Reconciler.Counters.FailedFetches.Load())
		})
	}
}

func TestRepairRateLimitsTheReadsOfSmallBodies(t *testing.T) {
	const readsPerSecond = 1000
	c := newTestCluster(t, 3)
	c.putBodies(5*readsPerSecond, 16, 2)
	c.setSettings(&wire.Settings{RepairBytesPerSecond: readsPerSecond * 16 << 10})
	startTime := c.now
	require.True(t, isDone(c.nodes[1].reconcileOne()))
	require.InDelta(t, 5, c.now.Sub(startTime).Seconds(), 1.5)
}

// adjacentBodies reads every batch with one disk operation, during which it calls onRead.
type adjacentBodies struct {
	AsyncStore
	store  *memoryStore
	onRead func()
}

func (a *adjacentBodies) ReadBatch(ids []body.StorageID, _ func() bool, visit func(body.StorageID, []byte)) (readCount int) {
	a.onRead()
	for _, id := range ids {
		data, _ := a.store.Read(id)
		visit(id, data)
	}
	return 1
}

func TestFetchOfAdjacentBodiesDoesNotDeferOthersForItsReads(t *testing.T) {
	const bodyCount = 500
	c, request := newTestCluster(t, 3), &wire.FetchBodiesRequest{IsRepair: true}
	c.putBodies(bodyCount, 16, 2)
	c.setSettings(&wire.Settings{RepairBytesPerSecond: 4 << 20})
	source := c.nodes[2]
	for id := range source.store.bodies {
		request.StorageIds = append(request.StorageIds, id[:]...)
	}
	disk := &adjacentBodies{store: source.store, onRead: func() {}}
	source.config.AsyncStore = disk
	countFetchedBodies := func() int {
		_, attachments, err := source.FetchBodies(t.Context(), request)
		require.NoError(t, err)
		defer attachments.Release()
		return len(attachments.Bodies)
	}
	require.Equal(t, bodyCount, countFetchedBodies())
	disk.onRead = func() {
		disk.onRead = func() {}
		require.Equal(t, bodyCount, countFetchedBodies())
	}
	require.Equal(t, bodyCount, countFetchedBodies())
}

func TestOrderWaitsForMembership(t *testing.T) {
	c := newTestCluster(t, 4)
	c.nodes[4].exchangeHeartbeat(c.buildOrders(1)...)
	require.Zero(t, c.nodes[4].runDueBatches())
	c.setPlacement([]uint32{4, 2, 3}, []uint32{1})
	require.Equal(t, 1, c.nodes[4].runDueBatches())
}

func TestReportIsSentUntilDeliveredAndRepeatedIfTheOrderStays(t *testing.T) {
	c := newTestCluster(t, 3)
	node, orders := c.nodes[1], c.buildOrders(1)
	node.exchangeHeartbeat(orders...)
	inflight := &wire.HeartbeatRequest{}
	node.Reconciler.FillHeartbeat(inflight)
	node.runDueBatches()
	node.Reconciler.ApplyHeartbeat(inflight, &wire.HeartbeatResponse{Orders: orders})
	node.Reconciler.FillHeartbeat(&wire.HeartbeatRequest{}) // lost
	c.now = c.now.Add(time.Minute)
	require.Zero(t, node.runDueBatches())

	require.Len(t, node.exchangeHeartbeat(orders...).Reports, 1)
	require.Empty(t, node.exchangeHeartbeat(orders...).Reports)
	require.Zero(t, node.runDueBatches())
	c.now = c.now.Add(time.Minute)
	require.Equal(t, 1, node.runDueBatches())
}

func TestRestorePullsOneBodyOrReportsDamage(t *testing.T) {
	c, available, lost := newTestCluster(t, 3), newBody(1, 10), newBody(2, 10)
	c.putKey("a", available, 3)
	node := c.nodes[1]
	node.Reconciler.QueueRestore(available.StorageID, assumedBodySize)
	require.True(t, node.Reconciler.RunRestores(context.Background()))
	require.True(t, node.store.Has(available.StorageID))
	require.Empty(t, node.exchangeHeartbeat().DamagedPrefixes)
	require.Zero(t, c.groups[lowGroupID].callCount)

	restoreLost := func() {
		node.Reconciler.QueueRestore(lost.StorageID, assumedBodySize)
		node.Reconciler.RunRestores(context.Background())
	}
	restoreLost()
	inflight := &wire.HeartbeatRequest{}
	node.Reconciler.FillHeartbeat(inflight)
	require.Equal(t, []uint32{c.current.PlacementGroups[0].Prefix}, inflight.DamagedPrefixes)
	restoreLost()
	node.Reconciler.ApplyHeartbeat(inflight, &wire.HeartbeatResponse{})
	require.Len(t, node.exchangeHeartbeat().DamagedPrefixes, 1, "damage found during a heartbeat goes with the next one")
	require.Empty(t, node.exchangeHeartbeat().DamagedPrefixes)
}
