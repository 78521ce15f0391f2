package index

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/pace"
	"github.com/corvane/certkv/internal/rpc"
)

// snapshot reads the database and the state at one log index.
type snapshot struct {
	state
	iterator *pebble.Iterator
	work     pace.Work
}

// checkReadable requires one of the machine's mutexes.
func (m *machine) checkReadable() error {
	if m.published.store == nil || m.published.appliedIndex < m.highestIndex {
		return rpc.Errorf(rpc.CodeUnavailable, "index is closed or recovering: applied_index=%d, highest_index=%d", m.published.appliedIndex, m.highestIndex)
	}
	return nil
}

// getState returns the published state. It does not wait for I/O.
func (m *machine) getState() state {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.published
}

// readSnapshot calls read with the published state. It may wait for I/O.
func (m *machine) readSnapshot(read func(*snapshot) error) error {
	return m.readSnapshotWith(func() bool { return false }, read)
}

// readSnapshotWith omits the memtables if shouldSkipMemtables, which runs under commitMutex, says so.
func (m *machine) readSnapshotWith(shouldSkipMemtables func() bool, read func(*snapshot) error) error {
	opened, err := m.openSnapshot(shouldSkipMemtables)
	if err != nil {
		return err
	}
	defer opened.store.Release()
	return errors.Join(read(&opened), opened.iterator.Close())
}

func (m *machine) openSnapshot(shouldSkipMemtables func() bool) (snapshot, error) {
	m.commitMutex.RLock()
	defer m.commitMutex.RUnlock()
	if err := m.checkReadable(); err != nil {
		return snapshot{}, err
	}
	iterator, err := m.published.store.DB.NewIter(makeIteratorOptions(shouldSkipMemtables()))
	if err != nil {
		return snapshot{}, err
	}
	m.published.store.Retain()
	return snapshot{state: m.published, iterator: iterator}, nil
}

func makeIteratorOptions(shouldSkipMemtables bool) *pebble.IterOptions {
	// Lookups of absent keys and puts of new keys are common, so the last level's filters pay off.
	return &pebble.IterOptions{UseL6Filters: true, OnlyReadGuaranteedDurable: shouldSkipMemtables}
}

// scanBounds visits records in order until visit returns false. key and value are valid during the call.
func scanBounds(iterator *pebble.Iterator, keys bounds, visit func(key, value []byte) bool) error {
	if bytes.Compare(keys.lower, keys.upper) >= 0 {
		return nil
	}
	iterator.SetBounds(keys.lower, keys.upper)
	for ok := iterator.First(); ok; ok = iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err != nil || !visit(iterator.Key(), value) {
			return err
		}
	}
	return iterator.Error()
}

func (s *snapshot) scan(keys bounds, visit func(key, value []byte) bool) error {
	return scanBounds(s.iterator, keys, visit)
}

// readHeads sets heads[index] to the stored head of keys[index] for each of indexes, which it reorders.
func (s *snapshot) readHeads(keys, heads [][]byte, indexes []int) error {
	slices.SortFunc(indexes, func(a, b int) int { return bytes.Compare(keys[a], keys[b]) })
	s.iterator.SetBounds(nil, nil)
	var copies arena
	databaseKey := make([]byte, 0, 128)
	for _, index := range indexes {
		heads[index], databaseKey = nil, appendHeadKey(databaseKey[:0], keys[index])
		// The default comparer's prefix is the whole key.
		if s.iterator.SeekPrefixGE(databaseKey) {
			head, err := s.iterator.ValueAndErr()
			if err != nil {
				return err
			}
			heads[index] = copies.clone(head)
		} else if err := s.iterator.Error(); err != nil {
			return err
		}
	}
	return nil
}

// readCachedHeads sets heads[index] to the stored head of keys[index] for every cached key, and returns
// the indexes of the others. It does not wait for I/O.
func (m *machine) readCachedHeads(keys, heads [][]byte) (current state, missingIndexes []int, err error) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	if err := m.checkReadable(); err != nil {
		return state{}, nil, err
	}
	for index, key := range keys {
		var ok bool
		heads[index], ok = m.cache.Get(key)
		if !ok {
			missingIndexes = append(missingIndexes, index)
		}
	}
	return m.published, missingIndexes, nil
}

// readHeads returns the stored heads of keys, as of basis or a later state. It may wait for I/O.
func (m *machine) readHeads(keys [][]byte, shouldFillCache bool) (heads [][]byte, basis state, err error) {
	heads = make([][]byte, len(keys))
	basis, missingIndexes, err := m.readCachedHeads(keys, heads)
	if err != nil || len(missingIndexes) == 0 {
		return heads, basis, err
	}
	read, err := m.loadHeads(keys, heads, missingIndexes)
	if err == nil && shouldFillCache {
		m.fillCache(&read, keys, heads, missingIndexes)
	}
	return heads, basis, err
}

// loadHeads is snapshot.readHeads on a new snapshot, whose state it returns. It searches the memtables,
// which costs a dozen CPU cache misses, only for the keys that may have changed since the last flush.
func (m *machine) loadHeads(keys, heads [][]byte, indexes []int) (read state, err error) {
	flushedCount := 0
	partitionIndexes := func() bool {
		flushedIndex := m.flushedIndex.Load()
		for position, index := range indexes {
			if max(m.published.restoredIndex, m.getModifiedIndex(keys[index]).Load()) <= flushedIndex {
				indexes[position], indexes[flushedCount] = indexes[flushedCount], index
				flushedCount++
			}
		}
		return flushedCount > 0
	}
	err = m.readSnapshotWith(partitionIndexes, func(s *snapshot) error {
		read = s.state
		if flushedCount > 0 {
			if err := s.readHeads(keys, heads, indexes[:flushedCount]); err != nil || flushedCount == len(indexes) {
				return err
			}
			s.iterator.SetOptions(makeIteratorOptions(false))
		}
		return s.readHeads(keys, heads, indexes[flushedCount:])
	})
	return read, err
}

// updateFlushedIndex reads the index of the last journal record in the tables.
func (m *machine) updateFlushedIndex() error {
	return m.readSnapshotWith(func() bool { return true }, func(s *snapshot) error {
		journal := getPrefixBounds(journalPrefix)
		s.iterator.SetBounds(journal.lower, journal.upper)
		if !s.iterator.Last() {
			return s.iterator.Error()
		}
		m.commitMutex.RLock()
		defer m.commitMutex.RUnlock()
		if index := binary.BigEndian.Uint64(s.iterator.Key()[1:]); s.generation == m.published.generation && index >= s.restoredIndex {
			m.flushedIndex.Store(index)
		}
		return nil
	})
}

// fillCache adds heads that were read in the given state, except those that an entry may have changed
// since. An entry that is applied later finds them in the cache when it is published.
func (m *machine) fillCache(read *state, keys, heads [][]byte, indexes []int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if read.generation != m.published.generation {
		return
	}
	for _, index := range indexes {
		if m.getModifiedIndex(keys[index]).Load() <= read.appliedIndex {
			m.cache.Put(keys[index], heads[index])
		}
	}
}

func (m *machine) clearCache() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.cache.Clear()
}

func (m *machine) divideCache(groupCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.cache.divideCapacity(groupCount)
}
