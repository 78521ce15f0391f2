package segment

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
)

// A value can equal any footer, and a crash or a short write can leave it at the end of a segment. So an empty
// file beside the segment, which no value can influence, says that the segment has no footer yet.

func formatUnsealedName(fileID uint32) string { return formatSegmentName(fileID) + unsealedSuffix }

// markUnsealed needs an fsync of the directory before the segment's first write.
func (s *Store) markUnsealed(fileID uint32) error {
	file, err := s.createFile(formatUnsealedName(fileID))
	if err == nil {
		_ = file.Close() // It has no content.
	}
	return err
}

func (s *Store) clearUnsealed(fileID uint32) {
	_ = s.removeFile(formatUnsealedName(fileID)) // Otherwise the next start scans the segment, and removes the file.
}

func (s *Store) mayBeUnsealed(fileID uint32) bool {
	_, err := s.options.FS.Stat(s.getPath(formatUnsealedName(fileID)))
	return !errors.Is(err, fs.ErrNotExist)
}

// markImitatedFooter marks the newest segment if its footer is a part of a value. Release 77eb4b2 wrote no
// unsealed files, and cannot have been the last to open a directory with chosen prefixes. loadSegment handles read errors.
func (s *Store) markImitatedFooter(sortedNames []string) error {
	var fileID uint32
	for _, name := range sortedNames {
		if parsedID, isSegment := parseSegmentName(name); isSegment {
			fileID = parsedID
		}
	}
	if s.hasPrefixes || fileID == 0 || !s.hasUnlistedRecord(fileID) {
		return nil
	}
	if err := s.markUnsealed(fileID); err != nil {
		return fmt.Errorf("file %s: %w", formatUnsealedName(fileID), err)
	}
	return s.syncDirectory()
}

// hasUnlistedRecord reports whether a segment ends like a footer that lacks one of its intact records.
func (s *Store) hasUnlistedRecord(fileID uint32) bool {
	if _, hasFooter := s.preloadFooter(formatSegmentName(fileID), nil); !hasFooter {
		return false
	}
	unlisted, _, _ := s.compareFooter(fileID) // After an error, it finds no record.
	return len(unlisted) > 0
}

// isOrphanedUnsealedName reports whether name marks a segment that is absent from sortedNames.
func isOrphanedUnsealedName(name string, sortedNames []string) bool {
	segmentName, isUnsealedName := strings.CutSuffix(name, unsealedSuffix)
	_, hasSegment := slices.BinarySearch(sortedNames, segmentName)
	return isUnsealedName && !hasSegment
}
