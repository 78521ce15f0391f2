package segment

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	// maxCheckedLargeFiles get a stat call in one CheckFiles, which takes about 7 µs each.
	maxCheckedLargeFiles = 4096
	// A later change of the directory may have the same modification time as one that is younger than this.
	timestampResolution = 2 * time.Second
)

// largeFileChecks is the progress of CheckFiles through more than maxCheckedLargeFiles files.
type largeFileChecks struct {
	maxStatCount int // maxCheckedLargeFiles, except in tests

	mutex sync.Mutex
	// pending is the rest of the current cycle through all large copies.
	pending []entry
	// listedModTime is that of the directory before its last listing, or zero.
	listedModTime time.Time
}

// selectLargeCopiesToCheck returns the next part of the cycle, and the copies whose files have left the directory.
func (s *Store) selectLargeCopiesToCheck(largeCount int) []entry {
	checks := &s.largeChecks
	checks.mutex.Lock()
	defer checks.mutex.Unlock()
	isPartial := largeCount > checks.maxStatCount
	if len(checks.pending) == 0 || !isPartial {
		s.mutex.RLock()
		checks.pending = slices.AppendSeq(make([]entry, 0, len(s.largeCopies)), maps.Values(s.largeCopies))
		s.mutex.RUnlock()
	}
	selected := checks.pending
	if !isPartial {
		checks.pending = nil
		return selected
	}
	count := min(len(selected), checks.maxStatCount)
	checks.pending = selected[count:]
	return slices.Concat(selected[:count], s.findUnlistedLargeCopies())
}

// findUnlistedLargeCopies lists the directory only if it has changed. After an error, the next call tries again.
func (s *Store) findUnlistedLargeCopies() (unlisted []entry) {
	info, err := s.options.FS.Stat(s.options.Directory)
	if err != nil || info.ModTime().Equal(s.largeChecks.listedModTime) {
		return nil
	}
	isSettled := time.Since(info.ModTime()).Abs() > timestampResolution
	names, err := s.options.FS.List(s.options.Directory)
	if err != nil {
		return nil
	}
	if isSettled {
		s.largeChecks.listedModTime = info.ModTime()
	}
	isListed := make(map[uint32]bool, len(names))
	for _, name := range names {
		number, _, _ := strings.Cut(name, "-")
		if fileID, err := strconv.ParseUint(number, 10, 32); err == nil && strings.HasSuffix(name, largeSuffix) {
			isListed[uint32(fileID)] = true
		}
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for fileID, stored := range s.largeCopies {
		if !isListed[fileID] {
			unlisted = append(unlisted, stored)
		}
	}
	return unlisted
}
