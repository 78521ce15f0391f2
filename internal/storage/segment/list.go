package segment

import (
	"slices"

	"github.com/corvane/certkv/internal/cluster/body"
)

// Copy describes a stored body.
type Copy struct {
	StorageID body.StorageID
	Size      uint32
	// IsUnreadable is true if Has is false: the last read failed.
	IsUnreadable bool
}

// VisitCopies passes the copies with the prefix to visit, in batches that visit must not retain, and in no order. It includes
// every body that is present throughout the call, and repeats one whose bucket is split meanwhile. It does not read the disk,
// and holds no lock during visit.
func (s *Store) VisitCopies(prefix body.Prefix, visit func(batch []Copy)) {
	var entries []entry
	var batch []Copy
	firstID := prefix.GetFirstID()
	for shardIndex := range uint32(1) << max(0, shardPrefixLength-int(prefix.Length)) {
		for start, more := 0, true; more; start += lockedBatchSize {
			s.mutex.RLock()
			entries, more = s.index.appendBuckets(entries[:0], getShardKey(&firstID)+shardIndex, start, start+lockedBatchSize)
			batch = batch[:0]
			for index := range entries {
				if stored := &entries[index]; prefix.Contains(stored.id) {
					batch = append(batch, Copy{stored.id, stored.size, len(s.unreadable) > 0 && s.unreadable[stored.id]})
				}
			}
			s.mutex.RUnlock()
			if len(batch) > 0 {
				visit(batch)
			}
		}
	}
}

// List returns the distinct ids of VisitCopies in ascending order.
func (s *Store) List(prefix body.Prefix) (ids []body.StorageID) {
	work := s.options.CPUThrottle.StartWork()
	s.VisitCopies(prefix, func(batch []Copy) {
		if cap(ids)-len(ids) < len(batch) {
			ids = slices.Grow(ids, max(len(ids), len(batch))) // append would grow it by only a quarter
		}
		for index := range batch {
			ids = append(ids, batch[index].StorageID)
		}
		work.Pause()
	})
	return slices.Compact(body.SortByID(ids, prefix.Length, func(id *body.StorageID) *body.StorageID { return id }, work.CountStep))
}

// FindCopies calls visit for each of the concatenated encodedIDs that has a copy, with a number that sorts copies in disk order.
// It is several times as fast as single lookups. visit must not block or call the Store.
func (s *Store) FindCopies(encodedIDs []byte, visit func(idIndex int, size uint32, position uint64)) {
	for start, count := 0, len(encodedIDs)/body.StorageIDSize; start < count; start += prefetchCount {
		getID := func(offset int) *body.StorageID {
			return (*body.StorageID)(encodedIDs[(start+offset)*body.StorageIDSize:])
		}
		s.mutex.RLock()
		s.index.prefetchChains(count-start, getID)
		for offset := range min(prefetchCount, count-start) {
			if stored, isFound := s.index.getLocation(*getID(offset)); isFound {
				visit(start+offset, stored.size, uint64(stored.fileID)<<32|uint64(stored.offset))
			}
		}
		s.mutex.RUnlock()
	}
}
