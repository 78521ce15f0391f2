package segment

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"
)

// An open descriptor keeps working after its file was removed, replaced or unmounted. So the store
// compares paths with the files that it opened.

var errFileChanged = errors.New("file was replaced or truncated")

// inode is zero for the files of an in-memory filesystem.
type inode struct{ device, number uint64 }

func getInode(info fs.FileInfo) inode {
	if status, ok := info.Sys().(*syscall.Stat_t); ok {
		return inode{uint64(status.Dev), status.Ino} //nolint:unconvert // The type of Dev differs by system.
	}
	return inode{}
}

func (s *Store) checkFile(name string, expected inode, minBytes int64) error {
	info, err := s.options.FS.Stat(s.getPath(name))
	if err == nil && (getInode(info) != expected || info.Size() < minBytes) {
		return errFileChanged
	}
	return err
}

// recordFixedFile adds name to the files of checkDirectory. Only Open calls it.
func (s *Store) recordFixedFile(name string) error {
	info, err := s.options.FS.Stat(s.getPath(name))
	if err == nil {
		s.fixedFiles[name] = getInode(info)
	}
	return err
}

// checkDirectory takes the store out of service unless its path still leads to the directory that it locked.
func (s *Store) checkDirectory() error {
	for name, expected := range s.fixedFiles {
		if err := s.checkFile(name, expected, 0); err != nil {
			return s.failDisk("check file "+name, fmt.Errorf("%w: %w", ErrDirectoryChanged, err))
		}
	}
	return nil
}

// checkSegment reports whether the segment's file is unchanged. If not, later reads open its path again, and
// compaction keeps exactly the copies that it finds there.
func (s *Store) checkSegment(fileID uint32) bool {
	s.mutex.RLock()
	usage, expected := s.segments[fileID], segmentUsage{}
	if usage != nil {
		expected = *usage
	}
	s.mutex.RUnlock()
	if usage == nil || s.checkFile(formatSegmentName(fileID), expected.inode, expected.fileBytes) == nil {
		return true
	}
	s.files.evictFile(fileID)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	usage.damaged = true
	return false
}

// CheckFiles finds the data files that were removed, replaced or truncated, and returns the number of files. The copies
// that those files have lost stop counting, and are reported to OnCorrupt. It also replaces a reserve file that
// compaction has released.
func (s *Store) CheckFiles() (fileCount int) {
	s.allocateReserveIfIdle()
	s.mutex.RLock()
	fileCount = len(s.segments) + len(s.largeCopies)
	s.mutex.RUnlock()
	changedSizes := map[uint32]int64{} // by file id
	for _, fileID := range s.selectFilesToCheck(fileCount) {
		s.mutex.RLock()
		stored, isLarge := s.largeCopies[fileID]
		s.mutex.RUnlock()
		if isLarge {
			s.checkExtent(stored, s.getFileSize(formatLargeName(stored)))
		} else if !s.checkSegment(fileID) {
			changedSizes[fileID] = s.getFileSize(formatSegmentName(fileID))
		}
	}
	if len(changedSizes) > 0 {
		s.checkSegmentCopies(changedSizes)
	}
	return fileCount
}

// checkSegmentCopies takes one chunk of the index at a time, because every segment may have changed.
func (s *Store) checkSegmentCopies(sizesByFileID map[uint32]int64) {
	isSelected := func(fileID uint32) bool {
		_, found := sizesByFileID[fileID]
		return found
	}
	var entries []entry
	for chunk, more := 0, true; more && s.checkWritable() == nil; chunk++ {
		s.mutex.RLock()
		entries, more = s.index.appendEntries(entries[:0], chunk, isSelected)
		s.mutex.RUnlock()
		for _, stored := range entries {
			s.checkExtent(stored, sizesByFileID[stored.fileID])
		}
	}
}

// getFileSize returns 0 if the stat call fails.
func (s *Store) getFileSize(name string) int64 {
	info, err := s.options.FS.Stat(s.getPath(name))
	if err != nil {
		return 0
	}
	return info.Size()
}

// checkExtent reads a copy that still counts, although it ends beyond fileBytes.
func (s *Store) checkExtent(stored entry, fileBytes int64) {
	if _, end := stored.getExtent(); fileBytes < end && s.Has(stored.id) {
		_, _ = s.Verify(stored.id) // It reports a failure to OnCorrupt.
	}
}
