package chunkcache

import (
	"hash/maphash"
	"sync"
)

// A cache's map takes up to an eighth of a chunk.
const chunkCost = ChunkSize * 9 / 8

// Shared is a Cache that is safe for concurrent use, and keeps the entries that are read.
type Shared struct {
	mutex      sync.RWMutex
	entries    Cache
	isDisabled bool
}

// NewShared returns a cache of about capacityBytes. Below the size of one chunk, it stores nothing.
func NewShared(capacityBytes int64) *Shared {
	return &Shared{entries: New(int(capacityBytes/chunkCost), maphash.MakeSeed()), isDisabled: capacityBytes < ChunkSize}
}

// Get returns the key's value, which must not be modified, or nil.
func (s *Shared) Get(key []byte) []byte {
	s.mutex.RLock()
	value, isOld, ok := s.entries.GetWithAge(key)
	s.mutex.RUnlock()
	if !ok {
		return nil
	}
	if isOld {
		s.Put(key, value)
	}
	return value
}

// Put copies key and value into the cache.
func (s *Shared) Put(key, value []byte) {
	if s.isDisabled {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.entries.Put(key, value)
}

// Clear removes every entry.
func (s *Shared) Clear() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.entries.Clear()
}
