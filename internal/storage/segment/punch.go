package segment

import (
	"fmt"
	"slices"
)

// punchGarbage frees the blocks of a sealed segment that hold no indexed copy, without needing free space. Otherwise a
// compaction could never finish once other nodes or programs on the filesystem have taken the reserve.
// It requires compactionMutex.
func (s *Store) punchGarbage(fileID uint32) error {
	entries := s.collectEntries(func(candidateID uint32) bool { return candidateID == fileID })
	entries = slices.Compact(entries) // A bucket split between two chunks can repeat an entry.
	s.mutex.RLock()
	usage := *s.segments[fileID]
	// A sealed segment gains no copy, so equal counts prove that entries lacks none.
	entries = slices.DeleteFunc(entries, func(stored entry) bool {
		current, _ := s.index.getLocation(stored.hash)
		return current != stored.location
	})
	s.mutex.RUnlock()
	if !usage.sealed || int64(len(entries)) != usage.liveCount || !s.checkSegment(fileID) {
		return fmt.Errorf("%s has changed", formatSegmentName(fileID))
	}
	// The footer still lists the punched records, so a start must scan the segment instead.
	if !s.mayBeUnsealed(fileID) {
		if err := s.markUnsealed(fileID); err != nil {
			return err
		}
	}
	if err := s.syncDirectory(); err != nil {
		return err
	}
	file, err := s.options.FS.OpenReadWrite(s.getPath(formatSegmentName(fileID)), writeCategory)
	if err != nil {
		return err
	}
	defer file.Close()
	garbageStart := int64(identitySize)
	punchUntil := func(garbageEnd int64) {
		if start, end := alignUp(garbageStart), alignDown(garbageEnd); start < end && err == nil {
			err = punchHole(file, start, end-start)
		}
	}
	for _, stored := range entries {
		start, end := stored.getExtent()
		punchUntil(start)
		garbageStart = end
	}
	punchUntil(usage.fileBytes)
	// ext4 reuses the blocks only after its journal has committed.
	if err := file.Sync(); err != nil {
		return s.failDisk("fsync "+formatSegmentName(fileID), err)
	}
	return err
}
