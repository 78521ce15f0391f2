package segment

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// Open indexes copies without reading them, so one that was found corrupt or unreadable would count again after a
// restart. An empty marker file beside its data file makes Open verify that file's copies.
const damageMarkerSuffix = ".damaged"

// damageMarkers has the ids of the data files that have a marker. Its mutex precedes Store.mutex.
type damageMarkers struct {
	mutex      sync.Mutex
	fileIDs    map[uint32]bool
	spareRange fileRange // in the name of the spare marker
}

func formatDamageMarkerName(fileID uint32) string {
	return fmt.Sprintf("%010d%s", fileID, damageMarkerSuffix)
}

func (s *Store) createDamageMarker(fileID uint32, cause error) {
	s.markers.mutex.Lock()
	defer s.markers.mutex.Unlock()
	if s.markers.fileIDs[fileID] || errors.Is(cause, fs.ErrNotExist) || s.isClosed() {
		return
	}
	file, err := s.options.FS.Create(s.getPath(formatDamageMarkerName(fileID)), writeCategory)
	if err == nil {
		s.markers.fileIDs[fileID] = true
		err = errors.Join(file.Close(), s.syncDirectory())
	} else {
		err = s.renameSpareMarker(s.markers.spareRange.extend(fileID))
	}
	if err != nil {
		s.options.Logger.Debug("cannot create a damage marker", "file_id", fileID, "error", err)
	}
}

func (s *Store) removeDamageMarker(fileID uint32) error {
	s.markers.mutex.Lock()
	defer s.markers.mutex.Unlock()
	if !s.markers.fileIDs[fileID] {
		return nil
	}
	delete(s.markers.fileIDs, fileID)
	return s.removeFile(formatDamageMarkerName(fileID))
}

// verifyMarkedFiles re-hashes the copies of each file that has a marker among names, and removes the markers of the
// files that are intact or absent. Only Open calls it.
func (s *Store) verifyMarkedFiles(names []string) error {
	for _, name := range names {
		if number, err := strconv.ParseUint(strings.TrimSuffix(name, damageMarkerSuffix), 10, 32); err == nil && name == formatDamageMarkerName(uint32(number)) {
			s.markers.fileIDs[uint32(number)] = true
		}
	}
	s.loadSpareMarker(names)
	if len(s.markers.fileIDs) == 0 && s.markers.spareRange == (fileRange{}) {
		return nil
	}
	isDamaged, unmarked := map[uint32]bool{}, fileRange{}
	entries := s.collectEntries(func(fileID uint32) bool { return s.markers.fileIDs[fileID] || s.markers.spareRange.contains(fileID) })
	err := s.scrubEntries(entries, func(result ScrubResult) error {
		isDamaged[result.Cursor] = isDamaged[result.Cursor] || result.Corrupt
		if result.Corrupt && !s.markers.fileIDs[result.Cursor] {
			unmarked = unmarked.extend(result.Cursor)
		}
		return nil
	})
	if err == nil {
		_ = s.renameSpareMarker(unmarked) // A wider range only costs the next start more reads.
	}
	for _, fileID := range slices.Sorted(maps.Keys(s.markers.fileIDs)) {
		if err == nil && !isDamaged[fileID] {
			err = s.removeDamageMarker(fileID)
		}
	}
	return err
}
