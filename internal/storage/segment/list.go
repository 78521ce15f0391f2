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

// FindCopies calls visit for each of count ids for which Has is true, with a number that sorts copies in disk order.
// It is several times as fast as single lookups. getID and visit must not block or call the Store.
func (s *Store) FindCopies(count int, getID func(idIndex int) *body.StorageID, visit func(idIndex int, position uint64)) {
	for start := 0; start < count; start += prefetchCount {
		s.mutex.RLock()
		s.index.prefetchChains(count-start, func(offset int) *body.StorageID { return getID(start + offset) })
		for idIndex := start; idIndex < min(start+prefetchCount, count); idIndex++ {
			id := *getID(idIndex)
			if stored, isFound := s.index.getLocation(id); isFound && !s.unreadable[id] {
				visit(idIndex, uint64(stored.fileID)<<32|uint64(stored.offset))
			}
		}
		s.mutex.RUnlock()
	}
}
