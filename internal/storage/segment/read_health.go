package segment

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"sync/atomic"

	"github.com/corvane/certkv/internal/platform/buffer"
	"github.com/corvane/certkv/internal/storage/diskqueue"
)

// A probe reads up to probedCopyCount copies, which it draws from probedSlotCount slots of the index.
const (
	probedCopyCount = 16
	probedSlotCount = 1024
)

// readMonitor counts the reads of copies. failedCount is a part of finishedCount.
type readMonitor struct {
	startedCount, finishedCount, failedCount atomic.Int64
}

// ReadHealth describes a Store's reads of copies since Open.
type ReadHealth struct {
	FinishedCount, FailedCount int64
	HasPendingRead             bool
}

// GetReadHealth takes no lock, and does not touch the disk.
func (s *Store) GetReadHealth() ReadHealth {
	health := ReadHealth{FinishedCount: s.reads.finishedCount.Load(), FailedCount: s.reads.failedCount.Load()}
	health.HasPendingRead = s.reads.startedCount.Load() > health.FinishedCount
	return health
}

// ProbeRead tells a disk that reads nothing from one with bad sectors. It fails if no copy of a random sample can be read.
// It marks none as unreadable, because their replacements on such a disk would count again without being readable.
func (s *Store) ProbeRead() (err error) {
	sample := s.sampleCopies()
	if len(sample) == 0 {
		return s.readMarkerBlock()
	}
	for _, stored := range sample {
		start, end := stored.getExtent()
		var pooled []byte
		_, pooled, err = s.readFileExtent(stored, start, min(end, start+blockSize), forGet, diskqueue.Urgent)
		if buffer.Put(pooled); !isReadFault(err) {
			return nil
		}
	}
	return err
}

// isReadFault excludes removed and truncated files, whose copies repair replaces.
func isReadFault(err error) bool {
	return err != nil && !isDamage(err) && !errors.Is(err, fs.ErrNotExist)
}

// sampleCopies omits the copies that are known to be unreadable.
func (s *Store) sampleCopies() (sample []entry) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for attempt := 0; s.index.slotCount > 1 && attempt < probedSlotCount && len(sample) < probedCopyCount; attempt++ {
		stored := s.index.getSlot(rand.Uint32N(s.index.slotCount)).entry //nolint:gosec // The sample is no secret.
		if stored.fileID != 0 && !s.unreadable[stored.id] {
			sample = append(sample, stored)
		}
	}
	return sample
}

func (s *Store) readMarkerBlock() error {
	file, err := s.openForRead(markerName, s.directIO)
	if err != nil {
		return err
	}
	defer file.Close()
	_, pooled, err := readExtent(file, 0, identitySize, s.directIO)
	buffer.Put(pooled)
	return err
}
