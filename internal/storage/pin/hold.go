package pin

import (
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
)

// holdSet has its own mutex, because a deletion keeps that of the shard while it waits for the disk.
type holdSet struct {
	mutex sync.Mutex
	// expiries is indexed by hash and download id.
	expiries map[body.Hash]map[uint64]time.Time
}

// Hold keeps DeleteUnpinned from deleting hash for duration, which replaces the previous one of downloadID.
// An epoch cannot express that, because fences follow each other at any rate. It does not block.
func (t *Table) Hold(hash body.Hash, downloadID uint64, duration time.Duration) {
	s := &t.shards[hash[0]].holds
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if duration == 0 {
		s.removeHold(hash, downloadID)
		return
	}
	if s.expiries == nil {
		s.expiries = map[body.Hash]map[uint64]time.Time{}
	}
	if s.expiries[hash] == nil {
		s.expiries[hash] = map[uint64]time.Time{}
	}
	s.expiries[hash][downloadID] = time.Now().Add(duration)
	time.AfterFunc(duration, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if !time.Now().Before(s.expiries[hash][downloadID]) {
			s.removeHold(hash, downloadID)
		}
	})
}

func (s *holdSet) removeHold(hash body.Hash, downloadID uint64) {
	if delete(s.expiries[hash], downloadID); len(s.expiries[hash]) == 0 {
		delete(s.expiries, hash)
	}
}

func (s *holdSet) contains(hash body.Hash) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.expiries[hash] != nil
}
