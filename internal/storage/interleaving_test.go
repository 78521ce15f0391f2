package storage

import (
	"context"
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// An actor calls yield between its steps.
type actor func(yield func())

// exploreInterleavings runs every order of the steps of the actors that setUp returns, each from a new
// state, and calls check after each. It returns the number of orders.
func exploreInterleavings(setUp func() (actors []actor, check func(schedule []int))) (runCount int) {
	for pending := [][]int{nil}; len(pending) > 0; runCount++ {
		schedule := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		actors, check := setUp()
		var steps []func() (struct{}, bool)
		var running []int
		for index, run := range actors {
			step, _ := iter.Pull(func(yield func(struct{}) bool) { run(func() { yield(struct{}{}) }) })
			steps, running = append(steps, step), append(running, index)
		}
		for depth := 0; len(running) > 0; depth++ {
			if depth == len(schedule) {
				for _, alternative := range running[1:] {
					pending = append(pending, append(slices.Clone(schedule), alternative))
				}
				schedule = append(schedule, running[0])
			}
			if _, hasMore := steps[schedule[depth]](); !hasMore {
				running = slices.DeleteFunc(running, func(index int) bool { return index == schedule[depth] })
			}
		}
		check(schedule)
	}
	return runCount
}

type raceOutcomes struct {
	runCount, commitCount, refusalCount, collectionCount int
	lossSchedule                                         []int
}

// exploreDeduplicationRace deletes the only key of a body and puts the body under a key of the other
// index group, while a fence and a pass run. A day passes at every step. If isFenceEnforced is false,
// the index group commits a put whatever its epoch.
func exploreDeduplicationRace(t *testing.T, isRenewal, isFenceEnforced bool) (outcomes raceOutcomes) {
	value := newBody(1, 16)
	outcomes.runCount = exploreInterleavings(func() ([]actor, func([]int)) {
		c := newTestCluster(t, 1)
		node := c.nodes[1]
		c.putKey("a", value, 1)
		c.fence()
		var yieldPut, yieldPass func()
		node.store.onStep = func(step string) {
			if c.now = c.now.Add(24 * time.Hour); step == "before put" || step == "after put" {
				yieldPut()
			}
		}
		c.afterSnapshot = func(uint32) { yieldPass() }
		isCommitted := false
		put := func(yield func()) {
			yieldPut = yield
			c.deleteKey("a")
			epoch, sendItem := c.current.Epoch, node.storeBody
			if isRenewal {
				sendItem = node.renewReceipt
			}
			yield()
			if sendItem(value, epoch) == wire.StoreStatus_STORE_STATUS_STORED {
				if !isFenceEnforced {
					epoch = c.current.Epoch
				}
				isCommitted = c.commitHead("z", value, epoch)
			}
		}
		fence := func(yield func()) {
			epoch := c.publishMap(nil)
			c.groups[lowGroupID].epochFloor = epoch // the put does not go to this group
			yield()
			c.groups[highGroupID].epochFloor = epoch
			yield()
			c.publishFloor(epoch)
		}
		pass := func(yield func()) {
			yieldPass = yield
			node.exchangeHeartbeat(c.buildOrders(1)...)
			batch := node.Reconciler.ClaimBatch()
			yield()
			batch.Run(context.Background())
		}
		return []actor{put, fence, pass}, func(schedule []int) {
			switch {
			case isCommitted && !node.store.Has(value.StorageID):
				outcomes.lossSchedule = schedule
			case isCommitted:
				outcomes.commitCount++
			default:
				outcomes.refusalCount++
			}
			outcomes.collectionCount += int(node.Reconciler.Counters.DeletedBodies.Load())
		}
	})
	t.Logf("%+v", outcomes)
	return outcomes
}

func TestDeduplicationRaceLosesNothingInAnyInterleaving(t *testing.T) {
	for name, isRenewal := range map[string]bool{"upload": false, "renewal": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			outcomes := exploreDeduplicationRace(t, isRenewal, true)
			require.Empty(t, outcomes.lossSchedule, "actor indexes: 0 is the put, 1 the fence, 2 the pass")
			require.Positive(t, outcomes.commitCount)
			require.Positive(t, outcomes.refusalCount)
			require.Positive(t, outcomes.collectionCount)
		})
	}
}

func TestDeduplicationRaceLosesABodyWithoutTheFence(t *testing.T) {
	t.Parallel()
	require.NotEmpty(t, exploreDeduplicationRace(t, false, false).lossSchedule)
}

func TestStoreWaitsForADeletionThatHasCheckedThePin(t *testing.T) {
	c, value := newTestCluster(t, 3), newBody(1, 16)
	node := c.nodes[1]
	c.storeCopies(value, 1, 1)
	c.fence()
	isPinned := make(chan struct{})
	node.store.runAtNextStep("before delete", func() {
		go func() {
			node.pins.Raise(value.StorageID, c.current.Epoch, 0)
			close(isPinned)
		}()
		select {
		case <-isPinned:
			t.Error("a pin was raised between the check of the pin and the deletion")
		case <-time.After(100 * time.Millisecond):
		}
	})
	node.reconcileOne()
	<-isPinned
	require.Equal(t, wire.StoreStatus_STORE_STATUS_ABSENT, node.renewReceipt(value, c.current.Epoch))
}
