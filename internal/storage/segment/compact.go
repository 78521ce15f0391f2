package segment

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

const (
	// A segment with more than eagerGarbageFraction is always compacted, and one with less than
	// minGarbageFraction never: that would copy over 19 bytes for each byte freed.
	eagerGarbageFraction = 0.5
	minGarbageFraction   = 0.05
	// Garbage is freed to keep a tenth of the disk free. The root group moves data off a disk that has a fiftieth.
	freeSpaceDivisor = 10
	// segmentOverhead is what a segment without garbage occupies beyond its records.
	segmentOverhead = identitySize + footerTrailerSize + blockSize
)

var errSegmentInUse = errors.New("segment has copies that were not relocated")

// candidate is a segment that compaction could rewrite.
type candidate struct {
	fileID          uint32
	liveCount       int64
	garbageBytes    int64
	garbageFraction float64
	isRequired      bool // it is compacted even if the disk is within its target
}

func (s *Store) listCandidatesLocked() (candidates []candidate, spareBytes int64) {
	for fileID, usage := range s.segments {
		spareBytes += usage.spareBytes
		if usage.liveCount > 0 && usage.liveCount == usage.unreadableCount {
			continue // It may hold intact copies that cannot be relocated now.
		}
		garbageBytes := usage.fileBytes - usage.spareBytes - usage.liveBytes - usage.liveCount*recordOverhead - segmentOverhead
		fraction := float64(garbageBytes) / float64(max(1, usage.fileBytes))
		isDamaged := usage.damaged
		if usage.isPartial() {
			// Its file stays in any case, and a scan indexes no corrupt copy.
			garbageBytes, isDamaged = usage.scannedBytes-usage.liveBytes-usage.liveCount*recordHeaderSize, false
			fraction = float64(garbageBytes) / float64(max(1, usage.scannedBytes))
		} else if usage.sealed && usage.liveCount == 0 {
			garbageBytes, fraction = usage.fileBytes, 1
		}
		if fraction >= minGarbageFraction || isDamaged {
			isRequired := isDamaged || (usage.sealed && fraction > eagerGarbageFraction)
			candidates = append(candidates, candidate{fileID, usage.liveCount, garbageBytes, fraction, isRequired})
		}
	}
	return candidates, spareBytes
}

// planCompaction selects the sparsest segments until the disk would hold 1.25 times the live bytes and have its
// free space, once it misses that by a sixteenth of a segment. The margin absorbs the padding that compaction
// itself adds. A nearly full disk gives up all the garbage that is worth copying.
func planCompaction(candidates []candidate, stats Stats, spareBytes, segmentBytes int64) (plan []candidate) {
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(b.garbageFraction, a.garbageFraction), cmp.Compare(a.fileID, b.fileID))
	})
	excessBytes := max(stats.DiskBytes-spareBytes-stats.BodyBytes*5/4, stats.DiskBytes/freeSpaceDivisor+stats.FreeBytes/freeSpaceDivisor-stats.FreeBytes)
	if excessBytes <= segmentBytes/16 {
		excessBytes = 0
	}
	for _, next := range candidates {
		if next.isRequired || excessBytes > 0 || stats.FreeBytes < segmentBytes {
			plan = append(plan, next)
			excessBytes -= next.garbageBytes
		}
	}
	return plan
}

// Compact rewrites sparse segments, the active one included, and deletes them and replaced large files. It calls throttle,
// if not nil, before it copies each chunk of bodies. throttle may sleep; its error stops
// the compaction and is returned.
//
// Live copies go through the ordinary group commit. A segment is removed only when the index has
// no copy in it, so a crash or an error at any step leaves at worst a duplicate. Compact ends
// at a segment with unreadable copies, which stays until they are replaced, deleted or readable.
func (s *Store) Compact(throttle func(byteCount, bodyCount int) error) error {
	s.compactionMutex.Lock()
	defer s.compactionMutex.Unlock()
	_, plan := s.getStatsAndPlan()
	if err := s.executePlan(plan, throttle); !errors.Is(err, errSegmentInUse) {
		return err
	}
	return nil
}

// executePlan requires compactionMutex.
func (s *Store) executePlan(plan []candidate, throttle func(byteCount, bodyCount int) error) error {
	defer s.allocateReserve()
	if err := s.runWrite(func() error { return errors.Join(s.removeReplacedFiles(), s.sealIfPlanned(plan)) }); err != nil {
		return err
	}
	var fullErr error
	for len(plan) > 0 {
		selected := make(map[uint32]bool)
		for entryCount := int64(0); len(selected) < len(plan) && entryCount < maxCollectedEntries; {
			next := plan[len(selected)]
			selected[next.fileID] = true
			entryCount += next.liveCount
		}
		entries := s.collectEntries(func(fileID uint32) bool { return selected[fileID] })
		for _, planned := range plan[:len(selected)] {
			if fullErr != nil && s.isPunched(planned.fileID) {
				continue
			}
			switch err := s.compactSegment(planned.fileID, selectFileEntries(entries, planned.fileID), throttle); {
			case errors.Is(err, ErrFull):
				// This segment has a bad sector, or another program has taken the space of its garbage. The next ones give up theirs.
				fullErr = fmt.Errorf("compact %s: %w", formatSegmentName(planned.fileID), err)
			case err != nil: // After errSegmentInUse, reads of the next segments would probably fail too.
				return fmt.Errorf("compact %s: %w", formatSegmentName(planned.fileID), err)
			}
		}
		plan = plan[len(selected):]
	}
	return fullErr
}

// runWrite runs one step of a long operation, between which Close may proceed.
func (s *Store) runWrite(write func() error) error {
	s.writeBarrier.RLock()
	defer s.writeBarrier.RUnlock()
	if err := s.checkWritable(); err != nil {
		return err
	}
	return write()
}

func (s *Store) sealIfPlanned(plan []candidate) error {
	s.writerMutex.Lock()
	defer s.writerMutex.Unlock()
	if s.active != nil && slices.ContainsFunc(plan, func(planned candidate) bool { return planned.fileID == s.active.identity.fileID }) {
		return s.sealActiveSegment()
	}
	return nil
}

func compareFileID(stored entry, target uint32) int { return cmp.Compare(stored.fileID, target) }

func selectFileEntries(entries []entry, fileID uint32) []entry {
	start, _ := slices.BinarySearchFunc(entries, fileID, compareFileID)
	end, _ := slices.BinarySearchFunc(entries, fileID+1, compareFileID)
	return entries[start:end]
}

func (s *Store) compactSegment(fileID uint32, entries []entry, throttle func(byteCount, bodyCount int) error) error {
	if err := s.verifyFootersAround(fileID, throttle); err != nil {
		return err
	}
	for len(entries) > 0 {
		run, byteCount := scanRunLimits.selectRun(entries)
		entries = entries[len(run):]
		if throttle != nil {
			if err := throttle(byteCount, len(run)); err != nil {
				return err
			}
		}
		if err := s.runWrite(func() error { return s.relocateRun(run) }); err != nil {
			return err
		}
	}
	return s.runWrite(func() error { return s.removeSegment(fileID) })
}

// relocateRun makes room on a full filesystem in the segment of run. Small records free whole blocks only once they
// are relocated, so a run that still does not fit is halved. A single record gets the space of the reserve file.
func (s *Store) relocateRun(run []entry) error {
	err := s.readRun(run, s.relocateCopies)
	if !errors.Is(err, ErrFull) {
		return err
	}
	if !s.isPunched(run[0].fileID) {
		if punchErr := s.punchGarbage(run[0].fileID); punchErr != nil {
			return fmt.Errorf("%w; punch holes: %w", err, punchErr)
		}
		err = s.readRun(run, s.relocateCopies)
	}
	if errors.Is(err, ErrFull) && len(run) == 1 && s.releaseReserve() {
		err = s.readRun(run, s.relocateCopies)
	}
	if !errors.Is(err, ErrFull) || len(run) == 1 {
		return err
	}
	if err := s.relocateRun(run[:len(run)/2]); err != nil {
		return err
	}
	return s.relocateRun(run[len(run)/2:])
}

func (s *Store) relocateCopies(copies []loadedCopy) error {
	records := make([]record, 0, len(copies))
	for _, loaded := range copies {
		if !loaded.corrupt {
			records = append(records, record{Body: Body{StorageID: loaded.id, Data: loaded.data}, relocated: true})
		}
	}
	if len(records) == 0 {
		return nil
	}
	return s.commitBackgroundRecords(records)
}

// removeSegment needs no fsync: a segment that reappears after a crash holds only garbage.
func (s *Store) removeSegment(fileID uint32) error {
	s.mutex.RLock()
	usage := *s.segments[fileID]
	s.mutex.RUnlock()
	if !usage.sealed || usage.liveCount != 0 {
		return errSegmentInUse
	}
	if usage.isPartial() {
		return s.punchPartialSegment(fileID)
	}
	if err := s.removeDataFile(formatSegmentName(fileID), fileID); err != nil {
		return err
	}
	// A segment without a footer must not reappear without its marker.
	if s.mayBeUnsealed(fileID) && s.syncDirectory() == nil {
		s.clearUnsealed(fileID)
	}
	s.files.evictFile(fileID)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.segments, fileID)
	s.counters.DiskBytes -= usage.fileBytes
	return nil
}
