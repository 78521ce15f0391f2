package consensus

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/consensus/protocol"
)

// lazyApplyBytes is how much a follower collects before it applies without waiting for a tick.
const lazyApplyBytes = 512 << 10

// minSpreadApplyBytes is the size from which a batch is worth a wakeup of its own.
const minSpreadApplyBytes = 8 << 10

// applyQueue is the work of the apply task. The protocol bounds the entries in it. A follower that
// nobody waits for drains it once per tick, which saves a wakeup and a commit per entry.
type applyQueue struct {
	items     []applyItem
	byteCount int
	isUrgent  bool
}

// applyItem is a batch of entries or, if store is set, an installed snapshot with one reference.
type applyItem struct {
	batch    protocol.Batch
	store    *Store
	position protocol.Position
}

func (q *applyQueue) addBatch(batch protocol.Batch) {
	q.items = append(q.items, applyItem{batch: batch})
	for i := range batch.Entries {
		entry := &batch.Entries[i]
		q.byteCount += len(entry.Data)
		q.isUrgent = q.isUrgent || entry.Done != nil || entry.Membership != nil || q.byteCount > lazyApplyBytes
	}
}

func (q *applyQueue) addRestore(store *Store, position protocol.Position) {
	q.items, q.isUrgent = append(q.items, applyItem{store: store, position: position}), true
}

// abandonApplyQueue drops the work that a stopped node left. The caller holds Host.mutex.
func (r *Replica) abandonApplyQueue() {
	items := r.applyQueue.items
	r.applyQueue = applyQueue{}
	r.host.callbacks = append(r.host.callbacks, func() { abandonItems(items) })
}

func abandonItems(items []applyItem) {
	for _, item := range items {
		if item.store != nil {
			item.store.Release()
		}
		for _, entry := range item.batch.Entries {
			if entry.Done != nil {
				entry.Done(nil, ErrOutcomeUnknown)
			}
		}
	}
}

func (r *Replica) runApplyTask() {
	r.host.mutex.Lock()
	items, isStopped := r.applyQueue.items, r.isStopped
	r.applyQueue = applyQueue{}
	r.host.mutex.Unlock()
	var err error
	for len(items) > 0 && err == nil && !isStopped && !r.machineStore.isDamaged.Load() {
		count := 1
		if items[0].store != nil {
			err = r.restoreSnapshot(items[0].store, items[0].position)
		} else {
			for count < len(items) && items[count].store == nil {
				count++
			}
			if err = r.applyBatches(items[:count]); err != nil {
				break
			}
		}
		items = items[count:]
	}
	abandonItems(items)
	if !isStopped && r.machineStore.isDamagedBy(err) {
		err = r.restartEmpty()
	}
	if err != nil {
		r.lock().Stop()
		r.isStopped = true
		r.host.unlock()
		r.host.fail(fmt.Errorf("state machine of group %d: %w", r.GroupID(), err))
	}
}

// applyBatches applies items in one Pebble batch, together with the applied position.
func (r *Replica) applyBatches(items []applyItem) error {
	var batch *pebble.Batch
	if r.options.IsBatchUnindexed {
		batch = r.machineStore.DB.NewBatch(pebble.WithMaxRetainedSizeBytes(maxRetainedBuffer))
	} else {
		batch = r.machineStore.DB.NewIndexedBatch()
	}
	defer batch.Close()
	notifications, proposalCount, err := r.applyEntries(batch, items)
	if err != nil {
		return err
	}
	commitBatch := func() error { return batch.Commit(pebble.NoSync) }
	if proposalCount > 0 {
		err = r.options.Machine.Commit(commitBatch)
	} else {
		err = commitBatch()
	}
	if err != nil {
		return err
	}
	r.host.metrics.appliedEntries.Add(float64(proposalCount))
	node := r.lock()
	for _, item := range items {
		node.CompleteApply(item.batch)
	}
	r.host.unlock()
	for _, n := range notifications {
		n.done(n.result, nil)
	}
	return nil
}

type notification struct {
	done   func(result any, err error)
	result any
}

func (r *Replica) applyEntries(batch *pebble.Batch, items []applyItem) (notifications []notification, proposalCount int, err error) {
	var last protocol.Position
	for _, item := range items {
		for _, entry := range item.batch.Entries {
			var result any
			if entry.Membership != nil {
				err = writeMembership(batch, r.host.options.ClusterID, *entry.Membership)
			} else if len(entry.Data) > 0 {
				result, err = r.options.Machine.Apply(batch, Entry{Index: entry.Index, Data: entry.Data})
				proposalCount++
			}
			if err != nil {
				return nil, 0, fmt.Errorf("apply index=%d: %w", entry.Index, err)
			}
			if entry.Done != nil {
				notifications = append(notifications, notification{entry.Done, result})
			}
			last = entry.Position
		}
	}
	return notifications, proposalCount, writeApplied(batch, last)
}

// switchMachineStore has the state machine restore store, and takes over one reference to it.
func (r *Replica) switchMachineStore(store *Store) error {
	err := r.options.Machine.Restore(store)
	r.host.mutex.Lock()
	previous := r.machineStore
	r.machineStore = store
	r.host.mutex.Unlock()
	if err != nil {
		// The machine may still refer to the previous store, until a Restore succeeds or it is closed.
		r.staleStores = append(r.staleStores, previous)
		return err
	}
	previous.Release()
	r.releaseStaleStores()
	return nil
}

func (r *Replica) releaseStaleStores() {
	for _, store := range r.staleStores {
		store.Release()
	}
	r.staleStores = nil
}

func (r *Replica) restoreSnapshot(store *Store, position protocol.Position) error {
	if err := r.switchMachineStore(store); err != nil {
		return fmt.Errorf("restore snapshot at index=%d: %w", position.Index, err)
	}
	r.lock().CompleteRestore(position)
	r.host.unlock()
	r.logger.Info("installed a snapshot", "index", position.Index)
	return nil
}

// restartEmpty treats a store that became corrupt at run time like an empty disk.
func (r *Replica) restartEmpty() error {
	r.logger.Error("setting aside the damaged store; the replica restarts empty")
	r.host.metrics.damage.Inc()
	store, err := r.host.createStore(r.GroupID())
	if err != nil {
		return errors.Join(errStoreDamaged, err)
	}
	r.lock().Stop()
	if r.isStopped {
		r.host.unlock()
		store.discard()
		return nil
	}
	r.nodeGeneration++
	r.abandonApplyQueue()
	store.Retain()
	r.replaceStore(store, protocol.Log{}, func() {})
	r.startNode(protocol.Recovered{})
	r.host.unlock()
	return r.switchMachineStore(store)
}
