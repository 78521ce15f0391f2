package segment

import (
	"errors"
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

// isOrphanedUnsealedName reports whether name marks a segment that is absent from sortedNames.
func isOrphanedUnsealedName(name string, sortedNames []string) bool {
	segmentName, isUnsealedName := strings.CutSuffix(name, unsealedSuffix)
	_, hasSegment := slices.BinarySearch(sortedNames, segmentName)
	return isUnsealedName && !hasSegment
}
