package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/platform/fileutil"
)

// Pebble takes any invalid record of a MANIFEST for a torn write: it ignores the rest of the file, and deletes the
// tables that the rest names. A length file beside each MANIFEST therefore records how much of it was synced.
// An invalid record within that length is damage, and the store must not open.
const (
	manifestPrefix  = "MANIFEST-"
	lengthPrefix    = "LENGTH-"
	lengthFileBytes = crc32.Size + 8
)

// syncedManifest is the part of a MANIFEST that no crash can have torn.
type syncedManifest struct {
	path   string
	length int64
}

func getLengthPath(fs vfs.FS, path string) (lengthPath string, isManifest bool) {
	number, isManifest := strings.CutPrefix(fs.PathBase(path), manifestPrefix)
	return fs.PathJoin(fs.PathDir(path), lengthPrefix+number), isManifest
}

// hasLengthFile is false for a store of format 1, whose MANIFEST may have lost records without a trace.
func hasLengthFile(fs vfs.FS, storePath string) bool {
	names, _ := fs.List(storePath)
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, lengthPrefix) })
}

func prependChecksum(data []byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(data)), data...)
}

func hasValidChecksum(data []byte) bool {
	return len(data) >= crc32.Size && binary.BigEndian.Uint32(data) == crc32.ChecksumIEEE(data[crc32.Size:])
}

func stripChecksum(data []byte) []byte { return data[crc32.Size:] }

func encodeLength(length int64) []byte {
	return prependChecksum(binary.BigEndian.AppendUint64(nil, uint64(length)))
}

// manifestFile updates the length file after each sync.
type manifestFile struct {
	vfs.File
	lengthFile vfs.File
	written    syncedManifest
	synced     *atomic.Pointer[syncedManifest]
}

func (f *manifestFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	f.written.length += int64(count)
	return count, err
}

func (f *manifestFile) Sync() error {
	if err := f.File.Sync(); err != nil {
		return err
	}
	f.synced.Store(new(f.written))
	if _, err := f.lengthFile.WriteAt(encodeLength(f.written.length), 0); err != nil {
		return err
	}
	return f.lengthFile.Sync()
}

func (f *manifestFile) Close() error { return errors.Join(f.File.Close(), f.lengthFile.Close()) }

// verifyCurrentManifest checks the closed store at path, and changes none of its files.
func verifyCurrentManifest(fs vfs.FS, path string) (*syncedManifest, error) {
	description, err := pebble.Peek(path, fs)
	if err != nil {
		return nil, err
	}
	if !description.Exists {
		return nil, pebble.ErrDBDoesNotExist
	}
	length, err := readSyncedLength(fs, description.ManifestFilename)
	if err != nil {
		return nil, err
	}
	current := &syncedManifest{description.ManifestFilename, length}
	return current, current.verifyRecords(fs)
}

// readSyncedLength returns the size of the whole MANIFEST if it has no intact length file.
func readSyncedLength(fs vfs.FS, manifestPath string) (int64, error) {
	lengthPath, _ := getLengthPath(fs, manifestPath)
	data := make([]byte, lengthFileBytes)
	file, err := fs.Open(lengthPath)
	if err == nil {
		_, err = io.ReadFull(file, data)
		err = errors.Join(err, file.Close())
	}
	if isEnvironmentError(err) {
		return 0, err
	}
	if length := int64(binary.BigEndian.Uint64(data[crc32.Size:])); string(data) == string(encodeLength(length)) {
		return length, nil
	}
	info, err := fs.Stat(manifestPath)
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (m syncedManifest) verifyRecords(fs vfs.FS) error {
	file, err := fs.Open(m.path)
	if err != nil {
		return err
	}
	defer file.Close()
	fileutil.DropCachedPages(file)
	for reader := record.NewReader(io.LimitReader(file, m.length), 0); reader.Offset() < m.length; {
		offset := reader.Offset()
		content, err := reader.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, content)
		}
		if err != nil {
			return fmt.Errorf("%s has no valid record at offset=%d, below synced_length=%d: %w", m.path, offset, m.length, err)
		}
	}
	return nil
}
