package consensus

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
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
		q.isUrgent = q.isUrgent || entry.Done != nil || entry.Membership != nil || q.byteCount > lazyApplyBytes ||
			isScrubEntry(entry.Data)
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
		err = r.restartEmpty(err)
	}
	if err != nil {
		r.lock().Stop()
		r.isStopped = true
		r.host.unlock()
		r.host.fail(fmt.Errorf("state machine of group %d: %w", r.GroupID(), err))
	}
}

// applyBatches applies items in one Pebble batch, except that a scrub entry ends a batch, and a rebuild entry has its own.
func (r *Replica) applyBatches(items []applyItem) error {
	entries := slices.Clip(items[0].batch.Entries)
	for _, item := range items[1:] {
		entries = append(entries, item.batch.Entries...)
	}
	var notifications []notification
	for start, end := 0, 1; end <= len(entries); end++ {
		last := entries[end-1]
		if end < len(entries) && !isScrubEntry(last.Data) && string(entries[end].Data) != rebuildEntry {
			continue
		}
		added, err := r.commitEntries(entries[start:end])
		if err != nil {
			return err
		}
		if isScrubEntry(last.Data) {
			r.startScrub(last)
		}
		notifications, start = append(notifications, added...), end
	}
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

// commitEntries applies entries in one Pebble batch, together with the applied position.
func (r *Replica) commitEntries(entries []protocol.Committed) ([]notification, error) {
	var batch *pebble.Batch
	if r.options.IsBatchUnindexed {
		batch = r.machineStore.DB.NewBatch(pebble.WithMaxRetainedSizeBytes(maxRetainedBuffer))
	} else {
		batch = r.machineStore.DB.NewIndexedBatch()
	}
	defer batch.Close()
	notifications, proposalCount, err := r.applyEntries(batch, entries)
	if err != nil {
		return nil, err
	}
	commitBatch := func() error { return batch.Commit(pebble.NoSync) }
	if proposalCount > 0 {
		err = r.options.Machine.Commit(commitBatch)
	} else {
		err = commitBatch()
	}
	r.host.options.Budget.RecordRequests(proposalCount)
	r.host.metrics.appliedEntries.Add(float64(proposalCount))
	return notifications, err
}

type notification struct {
	done   func(result any, err error)
	result any
}

func (r *Replica) applyEntries(batch *pebble.Batch, entries []protocol.Committed) (notifications []notification, proposalCount int, err error) {
	var last protocol.Position
	for _, entry := range entries {
		if err := entry.Verify(); err != nil {
			return nil, 0, errors.Join(errStoreDamaged, err)
		}
		var result any
		switch {
		case entry.Membership != nil:
			err = writeMembership(batch, r.host.options.ClusterID, *entry.Membership)
		case len(entry.Data) == 0:
			err = writeTermRecord(batch, entry.Position)
		case string(entry.Data) == rebuildEntry && r.options.Derived != nil:
			r.logger.Warn("rebuilding the derived records", "index", entry.Index)
			err = r.options.Derived.RebuildDerived(batch, entry.Index)
			proposalCount++
		case !isScrubEntry(entry.Data):
			result, err = r.options.Machine.Apply(batch, Entry{Index: entry.Index, Data: entry.Data})
			proposalCount++
		}
		// A state machine takes a wrong command for the leader's, so the entry must not have changed while it was read.
		if err := entry.Verify(); err != nil {
			return nil, 0, errors.Join(errStoreDamaged, err)
		}
		if err == nil {
			err = r.machineStore.deleteResumedTerm(batch, entry)
		}
		if err != nil {
			return nil, 0, fmt.Errorf("apply index=%d: %w", entry.Index, err)
		}
		if entry.Done != nil {
			notifications = append(notifications, notification{entry.Done, result})
		}
		last = entry.Position
	}
	if err := r.machineStore.updateChecksum(batch, r.options.Machine.ListCheckedKinds()); err != nil {
		return nil, 0, err
	}
	return notifications, proposalCount, appliedRecord{last, true, r.machineStore.checksum}.writeTo(batch)
}

// switchMachineStore has the state machine restore store, and takes over one reference to it.
func (r *Replica) switchMachineStore(store *Store) error {
	r.scrub.isUnconfirmed.Store(true)
	err := r.restoreMachine(store)
	r.host.mutex.Lock()
	previous := r.machineStore
	r.machineStore = store
	r.resetScrub()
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
	r.scrub.isReplacing = false
	r.host.unlock()
	r.logger.Info("installed a snapshot", "index", position.Index)
	if err := r.host.directory.pruneDamagedStores(r.GroupID()); err != nil {
		r.logger.Error("removing old damaged stores failed", "error", err)
	}
	return nil
}
