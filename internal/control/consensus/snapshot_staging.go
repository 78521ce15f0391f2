package consensus

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/control/consensus/wal"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	catalogNameFormat = "catalog-%d" // by the node id of its sender
	// stagingSyncBytes bounds the dirty pages of a staged file, which a sync of the log may have to wait for.
	stagingSyncBytes = 1 << 20
)

// stagingDirectory keeps the files of a group's snapshots under the hashes of their contents, across transfers and
// restarts. It is only a cache: each transfer names the files that it needs, and sends those that are missing.
type stagingDirectory struct {
	fs   *checksummedFS
	path string

	files   catalog // of the current transfer
	missing catalog
	file    vfs.File // missing[0], or nil
	offset  int64

	// rival is the other sender whose last catalog lacks the fewest bytes. Its nodeID is 0 if there is none.
	rival stagedCatalog
}

type stagedCatalog struct {
	nodeID       uint32
	files        catalog
	missingBytes int64
}

func (d *directory) getStagingPath(groupID uint32) string {
	return d.join(stagingDirectoryName, fmt.Sprint(groupID))
}

// getPath has the suffix of a table for every file, so that each gets page checksums.
func (s *stagingDirectory) getPath(file catalogFile) string {
	return s.fs.PathJoin(s.path, fmt.Sprintf("%016x-%d%s", file.hash, file.byteCount, tableSuffix))
}

// hasFile relies on the checksums, which are written after the file was synced.
func (s *stagingDirectory) hasFile(file catalogFile) bool {
	path := s.getPath(file)
	isKnown, _ := s.fs.loadChecksums(path) // After an error, the file is sent again.
	checksums, _ := s.fs.getChecksums(path)
	info, err := s.fs.Stat(path)
	return isKnown && err == nil && info.Size() == file.byteCount && hashPageChecksums(checksums) == file.hash
}

func (s *stagingDirectory) listMissingFiles(files catalog) (indexes []uint64) {
	for index, file := range files {
		if !s.hasFile(file) {
			indexes = append(indexes, uint64(index))
		}
	}
	return indexes
}

// startTransfer returns the indexes of the files that senderID must send.
func (s *stagingDirectory) startTransfer(senderID uint32, encoded []byte) (missingFiles []uint64, err error) {
	if s.files, err = decodeCatalog(encoded); err != nil {
		return nil, err
	}
	names, err := s.fs.List(s.path)
	if err != nil {
		return nil, err
	}
	s.selectRival(senderID, names)
	if err := s.removeUnusedFiles(names); err != nil {
		return nil, err
	}
	missingFiles = s.listMissingFiles(s.files)
	s.missing, s.offset = s.files.selectFiles(missingFiles), 0
	return missingFiles, writeSyncedFile(s.fs, s.getCatalogPath(senderID), prependChecksum(encoded))
}

func (s *stagingDirectory) getCatalogPath(nodeID uint32) string {
	return s.fs.PathJoin(s.path, fmt.Sprintf(catalogNameFormat, nodeID))
}

func (s *stagingDirectory) selectRival(senderID uint32, names []string) {
	s.rival = stagedCatalog{}
	for _, name := range slices.Sorted(slices.Values(names)) {
		var other stagedCatalog
		if _, err := fmt.Sscanf(name, catalogNameFormat, &other.nodeID); err != nil || other.nodeID == senderID {
			continue
		}
		data, _ := wal.ReadDamagedFile(s.fs, s.getCatalogPath(other.nodeID)) // An unreadable catalog only costs its files.
		if !hasValidChecksum(data) {
			continue
		}
		other.files, _ = decodeCatalog(stripChecksum(data)) // It was decoded before it was saved.
		other.missingBytes = other.files.selectFiles(s.listMissingFiles(other.files)).countBytes()
		if s.rival.nodeID == 0 || other.missingBytes < s.rival.missingBytes {
			s.rival = other
		}
	}
}

// removeUnusedFiles keeps only the files of the current transfer and of the rival.
func (s *stagingDirectory) removeUnusedFiles(names []string) (err error) {
	isUsed := map[string]bool{s.getCatalogPath(s.rival.nodeID): true}
	for _, file := range slices.Concat(s.files, s.rival.files) {
		isUsed[s.getPath(file)] = true
	}
	for _, name := range names {
		if path := s.fs.PathJoin(s.path, name); !isUsed[path] && !strings.HasSuffix(name, checksumsSuffix) {
			err = errors.Join(err, s.fs.Remove(path))
		}
	}
	return err
}

// findFasterSender returns the node that would have to send at least minSavedBytes less than the current one, or 0.
func (s *stagingDirectory) findFasterSender(minSavedBytes int64) uint32 {
	if s.rival.missingBytes+minSavedBytes > s.missing.countBytes() {
		return 0
	}
	return s.rival.nodeID
}

// writeFiles takes the next bytes of the missing files.
func (s *stagingDirectory) writeFiles(data []byte, work *pace.Work) error {
	for len(s.missing) > 0 {
		next := s.missing[0]
		if s.file == nil {
			file, err := s.fs.Create(s.getPath(next), vfs.WriteCategoryUnspecified)
			if err != nil {
				return err
			}
			s.file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: stagingSyncBytes, NoSyncOnClose: true})
		}
		count := min(int64(len(data)), next.byteCount-s.offset)
		if _, err := s.file.Write(data[:count]); err != nil {
			return err
		}
		work.Pause()
		if data, s.offset = data[count:], s.offset+count; s.offset < next.byteCount {
			return nil
		}
		if err := errors.Join(s.file.Sync(), s.closeFile(), wal.SyncDirectory(s.fs, s.path)); err != nil {
			return err
		}
		if !s.hasFile(next) {
			return fmt.Errorf("the received file=%s of %d bytes does not match hash=%016x", next.name, next.byteCount, next.hash)
		}
		s.missing, s.offset = s.missing[1:], 0
	}
	if len(data) > 0 {
		return fmt.Errorf("the snapshot has %d bytes after its last file", len(data))
	}
	return nil
}

func (s *stagingDirectory) closeFile() error {
	file := s.file
	s.file = nil
	if file == nil {
		return nil
	}
	return file.Close()
}

// linkFiles makes the directory storePath a durable store.
func (s *stagingDirectory) linkFiles(storePath string) error {
	if len(s.missing) > 0 {
		return fmt.Errorf("the snapshot ended before %d of its %d files", len(s.missing), len(s.files))
	}
	for _, file := range s.files {
		stagedPath, path := s.getPath(file), s.fs.PathJoin(storePath, file.name)
		err := vfs.LinkOrCopy(s.fs.FS, stagedPath, path)
		if checksumsPath, isTable := getChecksumsPath(path); isTable {
			stagedChecksumsPath, _ := getChecksumsPath(stagedPath)
			err = errors.Join(err, vfs.LinkOrCopy(s.fs.FS, stagedChecksumsPath, checksumsPath))
		} else if lengthPath, isManifest := getLengthPath(s.fs, path); isManifest {
			err = errors.Join(err, writeSyncedFile(s.fs, lengthPath, encodeLength(file.byteCount)))
		}
		if err != nil {
			return err
		}
	}
	return wal.SyncDirectory(s.fs, storePath)
}

// openStagedStore returns a store of the staged files, with one reference.
func (h *Host) openStagedStore(groupID uint32, staging *stagingDirectory) (store *Store, err error) {
	storeID := drawRandomID()
	path := h.directory.getStorePath(groupID, storeID)
	if err = h.directory.makeDirectory(path); err == nil {
		err = staging.linkFiles(path)
	}
	if err == nil {
		store, err = h.openStore(groupID, storeID, false)
	}
	if err != nil {
		return nil, errors.Join(err, h.options.FS.RemoveAll(path))
	}
	return store, nil
}

func (s *stagingDirectory) removeFiles() error {
	_ = s.closeFile() // The file is removed.
	s.files, s.missing, s.rival = nil, nil, stagedCatalog{}
	if err := s.fs.RemoveAll(s.path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
