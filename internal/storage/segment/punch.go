package segment

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// punchGarbage frees the blocks of a sealed segment that hold no indexed copy and no retained range, without needing free space. Otherwise a
// compaction could never finish once other nodes or programs on the filesystem have taken the reserve.
// It requires compactionMutex.
func (s *Store) punchGarbage(fileID uint32) error {
	entries := s.collectEntries(func(candidateID uint32) bool { return candidateID == fileID })
	entries = slices.Compact(entries) // A bucket split between two chunks can repeat an entry.
	s.mutex.RLock()
	usage := *s.segments[fileID]
	// A sealed segment gains no copy, so equal counts prove that entries lacks none.
	entries = slices.DeleteFunc(entries, func(stored entry) bool {
		current, _ := s.index.getLocation(stored.id)
		return current != stored.location
	})
	s.mutex.RUnlock()
	if !usage.sealed || int64(len(entries)) != usage.liveCount || !s.checkSegment(fileID) {
		return fmt.Errorf("%s has changed", formatSegmentName(fileID))
	}
	file, err := s.options.FS.OpenReadWrite(s.getPath(formatSegmentName(fileID)), writeCategory)
	if err != nil {
		return err
	}
	defer file.Close()
	if usage.isPartial() {
		err = s.forceScan(fileID)
	} else {
		err = s.eraseFooter(file, usage.fileBytes, entries)
	}
	if err != nil {
		return err
	}
	garbageStart := int64(identitySize)
	punchUntil := func(garbageEnd int64) {
		if start, end := alignUp(garbageStart), alignDown(garbageEnd); start < end && err == nil {
			err = punchHole(file, start, end-start)
		}
	}
	for _, used := range listUsedRanges(entries, usage.retainedRanges) {
		punchUntil(used.start)
		garbageStart = max(garbageStart, used.end)
	}
	punchUntil(usage.fileBytes)
	// ext4 reuses the blocks only after its journal has committed.
	if err := file.Sync(); err != nil {
		return s.failDisk("fsync "+formatSegmentName(fileID), err)
	}
	info, statErr := file.Stat()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if usage.isPartial() && statErr == nil {
		usage.holeBytes = countHoleBytes(info)
		s.setPartialUsageLocked(fileID, usage.partialUsage)
	}
	if err == nil {
		s.segments[fileID].punchedLiveCount = usage.liveCount
	}
	return err
}

// listUsedRanges sorts by start. A retained range contains the live copies that have become unreadable since an earlier scan.
func listUsedRanges(live []entry, retainedRanges []byteRange) []byteRange {
	ranges := slices.Clone(retainedRanges)
	for _, stored := range live {
		start, end := stored.getExtent()
		ranges = append(ranges, byteRange{start, end})
	}
	slices.SortFunc(ranges, func(a, b byteRange) int { return cmp.Compare(a.start, b.start) })
	return ranges
}

// eraseFooter makes a start scan the segment, because its footer would list the punched records. It zeroes the trailer in
// place: a full XFS filesystem cannot create even an empty marker file. live is in disk order.
func (s *Store) eraseFooter(file vfs.File, fileBytes int64, live []entry) error {
	start := fileBytes - footerTrailerSize
	if len(live) > 0 {
		if _, end := live[len(live)-1].getExtent(); end > start {
			return nil // The segment has no footer.
		}
	}
	if err := punchHole(file, start, footerTrailerSize); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return s.failDisk("fsync an erased footer", err)
	}
	return nil
}

// isPunched reports whether the segment has lost no copy since punchGarbage, which would then free nothing.
func (s *Store) isPunched(fileID uint32) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	usage := s.segments[fileID]
	return usage.liveCount > 0 && usage.liveCount == usage.punchedLiveCount
}
