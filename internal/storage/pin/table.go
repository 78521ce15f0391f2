// Package pin records, for each body, the newest epoch of a put that may hold a receipt for it.
package pin

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/corvane/certkv/internal/cluster/body"
)

const (
	shardCount = 256
	// A shard merges pins when it has doubled since its last merge, within these bounds.
	minShardPinCount = 256
	maxShardPinCount = 4096
	// deleteBatchSize bounds how long a deletion blocks the puts of one shard.
	deleteBatchSize = 32
)

// Table holds the pins of one node, at most about a million. The zero Table is empty, and pins every
// body at epoch 0. It is safe for concurrent use.
//
// A body's pin never decreases. To free memory, a shard merges old pins into its base pin, which
// applies to all of its bodies. A pin that is too high only postpones a deletion, so a merge is safe
// at any time, also during a reconciliation that started with an older floor.
type Table struct{ shards [shardCount]shard }

// shard holds the pins of the ids that share their first byte.
type shard struct {
	mutex     sync.Mutex
	baseEpoch uint64
	// pins may repeat a key unless isSorted. Puts far outnumber deletions, and an append misses no CPU cache.
	pins       []bodyPin
	isSorted   bool
	mergeCount int
	holds      holdSet
}

// bodyPin applies to all ids of its shard for which getKey returns key.
type bodyPin struct{ key, epoch uint64 }

func getKey(id *body.StorageID) uint64 { return binary.LittleEndian.Uint64(id[8:]) }

// Raise pins id at epoch or later. Once it returns, no DeleteUnpinned call with a minEpoch of at most
// epoch deletes the body. Pins below epochFloor are the first to be merged.
func (t *Table) Raise(id body.StorageID, epoch, epochFloor uint64) {
	shard, key := &t.shards[id[0]], getKey(&id)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if epoch <= shard.baseEpoch {
		return
	}
	shard.pins, shard.isSorted = append(shard.pins, bodyPin{key, epoch}), false
	if len(shard.pins) >= max(shard.mergeCount, minShardPinCount) {
		shard.mergePins(epochFloor)
	}
}

// mergePins merges the pins below epochFloor and, if fences lag, as many more as leave the shard half full.
func (s *shard) mergePins(epochFloor uint64) {
	if s.mergeBelow(epochFloor); len(s.pins) >= maxShardPinCount {
		s.sortPins() // Repeated puts of one body must not pin the whole shard.
		if len(s.pins) > maxShardPinCount/2 {
			byEpoch := slices.SortedFunc(slices.Values(s.pins), func(a, b bodyPin) int { return cmp.Compare(a.epoch, b.epoch) })
			s.mergeBelow(byEpoch[len(byEpoch)/2].epoch + 1)
		}
	}
	s.mergeCount = min(2*len(s.pins), maxShardPinCount)
}

func (s *shard) mergeBelow(epoch uint64) {
	s.pins = slices.DeleteFunc(s.pins, func(pin bodyPin) bool {
		if pin.epoch < epoch {
			s.baseEpoch = max(s.baseEpoch, pin.epoch)
		}
		return pin.epoch < epoch
	})
}

// sortPins orders the pins by key, and keeps only the newest of each.
func (s *shard) sortPins() {
	if !s.isSorted {
		slices.SortFunc(s.pins, func(a, b bodyPin) int { return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(b.epoch, a.epoch)) })
		s.pins, s.isSorted = slices.CompactFunc(s.pins, func(a, b bodyPin) bool { return a.key == b.key }), true
	}
}

func (s *shard) getEpoch(id *body.StorageID) uint64 {
	s.sortPins()
	if index, ok := slices.BinarySearchFunc(s.pins, getKey(id), func(pin bodyPin, key uint64) int { return cmp.Compare(pin.key, key) }); ok {
		return max(s.baseEpoch, s.pins[index].epoch)
	}
	return s.baseEpoch
}

// RaiseAll pins every body at epoch or later.
func (t *Table) RaiseAll(epoch uint64) {
	for index := range t.shards {
		shard := &t.shards[index]
		shard.mutex.Lock()
		shard.baseEpoch = max(shard.baseEpoch, epoch)
		shard.mutex.Unlock()
	}
}

// DeleteUnpinned passes to deleteBodies, in batches, the ids that are neither held nor pinned at minEpoch or later.
// deleteBodies runs under the lock that Raise takes, and its error ends the call. ids should be sorted.
// isPostponed reports that a hold or a base pin has kept a body, which may be garbage.
func (t *Table) DeleteUnpinned(ids []body.StorageID, minEpoch uint64, deleteBodies func([]body.StorageID) error) (isPostponed bool, err error) {
	for len(ids) > 0 && err == nil {
		count := 1
		for count < min(len(ids), deleteBatchSize) && ids[count][0] == ids[0][0] {
			count++
		}
		var isBatchPostponed bool
		isBatchPostponed, err = t.shards[ids[0][0]].deleteUnpinned(ids[:count], minEpoch, deleteBodies)
		ids, isPostponed = ids[count:], isPostponed || isBatchPostponed
	}
	return isPostponed, err
}

func (s *shard) deleteUnpinned(ids []body.StorageID, minEpoch uint64, deleteBodies func([]body.StorageID) error) (isPostponed bool, err error) {
	unpinned := make([]body.StorageID, 0, len(ids))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range ids {
		switch {
		case s.getEpoch(&id) >= minEpoch:
			isPostponed = isPostponed || s.baseEpoch >= minEpoch
		case s.holds.contains(id):
			isPostponed = true
		default:
			unpinned = append(unpinned, id)
		}
	}
	if len(unpinned) == 0 {
		return isPostponed, nil
	}
	return isPostponed, deleteBodies(unpinned)
}

// CountPins returns the number of pins that have not been merged.
func (t *Table) CountPins() (count int) {
	for index := range t.shards {
		shard := &t.shards[index]
		shard.mutex.Lock()
		count += len(shard.pins)
		shard.mutex.Unlock()
	}
	return count
}
