package segment

import (
	"fmt"
	"math"
	"sync"
)

// spaceCheckBytes bounds what Put admits between two statfs calls, because other processes may
// share the filesystem.
const spaceCheckBytes = 8 << 20

// spaceBudget admits new bodies. Compaction bypasses it and uses the reserve.
type spaceBudget struct {
	mutex          sync.Mutex
	inflightBytes  int64 // admitted, and not yet counted in DiskBytes
	uncheckedBytes int64 // may be admitted before the next statfs call
}

// getFilesystemSpace returns the room for new bodies on the filesystem, and its size. If the
// filesystem reports neither, only ENOSPC refuses a body.
func (s *Store) getFilesystemSpace() (freeBytes, totalBytes int64) {
	usage, err := s.options.FS.GetDiskUsage(s.options.Directory)
	if err != nil {
		return math.MaxInt64, math.MaxInt64
	}
	return int64(usage.AvailBytes) - 2*s.options.SegmentBytes, int64(usage.TotalBytes)
}

// getRemainingCapacity returns the free bytes for new bodies under Options.CapacityBytes.
func (s *Store) getRemainingCapacity() int64 {
	if s.options.CapacityBytes == 0 {
		return math.MaxInt64
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.options.CapacityBytes - min(2*s.options.SegmentBytes, s.options.CapacityBytes/8) - s.counters.DiskBytes
}

// reserveSpace admits byteCount bytes. After the write, the caller passes them to releaseSpace.
func (s *Store) reserveSpace(byteCount int64) error {
	if byteCount == 0 {
		return nil
	}
	budget := &s.space
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	freeBytes := s.getRemainingCapacity() - budget.inflightBytes
	if byteCount > budget.uncheckedBytes {
		filesystemBytes, _ := s.getFilesystemSpace()
		budget.uncheckedBytes = min(filesystemBytes-budget.inflightBytes, byteCount+spaceCheckBytes)
	}
	freeBytes = min(freeBytes, budget.uncheckedBytes)
	if byteCount > freeBytes {
		return fmt.Errorf("%w: %d bytes requested, %d free in %s", ErrFull, byteCount, max(0, freeBytes), s.options.Directory)
	}
	budget.uncheckedBytes -= byteCount
	budget.inflightBytes += byteCount
	return nil
}

func (s *Store) releaseSpace(byteCount int64) {
	s.space.mutex.Lock()
	defer s.space.mutex.Unlock()
	s.space.inflightBytes -= byteCount
}

// Stats returns the current counters. It costs four system calls and a pass over the segments.
func (s *Store) Stats() Stats {
	s.fileSelection.collectChanges()
	stats, _ := s.getStatsAndPlan()
	return stats
}

func (s *Store) getStatsAndPlan() (Stats, []candidate) {
	_ = s.checkDirectory() // It sets Stats.Failure.
	freeBytes, capacityBytes := s.getFilesystemSpace()
	freeBytes = max(0, min(freeBytes, s.getRemainingCapacity()))
	if s.options.CapacityBytes != 0 {
		capacityBytes = s.options.CapacityBytes
	}
	s.mutex.RLock()
	stats := s.counters
	candidates, spareBytes := s.listCandidatesLocked()
	for _, replaced := range s.replacedCopies {
		stats.ReclaimableBytes += getLargeFileSize(int(replaced.size))
	}
	stats.DiskBytes += stats.ReclaimableBytes
	s.mutex.RUnlock()
	stats.FreeBytes, stats.CapacityBytes, stats.CommitCount = freeBytes, capacityBytes, s.commits.syncCount.Load()
	plan := planCompaction(candidates, stats, spareBytes, s.options.SegmentBytes)
	for _, planned := range plan {
		stats.ReclaimableBytes += max(1, planned.garbageBytes)
	}
	return stats, plan
}
