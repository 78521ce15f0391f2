package segment

import (
	"errors"
	"fmt"
	"sync/atomic"
)

const (
	// A probe needs more than any one write, so that a node with a few inodes or megabytes left does not pass it.
	probeFileCount = 16
	maxProbeBytes  = 32 << 20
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

// ProbeWrite clears WriteHealth.Err if new files can be written. A node that reports the error gets no puts that could.
func (s *Store) ProbeWrite() error {
	return s.runWrite(func() error {
		if !errors.Is(s.GetWriteHealth().Err, ErrFull) {
			s.writerMutex.Lock()
			_ = s.sealActiveSegment() // The fault may be in that file alone. It is valid without a footer.
			s.writerMutex.Unlock()
		}
		if err := s.writeProbeFiles(); err != nil {
			return err
		}
		s.writes.lastError.Store(nil)
		return nil
	})
}

func (s *Store) writeProbeFiles() error {
	content := make([]byte, min(maxProbeBytes, s.options.SegmentBytes)/probeFileCount)
	for index := range probeFileCount {
		name := fmt.Sprint("probe-", index, largeSuffix, temporarySuffix)
		file, err := s.createFile(name)
		if err != nil {
			return err
		}
		defer func() { _ = s.removeFile(name) }() // Open removes it otherwise.
		_, err = file.WriteAt(content, 0)
		if err = errors.Join(err, file.Close()); err != nil {
			return s.classifyWriteError("write "+name, err)
		}
	}
	return nil
}
