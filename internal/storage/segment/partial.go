package segment

import (
	"errors"
	"io/fs"
	"slices"
	"syscall"
)

// Only its data gives the id of a record, so nobody can tell whether an unreadable block holds the last copy of a body.
// Compaction therefore never removes a partial segment. It relocates the indexed copies, and punches holes around the
// bytes that may belong to other records.

// byteRange excludes its end.
type byteRange struct{ start, end int64 }

// partialUsage is the part of segmentUsage that is zero unless the segment is partial.
type partialUsage struct {
	// retainedRanges may hold copies that the index lacks. They are in disk order.
	retainedRanges []byteRange
	scannedBytes   int64 // of the records that the last scan found, until compaction has freed them
	holeBytes      int64 // a part of fileBytes that Stats.DiskBytes excludes
}

// isPartial reports whether recovery could not read all of the segment.
func (u *segmentUsage) isPartial() bool { return len(u.retainedRanges) > 0 }

// findUnreadableGaps returns the gaps between the scanned records that overlap a block at one of the ascending
// unreadableOffsets. Records do not overlap, so each one that a read error has hidden lies within such a gap.
func findUnreadableGaps(scanned []entry, unreadableOffsets []int64, fileBytes int64) (gaps []byteRange) {
	gapStart := int64(identitySize)
	addGapUntil := func(gapEnd int64) {
		index, _ := slices.BinarySearch(unreadableOffsets, alignDown(gapStart))
		if gapStart < gapEnd && index < len(unreadableOffsets) && unreadableOffsets[index] < gapEnd {
			gaps = append(gaps, byteRange{gapStart, gapEnd})
		}
	}
	for _, stored := range scanned {
		start, end := stored.getExtent()
		addGapUntil(start)
		gapStart = end
	}
	addGapUntil(fileBytes)
	return gaps
}

func makePartialUsage(scanned []entry, retainedRanges []byteRange, info fs.FileInfo) (usage partialUsage) {
	if len(retainedRanges) == 0 {
		return usage
	}
	for _, stored := range scanned {
		usage.scannedBytes += recordHeaderSize + int64(stored.size)
	}
	usage.retainedRanges, usage.holeBytes = retainedRanges, countHoleBytes(info)
	return usage
}

func countHoleBytes(info fs.FileInfo) int64 {
	const statBlockBytes = 512
	if status, ok := info.Sys().(*syscall.Stat_t); ok {
		return max(0, info.Size()-status.Blocks*statBlockBytes)
	}
	return 0
}

func (s *Store) setPartialUsageLocked(fileID uint32, next partialUsage) {
	usage := s.segments[fileID]
	s.counters.DiskBytes += usage.holeBytes - next.holeBytes
	usage.partialUsage = next
}

// forceScan makes a start ignore any footer of a partial segment. eraseFooter cannot: the last bytes may be
// unreadable, or belong to a record.
func (s *Store) forceScan(fileID uint32) error {
	_, err := s.options.FS.Stat(s.getPath(formatUnsealedName(fileID)))
	if errors.Is(err, fs.ErrNotExist) {
		err = s.markUnsealed(fileID)
	}
	if err != nil {
		return err
	}
	return s.syncDirectory()
}

// punchPartialSegment replaces the removal of a segment without indexed copies.
func (s *Store) punchPartialSegment(fileID uint32) error {
	err := s.punchGarbage(fileID)
	if errors.Is(err, ErrFull) || errors.Is(err, ErrFailed) {
		return err
	}
	if err != nil {
		// The error must not stop the compaction of other segments. The next scrub leads to another attempt.
		s.options.Logger.Warn("cannot punch holes in a segment with unreadable blocks", "file_id", fileID, "error", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.segments[fileID].scannedBytes = 0
	return nil
}
