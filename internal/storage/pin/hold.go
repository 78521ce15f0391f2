package pin

import (
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
)

// holdSet has its own mutex, because a deletion keeps that of the shard while it waits for the disk.
type holdSet struct {
	mutex sync.Mutex
	// expiries is indexed by storage id and download id.
	expiries map[body.StorageID]map[uint64]time.Time
}

// Hold keeps DeleteUnpinned from deleting id for duration, which replaces the previous one of downloadID.
// An epoch cannot express that, because fences follow each other at any rate. It does not block.
func (t *Table) Hold(id body.StorageID, downloadID uint64, duration time.Duration) {
	s := &t.shards[id[0]].holds
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if duration == 0 {
		s.removeHold(id, downloadID)
		return
	}
	if s.expiries == nil {
		s.expiries = map[body.StorageID]map[uint64]time.Time{}
	}
	if s.expiries[id] == nil {
		s.expiries[id] = map[uint64]time.Time{}
	}
	s.expiries[id][downloadID] = time.Now().Add(duration)
	time.AfterFunc(duration, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if !time.Now().Before(s.expiries[id][downloadID]) {
			s.removeHold(id, downloadID)
		}
	})
}

func (s *holdSet) removeHold(id body.StorageID, downloadID uint64) {
	if delete(s.expiries[id], downloadID); len(s.expiries[id]) == 0 {
		delete(s.expiries, id)
	}
}

func (s *holdSet) contains(id body.StorageID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.expiries[id] != nil
}
