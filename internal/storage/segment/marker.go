package segment

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/platform/buffer"
)

// checkMarker refuses the directory of another node or a newer release. It rewrites a marker that is missing or
// damaged, and one of an older format version, so that older releases refuse the directory.
func (s *Store) checkMarker(names []string) error {
	content, err := s.readNamedExtent(markerName, 0, 2*identitySize)
	raised := s.encodeMarker(prefixFormatVersion)
	s.hasPrefixes = bytes.Contains(content, raised[:identitySize])
	expected := s.encodeMarker(formatVersion)
	if s.hasPrefixes {
		expected = raised
	}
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

func (s *Store) encodeMarker(version uint32) []byte {
	return bytes.Repeat(s.identity.appendWithVersion(nil, version), 2)
}

// enablePrefixesFor raises the marker's version before the first record with a chosen prefix, which an older release
// would drop as damaged. It writes in place, so that a full disk cannot prevent it. It requires writerMutex.
func (s *Store) enablePrefixesFor(records []record) error {
	if s.hasPrefixes || !slices.ContainsFunc(records, record.hasChosenPrefix) {
		return nil
	}
	file, err := s.options.FS.OpenReadWrite(s.getPath(markerName), writeCategory)
	if err != nil {
		return s.classifyWriteError("open "+markerName, err)
	}
	defer file.Close()
	if _, err := file.WriteAt(s.encodeMarker(prefixFormatVersion), 0); err != nil {
		return s.classifyWriteError("write "+markerName, err)
	}
	if err := file.SyncData(); err != nil {
		return s.failDisk("fsync "+markerName, err)
	}
	s.hasPrefixes = true
	return nil
}

func (r record) hasChosenPrefix() bool {
	return !r.isPlacedByHash && len(r.Data) <= body.MaxChosenSize && body.ComputeStorageID(r.Data) != r.StorageID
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
