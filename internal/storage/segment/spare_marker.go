package segment

import (
	"fmt"
	"slices"
)

// A filesystem without free inodes cannot create a damage marker, but it can rename a file. So every directory has one
// empty spare file, whose name is a range of file ids that count as marked.

const spareMarkerPrefix = "RECHECK-"

// fileRange includes both of its ends. The zero fileRange is empty, because file ids start at 1.
type fileRange struct{ firstID, lastID uint32 }

func (r fileRange) contains(fileID uint32) bool { return r.firstID <= fileID && fileID <= r.lastID }

func (r fileRange) extend(fileID uint32) fileRange {
	if r == (fileRange{}) {
		return fileRange{fileID, fileID}
	}
	return fileRange{min(r.firstID, fileID), max(r.lastID, fileID)}
}

func (r fileRange) formatName() string {
	return fmt.Sprintf(spareMarkerPrefix+"%010d-%010d", r.firstID, r.lastID)
}

// loadSpareMarker finds the spare marker among names, or creates it. Only Open calls it.
func (s *Store) loadSpareMarker(names []string) {
	var found fileRange
	if slices.ContainsFunc(names, func(name string) bool {
		_, err := fmt.Sscanf(name, spareMarkerPrefix+"%d-%d", &found.firstID, &found.lastID)
		return err == nil && name == found.formatName()
	}) {
		s.markers.spareRange = found
		return
	}
	file, err := s.options.FS.Create(s.getPath(fileRange{}.formatName()), writeCategory)
	if err != nil {
		s.options.Logger.Warn("cannot create the spare damage marker", "error", err)
		return
	}
	_ = file.Close() // It has no content.
}

// renameSpareMarker requires the mutex of the markers, except in Open.
func (s *Store) renameSpareMarker(next fileRange) error {
	if next == s.markers.spareRange {
		return nil
	}
	if err := s.options.FS.Rename(s.getPath(s.markers.spareRange.formatName()), s.getPath(next.formatName())); err != nil {
		return err
	}
	s.markers.spareRange = next
	return s.syncDirectory()
}
