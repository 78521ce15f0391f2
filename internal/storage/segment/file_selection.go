package segment

import (
	"maps"
	"slices"
	"strconv"
	"sync"
)

const (
	// Up to maxUnwatchedFileCount data files all get a stat call in each CheckFiles, which takes about 7 µs each.
	maxUnwatchedFileCount = 4096
	// A watch misses changes through a hard link or another host, so each check also takes a part of a cycle through
	// all files: maxUnwatchedFileCount divided by cycleStepDivisor.
	cycleStepDivisor = 4
	fileIDDigitCount = 10
)

// fileSelection selects the data files for CheckFiles, including every one that has changed since the previous check.
type fileSelection struct {
	maxUnwatchedCount int // maxUnwatchedFileCount, except in tests

	mutex sync.Mutex
	// watch is nil unless changedIDs has every change since the previous check.
	watch      *directoryWatch
	changedIDs map[uint32]struct{}
	cycleIDs   []uint32 // the rest of the current cycle
	hasWarned  bool
}

// collectChanges keeps the kernel's queue of events short. It does not wait for the disk.
func (f *fileSelection) collectChanges() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.watch == nil {
		return
	}
	isComplete := f.watch.readChanges(func(name []byte) {
		if fileID, err := strconv.ParseUint(string(name[:min(len(name), fileIDDigitCount)]), 10, 32); err == nil {
			f.changedIDs[uint32(fileID)] = struct{}{}
		}
	})
	if !isComplete {
		f.stopWatchLocked()
	}
}

func (f *fileSelection) stopWatchLocked() {
	if f.watch != nil {
		f.watch.close()
	}
	f.watch, f.changedIDs, f.cycleIDs = nil, nil, nil
}

func (f *fileSelection) close() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.stopWatchLocked()
}

// selectFilesToCheck may return ids that the store does not have.
func (s *Store) selectFilesToCheck(fileCount int) []uint32 {
	f := &s.fileSelection
	f.collectChanges()
	f.mutex.Lock()
	isWatched := f.watch != nil
	selected, step := slices.Collect(maps.Keys(f.changedIDs)), min(len(f.cycleIDs), f.maxUnwatchedCount/cycleStepDivisor)
	clear(f.changedIDs)
	selected, f.cycleIDs = append(selected, f.cycleIDs[:step]...), f.cycleIDs[step:]
	if isWatched && len(f.cycleIDs) == 0 {
		f.cycleIDs = s.listFileIDs()
	}
	f.mutex.Unlock()
	if isWatched {
		return selected
	}
	if fileCount > f.maxUnwatchedCount {
		s.startWatch() // It precedes the stat calls, so no change falls between them.
	}
	return s.listFileIDs()
}

// startWatch holds no lock of the selection while it resolves the path, which may wait for the disk.
func (s *Store) startWatch() {
	s.writeBarrier.RLock()
	defer s.writeBarrier.RUnlock()
	if s.isClosed() {
		return
	}
	watch, err := watchDirectory(s.options.Directory)
	f := &s.fileSelection
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.stopWatchLocked()
	f.watch, f.changedIDs = watch, map[uint32]struct{}{}
	if err != nil && !f.hasWarned {
		f.hasWarned = true
		s.options.Logger.Warn("every check of the data files reads the size of each; check fs.inotify.max_user_instances", "error", err)
	}
}

func (s *Store) listFileIDs() []uint32 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	fileIDs := make([]uint32, 0, len(s.segments)+len(s.largeCopies))
	return slices.AppendSeq(slices.AppendSeq(fileIDs, maps.Keys(s.segments)), maps.Keys(s.largeCopies))
}
