package segment

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/platform/buffer"
	"github.com/corvane/certkv/internal/storage/diskqueue"
)

// maxCollectedEntries is the number of copies after which one pass over the index takes no further segment.
const maxCollectedEntries = 1 << 17

// runLimits end a run of records, which is read with one call.
type runLimits struct{ maxBytes, maxGapBytes int64 }

var scanRunLimits = runLimits{maxBytes: 1 << 20, maxGapBytes: 256 << 10}

// loadedCopy is a copy with its verified data, or one that is corrupt or unreadable.
type loadedCopy struct {
	entry
	data    []byte
	corrupt bool
}

// collectEntries returns the copies in the selected files, in disk order. It reads the index, not
// footers, so it also finds the copies of the active segment and of one whose footer is damaged.
func (s *Store) collectEntries(isSelected func(fileID uint32) bool) (entries []entry) {
	work := s.options.CPUThrottle.StartWork()
	for chunk, more := 0, true; more; chunk++ {
		s.mutex.RLock()
		entries, more = s.index.appendEntries(entries, chunk, isSelected)
		s.mutex.RUnlock()
		work.Pause()
	}
	slices.SortFunc(entries, func(a, b entry) int {
		work.CountComparison()
		return compareLocations(a, b)
	})
	return entries
}

func compareLocations(a, b entry) int {
	return cmp.Or(cmp.Compare(a.fileID, b.fileID), cmp.Compare(a.offset, b.offset))
}

func getRunExtent(run []entry) (start, end int64) {
	start, _ = run[0].getExtent()
	_, end = run[len(run)-1].getExtent()
	return start, end
}

// selectRun returns the first entries, at least one, that one read covers, and the size of that read.
func (l runLimits) selectRun(entries []entry) (run []entry, byteCount int) {
	start, end := entries[0].getExtent()
	count := 1
	for ; count < len(entries) && entries[count].fileID == entries[0].fileID; count++ {
		nextStart, nextEnd := entries[count].getExtent()
		if nextEnd-start > l.maxBytes || nextStart-end > l.maxGapBytes {
			break
		}
		end = nextEnd
	}
	return entries[:count], int(end - start)
}

// readRun passes to visit the copies of run that are still indexed. Their data is valid until it returns.
func (s *Store) readRun(run []entry, visit func([]loadedCopy) error) error {
	runStart, runEnd := getRunExtent(run)
	content, pooled, runErr := s.readFileExtent(run[0], runStart, runEnd, forVerification, diskqueue.Background)
	defer buffer.Put(pooled)
	copies := make([]loadedCopy, 0, len(run))
	for _, stored := range run {
		if current, _ := s.findCopy(stored.id); current != stored {
			continue
		}
		if start, end := stored.getExtent(); runErr == nil {
			if data, valid := s.identity.decodeCopy(stored, content[start-runStart:end-runStart]); valid {
				s.markReadable(stored)
				copies = append(copies, loadedCopy{entry: stored, data: data})
				continue
			}
		}
		// A read of this copy alone decides whether it is corrupt. Its buffer is not recycled.
		switch current, data, _, err := s.readBody(stored.id, forVerification, diskqueue.Background); {
		case err == nil:
			copies = append(copies, loadedCopy{entry: current, data: data})
		case errors.Is(err, body.ErrCorrupt):
			copies = append(copies, loadedCopy{entry: stored, corrupt: true})
		case !errors.Is(err, ErrNotFound):
			return err
		}
	}
	return visit(copies)
}

// Scrub re-hashes copies in disk order from cursor (0 is the start), drops the corrupt ones, repairs trees, and
// calls visit after each. visit runs without locks and may sleep; its error stops the scan and is returned.
// Files that are created during the scan are left to the next one.
func (s *Store) Scrub(cursor uint32, visit func(ScrubResult) error) error {
	s.reloadPartialSegments()
	unverifiedIDs := s.listUnverifiedFooters()
	s.mutex.RLock()
	lastFileID := s.lastFileID
	s.mutex.RUnlock()
	for cursor <= lastFileID {
		rangeEnd := min(s.findScrubRangeEnd(cursor), lastFileID)
		entries := s.collectEntries(func(fileID uint32) bool { return cursor <= fileID && fileID <= rangeEnd })
		for _, fileID := range unverifiedIDs {
			if fileID < cursor || fileID > rangeEnd {
				continue
			}
			// The visits between two footers pace their verification.
			count, _ := slices.BinarySearchFunc(entries, fileID, compareFileID)
			if err := s.scrubEntries(entries[:count], visit); err != nil {
				return err
			}
			entries = entries[count:]
			s.scrubFooter(fileID)
		}
		if err := s.scrubEntries(entries, visit); err != nil {
			return err
		}
		cursor = rangeEnd + 1
	}
	if s.isClosed() {
		return ErrClosed
	}
	return nil
}

func (s *Store) scrubEntries(entries []entry, visit func(ScrubResult) error) error {
	for len(entries) > 0 && !s.isClosed() {
		run, _ := scanRunLimits.selectRun(entries)
		entries = entries[len(run):]
		if err := s.readRun(run, func(copies []loadedCopy) error { return s.verifyHashes(copies, run[0].fileID, visit) }); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) isClosed() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.closed
}

// findScrubRangeEnd returns the last file id of a range from cursor with about maxCollectedEntries copies.
func (s *Store) findScrubRangeEnd(cursor uint32) uint32 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	var entryCount int64
	for _, fileID := range slices.Sorted(maps.Keys(s.segments)) {
		if fileID >= cursor {
			entryCount += s.segments[fileID].liveCount
			if entryCount >= maxCollectedEntries {
				return fileID
			}
		}
	}
	return s.lastFileID
}

func (s *Store) verifyHashes(copies []loadedCopy, cursor uint32, visit func(ScrubResult) error) error {
	for _, loaded := range copies {
		if !loaded.corrupt {
			if _, err := s.verifyData(loaded.entry, loaded.data); err != nil {
				loaded.corrupt = s.dropCorruptCopy(loaded.entry, err)
			}
		}
		if err := visit(ScrubResult{loaded.id, int(loaded.size), loaded.corrupt, cursor}); err != nil {
			return err
		}
	}
	return nil
}
