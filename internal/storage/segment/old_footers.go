package segment

import (
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/corvane/certkv/internal/cluster/body"
)

// Any segment that release 77eb4b2 failed to seal can end with a value that imitates a footer. Only a scan of the whole
// segment tells, which would delay a start by hours. So a start believes the footers, and each is verified once:
// by a scrub, or before compaction destroys a record because of it.

// verifiedFootersName exists once no footer is left to verify.
const verifiedFootersName = "FOOTERS-VERIFIED"

// oldFooters is guarded by compactionMutex, except in Open.
type oldFooters struct {
	isComplete    bool
	unverifiedIDs map[uint32]bool
	// replacingIDs has, by segment, the unverified segments whose entries replaced its copies in the index.
	replacingIDs map[uint32]map[uint32]bool
}

func newOldFooters(names []string) oldFooters {
	return oldFooters{slices.Contains(names, verifiedFootersName), map[uint32]bool{}, map[uint32]map[uint32]bool{}}
}

// admitUnverifiedLocked reports whether an entry of an unverified footer may enter the index. It replaces no large
// copy, whose file would be removed.
func (s *Store) admitUnverifiedLocked(listed entry) bool {
	previous, found := s.index.getLocation(listed.id)
	if found && !previous.isLarge() {
		if s.oldFooters.replacingIDs[previous.fileID] == nil {
			s.oldFooters.replacingIDs[previous.fileID] = map[uint32]bool{}
		}
		s.oldFooters.replacingIDs[previous.fileID][listed.fileID] = true
	}
	return !found || !previous.isLarge()
}

// verifyFootersAround verifies each footer that can make a record of the segment look like garbage. throttle may be nil.
func (s *Store) verifyFootersAround(fileID uint32, throttle func(byteCount, bodyCount int) error) error {
	for _, candidateID := range append(slices.Sorted(maps.Keys(s.oldFooters.replacingIDs[fileID])), fileID) {
		if !s.oldFooters.unverifiedIDs[candidateID] {
			continue
		}
		if throttle != nil {
			if err := throttle(int(s.options.SegmentBytes), 0); err != nil {
				return err
			}
		}
		if err := s.verifyFooter(candidateID); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) listUnverifiedFooters() []uint32 {
	s.compactionMutex.Lock()
	defer s.compactionMutex.Unlock()
	return slices.Sorted(maps.Keys(s.oldFooters.unverifiedIDs))
}

func (s *Store) scrubFooter(fileID uint32) {
	s.compactionMutex.Lock()
	defer s.compactionMutex.Unlock()
	if err := s.verifyFooter(fileID); err != nil {
		s.options.Logger.Warn("cannot verify a segment's footer", "file_id", fileID, "error", err)
	}
}

// verifyFooter indexes the records that an unverified footer has hidden. It requires compactionMutex.
func (s *Store) verifyFooter(fileID uint32) error {
	if !s.oldFooters.unverifiedIDs[fileID] {
		return nil
	}
	unlisted, absent, err := s.compareFooter(fileID)
	if len(absent) > 0 {
		for _, replacingID := range slices.Sorted(maps.Keys(s.oldFooters.replacingIDs[fileID])) {
			if replacingID != fileID {
				err = errors.Join(err, s.verifyFooter(replacingID))
			}
		}
		err = errors.Join(err, s.restoreReplacedCopies(absent))
	}
	if err == nil && len(unlisted) > 0 {
		err = s.runWrite(func() error { return s.reloadByScan(fileID) })
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	delete(s.oldFooters.unverifiedIDs, fileID)
	s.recordVerifiedFooters()
	return nil
}

func (s *Store) reloadByScan(fileID uint32) error {
	if err := s.markUnsealed(fileID); err != nil {
		return err
	}
	if err := s.syncDirectory(); err != nil {
		return err
	}
	_, err := s.loadSegment(fileID, nil, true)
	return err
}

// restoreReplacedCopies drops the entries that name no intact record, and indexes other copies of their bodies.
func (s *Store) restoreReplacedCopies(absent []entry) error {
	isAbsent := map[body.StorageID]bool{}
	for _, listed := range absent {
		isAbsent[listed.id] = true
	}
	s.mutex.RLock()
	fileIDs := slices.Sorted(maps.Keys(s.segments))
	s.mutex.RUnlock()
	candidates := slices.Clone(absent)
	for _, fileID := range slices.Backward(fileIDs) {
		if fileID != absent[0].fileID {
			listed, _ := s.preloadFooter(formatSegmentName(fileID), nil)
			candidates = append(candidates, slices.DeleteFunc(listed, func(stored entry) bool { return !isAbsent[stored.id] })...)
		}
	}
	for index, candidate := range candidates {
		err := s.runWrite(func() error {
			publishErr := s.publishCopies([]entry{candidate}, func(int) bool {
				_, found := s.index.getLocation(candidate.id)
				return !found && index >= len(absent)
			})
			return errors.Join(publishErr, s.readRun([]entry{candidate}, func([]loadedCopy) error { return nil }))
		})
		if errors.Is(err, ErrClosed) { // After a read error, the copy counts as unreadable, and its segment stays.
			return err
		}
	}
	return nil
}

func (s *Store) recordVerifiedFooters() {
	if s.oldFooters.isComplete || len(s.oldFooters.unverifiedIDs) > 0 {
		return
	}
	s.oldFooters = oldFooters{isComplete: true}
	if file, err := s.options.FS.Create(s.getPath(verifiedFootersName), writeCategory); err == nil { // Otherwise the next process verifies them again.
		_ = file.Close() // It has no content.
	}
}

// compareFooter returns the intact records that a segment's footer lacks, and its entries without an intact record.
func (s *Store) compareFooter(fileID uint32) (unlisted, absent []entry, err error) {
	listed, _ := s.preloadFooter(formatSegmentName(fileID), nil)
	info, err := s.options.FS.Stat(s.getPath(formatSegmentName(fileID)))
	if err != nil {
		return nil, nil, err
	}
	segment := &segmentWriter{identity: s.identity.withFileID(fileID), fileBytes: info.Size()}
	content, _, err := s.readWholeSegment(segment)
	if err != nil {
		return nil, nil, err
	}
	scanned := segment.identity.scanRecords(content)
	return subtractEntries(scanned, listed), subtractEntries(listed, scanned), nil
}

func subtractEntries(entries, excluded []entry) []entry {
	isExcluded := make(map[entry]bool, len(excluded))
	for _, stored := range excluded {
		isExcluded[stored] = true
	}
	return slices.DeleteFunc(slices.Clone(entries), func(stored entry) bool { return isExcluded[stored] })
}
