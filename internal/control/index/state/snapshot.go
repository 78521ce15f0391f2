package state

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/control/index/store"
	"github.com/corvane/certkv/internal/platform/pace"
)

// Snapshot reads the database and the state at one log index.
type Snapshot struct {
	Summary
	Iterator *pebble.Iterator
	Work     pace.Work
	codec    store.HeadCodec
}

// checkReadable requires one of the machine's mutexes.
func (m *Machine) checkReadable() error {
	if m.published.store == nil || m.published.AppliedIndex < m.highestIndex {
		return rpc.Errorf(rpc.CodeUnavailable, "index is closed or recovering: applied_index=%d, highest_index=%d", m.published.AppliedIndex, m.highestIndex)
	}
	return nil
}

// GetSummary returns the published state. It does not wait for I/O.
func (m *Machine) GetSummary() Summary {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.published
}

// GetReadableSummary is GetSummary for an answer, which a closed or recovering machine must not give.
func (m *Machine) GetReadableSummary() (Summary, error) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.published, m.checkReadable()
}

// ReadSnapshot calls read with the published state. It may wait for I/O.
func (m *Machine) ReadSnapshot(read func(*Snapshot) error) error {
	return m.readSnapshotWith(false, read)
}

func (m *Machine) readSnapshotWith(shouldSkipMemtables bool, read func(*Snapshot) error) error {
	opened, err := m.openSnapshot(shouldSkipMemtables)
	if err != nil {
		return err
	}
	return errors.Join(read(&opened), opened.Close())
}

// RetainSnapshot is ReadSnapshot for a read in several steps. The caller closes the result.
func (m *Machine) RetainSnapshot() (*Snapshot, error) {
	opened, err := m.openSnapshot(false)
	if err != nil {
		return nil, err
	}
	return &opened, nil
}

// Close releases the iterator and the store.
func (s *Snapshot) Close() error {
	defer s.store.Release()
	return s.Iterator.Close()
}

func (m *Machine) openSnapshot(shouldSkipMemtables bool) (Snapshot, error) {
	m.commitMutex.RLock()
	defer m.commitMutex.RUnlock()
	if err := m.checkReadable(); err != nil {
		return Snapshot{}, err
	}
	iterator, err := m.published.store.DB.NewIter(m.published.makeIteratorOptions(shouldSkipMemtables))
	if err != nil {
		return Snapshot{}, err
	}
	m.published.store.Retain()
	return Snapshot{Summary: m.published, Iterator: iterator}, nil
}

func (s *Summary) makeIteratorOptions(shouldSkipMemtables bool) *pebble.IterOptions {
	return &pebble.IterOptions{UseL6Filters: s.store.ShouldReadLastLevelFilters(), OnlyReadGuaranteedDurable: shouldSkipMemtables}
}

func (s *Snapshot) scan(keys store.Bounds, visit func(key, value []byte) bool) error {
	return store.ScanBounds(s.Iterator, keys, visit)
}

// scanHeads is scan for the bounds of heads. It visits each head, whatever the format of its record.
func (s *Snapshot) scanHeads(keys store.Bounds, visit func(databaseKey, head []byte) bool) error {
	return s.scan(keys, func(databaseKey, record []byte) bool {
		return visit(databaseKey, s.codec.Decode(databaseKey[1:], record))
	})
}

// scanRecords is scan for the bounds of history records. It counts a step of s.Work for each.
func (s *Snapshot) scanRecords(keys store.Bounds, visit func(id store.ChangeID, replaced store.HeadSummary) bool) error {
	return s.scan(keys, func(databaseKey, record []byte) bool {
		s.Work.CountStep()
		id := store.ParseHistoryKey(databaseKey)
		return visit(id, s.codec.Summarize(id.Key, record))
	})
}

// ReadCachedHeads sets heads[index] to the stored head of keys[index] for every cached key, and returns
// the indexes of the others. It does not wait for I/O.
func (m *Machine) ReadCachedHeads(keys, heads [][]byte) (current Summary, missingIndexes []int, err error) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	if err := m.checkReadable(); err != nil {
		return Summary{}, nil, err
	}
	return m.published, m.Cache.GetAll(keys, heads), nil
}

// ReadHeads returns the stored heads of keys, as of basis or a later state. It may wait for I/O, but not for Commit.
func (m *Machine) ReadHeads(keys [][]byte, shouldFillCache bool) (heads [][]byte, basis Summary, err error) {
	heads = make([][]byte, len(keys))
	basis, missingIndexes, err := m.ReadCachedHeads(keys, heads)
	if err != nil || len(missingIndexes) == 0 {
		return heads, basis, err
	}
	read, err := m.LoadRecentHeads(keys, heads, missingIndexes)
	if err == nil && shouldFillCache {
		m.FillCache(&read, keys, heads, missingIndexes)
	}
	return heads, basis, err
}

// LoadHeads is Snapshot.readHeads on a new snapshot, whose state it returns.
func (m *Machine) LoadHeads(keys, heads [][]byte, indexes []int) (read Summary, err error) {
	err = m.ReadSnapshot(func(s *Snapshot) error {
		read = s.Summary
		return s.readHeads(keys, heads, indexes)
	})
	return read, err
}

// LoadRecentHeads is LoadHeads without a wait for Commit. So a head may be newer than the returned state, and than any
// published one, unless AreHeadsUnchanged says otherwise. It searches the memtables, which costs a dozen CPU cache
// misses, only for the keys that may have changed since the last flush.
func (m *Machine) LoadRecentHeads(keys, heads [][]byte, indexes []int) (read Summary, err error) {
	read, flushedIndex, err := m.retainPublished()
	if err != nil {
		return read, err
	}
	defer read.store.Release()
	flushedCount := 0
	for position, index := range indexes {
		if max(read.restoredIndex, m.getModifiedIndex(keys[index]).Load()) <= flushedIndex {
			indexes[position], indexes[flushedCount] = indexes[flushedCount], index
			flushedCount++
		}
	}
	s := Snapshot{Summary: read}
	if s.Iterator, err = read.store.DB.NewIter(read.makeIteratorOptions(flushedCount > 0)); err != nil {
		return read, err
	}
	err = s.readHeads(keys, heads, indexes[:flushedCount])
	if err == nil && flushedCount < len(indexes) {
		if flushedCount > 0 {
			s.Iterator.SetOptions(read.makeIteratorOptions(false))
		}
		err = s.readHeads(keys, heads, indexes[flushedCount:])
	}
	return read, errors.Join(err, s.Iterator.Close())
}

// retainPublished returns the published state with a reference to its store, and a FlushedIndex of that store.
func (m *Machine) retainPublished() (current Summary, flushedIndex uint64, err error) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	if err := m.checkReadable(); err != nil {
		return Summary{}, 0, err
	}
	m.published.store.Retain()
	return m.published, m.FlushedIndex.Load(), nil
}

// AreHeadsUnchanged reports whether a finished LoadRecentHeads has read the heads of exactly the state that it returned.
// Apply sets a key's slot before its batch can be read, and only a Restore can lower the slot again.
func (m *Machine) AreHeadsUnchanged(read *Summary, keys [][]byte, indexes []int) bool {
	isChanged := func(index int) bool { return m.getModifiedIndex(keys[index]).Load() > read.AppliedIndex }
	return !slices.ContainsFunc(indexes, isChanged) && m.GetSummary().generation == read.generation
}

// UpdateFlushedIndex reads the index of the last journal record in the tables.
func (m *Machine) UpdateFlushedIndex() error {
	return m.readSnapshotWith(true, func(s *Snapshot) error {
		journal := store.GetPrefixBounds(store.JournalPrefix)
		s.Iterator.SetBounds(journal.Lower, journal.Upper)
		if !s.Iterator.Last() {
			return s.Iterator.Error()
		}
		m.commitMutex.RLock()
		defer m.commitMutex.RUnlock()
		if index := binary.BigEndian.Uint64(s.Iterator.Key()[1:]); s.generation == m.published.generation && index >= s.restoredIndex {
			m.FlushedIndex.Store(index)
		}
		return nil
	})
}

// FillCache adds heads that were read in the given state, except those that an entry may have changed
// since. An entry that is applied later finds them in the cache when it is published.
func (m *Machine) FillCache(read *Summary, keys, heads [][]byte, indexes []int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if read.generation != m.published.generation {
		return
	}
	for _, index := range indexes {
		if m.getModifiedIndex(keys[index]).Load() <= read.AppliedIndex {
			m.Cache.Put(keys[index], heads[index])
		}
	}
}

// ClearCache empties the caches of heads and lists.
func (m *Machine) ClearCache() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.Cache.Clear()
	m.lists.Clear()
}

// DivideCache limits each cache to one of groupCount equal shares.
func (m *Machine) DivideCache(groupCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.Cache.DivideCapacity(groupCount)
	m.lists.DivideCapacity(groupCount)
}
