package segment

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/corvane/certkv/internal/platform/buffer"
)

// checkMarker refuses the directory of another node or a newer release. It rewrites a marker that is missing or
// damaged, and one of an older format version, so that older releases refuse the directory.
func (s *Store) checkMarker(names []string) error {
	expected := s.identity.appendTo(s.identity.appendTo(nil))
	content, err := s.readNamedExtent(markerName, 0, int64(len(expected)))
	if bytes.Equal(content, expected) {
		return nil
	}
	if err == nil {
		if err = s.identity.verify(content); errors.Is(err, errDamaged) {
			err = s.identity.verify(content[identitySize:])
		}
	}
	if err != nil && !errors.Is(err, ErrWrongDirectory) {
		s.options.Logger.Info("identifying the directory by its data files", "file", markerName, "error", err)
		err = s.verifyDataFiles(names)
	}
	if err != nil {
		return err
	}
	if err := s.syncAncestors(); err != nil {
		return err
	}
	return s.createFileAtomically(markerName, expected)
}

// verifyDataFiles fails if a data file has a foreign identity, or if none has an intact one and some are unreadable.
func (s *Store) verifyDataFiles(names []string) (readErr error) {
	isIdentified := false
	for _, name := range names {
		stored, isLarge := parseLargeName(name)
		if fileID, isSegment := parseSegmentName(name); isSegment {
			stored = entry{location: location{fileID: fileID}}
		} else if !isLarge {
			continue
		}
		content, err := s.readNamedExtent(name, int64(stored.size), int64(stored.size)+identitySize)
		if err == nil {
			err = s.identity.withFileID(stored.fileID).verify(content)
		}
		switch {
		case err == nil:
			isIdentified = true
		case errors.Is(err, ErrWrongDirectory):
			return fmt.Errorf("file %s: %w", name, err)
		case !isDamage(err):
			readErr = fmt.Errorf("file %s: %w", name, err)
		}
	}
	if isIdentified {
		return nil
	}
	return readErr
}

func (s *Store) readNamedExtent(name string, start, end int64) ([]byte, error) {
	file, err := s.openForRead(name, false)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, pooled, err := readExtent(file, start, end, false)
	defer buffer.Put(pooled)
	return bytes.Clone(content), err
}

// syncAncestors makes the path of a new directory durable.
func (s *Store) syncAncestors() error {
	filesystem := s.options.FS
	for child := s.options.Directory; filesystem.PathDir(child) != child; child = filesystem.PathDir(child) {
		parent, err := filesystem.OpenDir(filesystem.PathDir(child))
		if err == nil {
			err = errors.Join(parent.Sync(), parent.Close())
		}
		// This process cannot have created an entry in such a parent.
		if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS) {
			return nil
		}
		if err != nil {
			return fmt.Errorf("fsync the parent of %s: %w", child, err)
		}
	}
	return nil
}
