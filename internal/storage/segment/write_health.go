package segment

import (
	"errors"
	"sync/atomic"
)

const (
	// Open removes a file with this suffix.
	probeName  = "probe" + largeSuffix + temporarySuffix
	probeBytes = 1 << 20
)

// writeMonitor records the faults that leave the disk in service: errors that may be transient, and writes that hang.
type writeMonitor struct {
	startedCount, finishedCount atomic.Int64
	lastError                   atomic.Pointer[error]
}

// WriteHealth describes a Store's recent writes.
type WriteHealth struct {
	// FinishedCount counts the calls of Put and PutForRepair that have returned.
	FinishedCount int64
	HasPendingPut bool
	// Err is the last error of the filesystem, until ProbeWrite succeeds. It wraps ErrFull for a lack of blocks, inodes or quota.
	Err error
}

// GetWriteHealth takes no lock, and does not touch the disk.
func (s *Store) GetWriteHealth() WriteHealth {
	health := WriteHealth{FinishedCount: s.writes.finishedCount.Load()}
	health.HasPendingPut = s.writes.startedCount.Load() > health.FinishedCount
	if err := s.writes.lastError.Load(); err != nil {
		health.Err = *err
	}
	return health
}

// ProbeWrite clears WriteHealth.Err if a new file can be written. A node that reports the error gets no puts that could.
func (s *Store) ProbeWrite() error {
	return s.runWrite(func() error {
		if !errors.Is(s.GetWriteHealth().Err, ErrFull) {
			s.writerMutex.Lock()
			_ = s.sealActiveSegment() // The fault may be in that file alone. It is valid without a footer.
			s.writerMutex.Unlock()
		}
		file, err := s.createFile(probeName)
		if err != nil {
			return err
		}
		_, err = file.WriteAt(make([]byte, probeBytes), 0)
		if err = errors.Join(err, file.Close(), s.removeFile(probeName)); err != nil {
			return s.classifyWriteError("write "+probeName, err)
		}
		s.writes.lastError.Store(nil)
		return nil
	})
}
