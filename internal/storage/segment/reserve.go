package segment

import "errors"

// On a filesystem without a free block, a segment of small records without a footer has no block to punch until some
// records are relocated. An empty file with preallocated blocks holds the space for those first writes.
const (
	reserveName = "RESERVE"
	// maxReserveBytes fits a new segment with a record of 1 MiB.
	maxReserveBytes = 2 << 20
)

// allocateReserve leaves at least as much space as it takes. It requires compactionMutex, except in Open.
func (s *Store) allocateReserve() {
	if s.hasReserve {
		return
	}
	reserveBytes := min(maxReserveBytes, s.options.SegmentBytes)
	if usage, err := s.options.FS.GetDiskUsage(s.options.Directory); err != nil || int64(usage.AvailBytes) < 2*reserveBytes {
		return
	}
	err := s.runWrite(func() error {
		if err := s.checkDirectory(); err != nil {
			return err
		}
		file, err := s.options.FS.OpenReadWrite(s.getPath(reserveName), writeCategory) // Create would free the blocks that it has.
		if err != nil {
			return err
		}
		return errors.Join(file.Preallocate(0, reserveBytes), file.Close())
	})
	if s.hasReserve = err == nil || errors.Is(err, errors.ErrUnsupported); !s.hasReserve {
		s.options.Logger.Debug("cannot allocate the reserve file", "error", err)
	}
}

// allocateReserveIfIdle does not wait for a compaction, which may need the space.
func (s *Store) allocateReserveIfIdle() {
	if s.compactionMutex.TryLock() {
		defer s.compactionMutex.Unlock()
		s.allocateReserve()
	}
}

// releaseReserve reports whether it has removed the reserve file. It requires compactionMutex.
func (s *Store) releaseReserve() bool {
	s.hasReserve = false
	// ext4 reuses the blocks only after its journal has committed.
	return s.options.FS.Remove(s.getPath(reserveName)) == nil && s.syncDirectory() == nil
}
