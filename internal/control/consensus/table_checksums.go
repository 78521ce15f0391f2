package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/control/consensus/wal"
	"github.com/corvane/certkv/internal/platform/buffer"
)

const (
	checksumsSuffix   = ".crc"
	checksumPageBytes = 4096
)

// checksummedFS keeps a file of page checksums beside each table, and verifies every read against it. Pebble's
// checksums are inside their blocks, so a block of an older table passes them.
type checksummedFS struct {
	vfs.FS
	// checksumsByPath has no entry for a table without an intact checksum file, which is read unverified.
	checksumsByPath sync.Map
}

func (fs *checksummedFS) Unwrap() vfs.FS { return fs.FS }

func getChecksumsPath(path string) (checksumsPath string, isTable bool) {
	stem, isTable := strings.CutSuffix(path, tableSuffix)
	return stem + checksumsSuffix, isTable
}

func (fs *checksummedFS) getChecksums(path string) (checksums []byte, isKnown bool) {
	value, _ := fs.checksumsByPath.Load(path)
	checksums, isKnown = value.([]byte)
	return checksums, isKnown
}

func (fs *checksummedFS) loadChecksums(path string) (isKnown bool, err error) {
	if _, isKnown := fs.getChecksums(path); isKnown {
		return true, nil
	}
	checksumsPath, _ := getChecksumsPath(path)
	data, err := wal.ReadDamagedFile(fs.FS, checksumsPath)
	if !hasValidChecksum(data) {
		return false, err
	}
	fs.checksumsByPath.Store(path, stripChecksum(data))
	return true, nil
}

// hasUnverifiedTable reports a table in the MANIFEST that has no intact checksum file.
func (s *Store) hasUnverifiedTable() bool {
	paths, _ := s.listTablePaths() // It fails only with options.
	return slices.ContainsFunc(paths, func(path string) bool {
		isKnown, _ := s.tables.loadChecksums(path) // After an error, the table counts as unverified.
		return !isKnown
	})
}

func (fs *checksummedFS) saveChecksums(path string, checksums []byte) error {
	fs.checksumsByPath.Store(path, checksums)
	checksumsPath, _ := getChecksumsPath(path)
	return writeSyncedFile(fs.FS, checksumsPath, prependChecksum(checksums))
}

func writeSyncedFile(fs vfs.FS, path string, data []byte) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}

// addMissingChecksums protects a table of an earlier release, or one with a damaged checksum file, from now on.
func (fs *checksummedFS) addMissingChecksums(path string, table io.ReaderAt, byteCount int64) error {
	if _, isKnown := fs.getChecksums(path); isKnown {
		return nil
	}
	var hasher pageHasher
	if _, err := io.Copy(&hasher, io.NewSectionReader(table, 0, byteCount)); err != nil {
		return err
	}
	_ = fs.saveChecksums(path, hasher.checksums) // A full disk says nothing about the table.
	return nil
}

func (fs *checksummedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if _, isTable := getChecksumsPath(path); err != nil || !isTable {
		return file, err
	}
	return &hashedTable{File: file, fs: fs, path: path}, nil
}

func (fs *checksummedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	_, isTable := getChecksumsPath(path)
	if isTable {
		if _, err := fs.loadChecksums(path); isResourceShortage(err) {
			return nil, err
		}
	}
	file, err := fs.FS.Open(path, options...)
	if err != nil || !isTable {
		return file, err
	}
	return &verifiedTable{file, fs, path}, nil
}

// Link gives an ingested table its name in the store, or adds a table to a checkpoint, which does not outlast the process.
func (fs *checksummedFS) Link(oldPath, newPath string) error {
	if _, err := fs.loadChecksums(oldPath); isResourceShortage(err) {
		return err
	}
	checksums, isKnown := fs.getChecksums(oldPath)
	if err := fs.FS.Link(oldPath, newPath); err != nil || !isKnown {
		return err
	}
	if isInCheckpoint(fs, newPath) {
		fs.checksumsByPath.Store(newPath, checksums)
		return nil
	}
	return fs.saveChecksums(newPath, checksums)
}

func (fs *checksummedFS) RemoveAll(directoryPath string) error {
	for path := range fs.checksumsByPath.Range {
		if fs.PathDir(path.(string)) == directoryPath {
			fs.checksumsByPath.Delete(path)
		}
	}
	return fs.FS.RemoveAll(directoryPath)
}

func (fs *checksummedFS) Remove(path string) error {
	if checksumsPath, isTable := getChecksumsPath(path); isTable {
		fs.checksumsByPath.Delete(path)
		_ = fs.FS.Remove(checksumsPath) // A table of an earlier release has none.
	}
	return fs.FS.Remove(path)
}

// removeOrphanedChecksums precedes the opening of a store. A power loss or an earlier release can leave such files.
func (fs *checksummedFS) removeOrphanedChecksums(storePath string) {
	names, _ := fs.List(storePath) // Pebble reports the error.
	slices.Sort(names)
	for _, name := range names {
		stem, isChecksums := strings.CutSuffix(name, checksumsSuffix)
		if _, hasTable := slices.BinarySearch(names, stem+tableSuffix); isChecksums && !hasTable {
			_ = fs.FS.Remove(fs.PathJoin(storePath, name)) // A new table of that name would replace it.
		}
	}
}

// pageHasher computes the CRC-32 of each page of what is written to it. The last page may be partial.
type pageHasher struct {
	checksums []byte
	byteCount int
}

func (h *pageHasher) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		pageOffset := h.byteCount % checksumPageBytes
		if pageOffset == 0 {
			h.checksums = binary.BigEndian.AppendUint32(h.checksums, 0)
		}
		last, count := h.checksums[len(h.checksums)-crc32.Size:], min(len(rest), checksumPageBytes-pageOffset)
		binary.BigEndian.PutUint32(last, crc32.Update(binary.BigEndian.Uint32(last), crc32.IEEETable, rest[:count]))
		rest, h.byteCount = rest[count:], h.byteCount+count
	}
	return len(data), nil
}

// hashedTable is written sequentially. Pebble closes it before the MANIFEST names it.
type hashedTable struct {
	vfs.File
	fs     *checksummedFS
	path   string
	hasher pageHasher
}

func (t *hashedTable) Write(data []byte) (int, error) {
	_, _ = t.hasher.Write(data) // It never fails.
	return t.File.Write(data)
}

// Close syncs the directory, because Pebble skips that if another flush or compaction has done so since Create.
func (t *hashedTable) Close() error {
	return errors.Join(t.File.Close(), t.fs.saveChecksums(t.path, t.hasher.checksums), wal.SyncDirectory(t.fs.FS, t.fs.PathDir(t.path)))
}

type verifiedTable struct {
	vfs.File
	fs   *checksummedFS
	path string
}

func (t *verifiedTable) ReadAt(data []byte, offset int64) (int, error) {
	checksums, isKnown := t.fs.getChecksums(t.path)
	if !isKnown {
		return t.File.ReadAt(data, offset)
	}
	firstPage, pageOffset := offset/checksumPageBytes, int(offset%checksumPageBytes)
	pages := buffer.Get((pageOffset + len(data) + checksumPageBytes - 1) / checksumPageBytes * checksumPageBytes)
	defer buffer.Put(pages)
	count, err := t.File.ReadAt(pages, firstPage*checksumPageBytes)
	if count < pageOffset+len(data) || err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	var hasher pageHasher
	_, _ = hasher.Write(pages[:count]) // It never fails.
	if !bytes.HasPrefix(checksums[min(int(firstPage)*crc32.Size, len(checksums)):], hasher.checksums) {
		return 0, fmt.Errorf("table=%s does not match its page checksums at offset=%d length=%d: %w", t.path, offset, len(data), errStoreDamaged)
	}
	return copy(data, pages[pageOffset:]), nil
}
