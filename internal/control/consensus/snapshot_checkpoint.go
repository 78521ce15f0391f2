package consensus

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	checkpointSuffix = ".checkpoint"
	// checkpointReadBytes is the size of one read, after which a throttle can pause.
	checkpointReadBytes = 256 << 10
)

func isInCheckpoint(fs vfs.FS, path string) bool {
	return strings.HasSuffix(fs.PathDir(path), checkpointSuffix)
}

// checkpointReader reads a snapshot from hard links to a store's files. Every page is verified, but a failed read does
// not stop the replica: a scrub decides on that, once the group can restore it.
type checkpointReader struct {
	store   *Store
	path    string
	options *Options

	files      catalog // nil before chunk 0
	unsent     catalog
	chunkCount int      // of the chunks after the catalog
	file       vfs.File // unsent[0], or nil
	offset     int64
}

func (c *checkpointReader) readChunk(missingFiles []uint64) (data []byte, isLast bool, err error) {
	if c.files == nil {
		err = c.createCheckpoint()
		return c.files.encode(), false, err
	}
	if c.chunkCount++; c.chunkCount == 1 {
		c.unsent = c.files.selectFiles(missingFiles)
	}
	unsentBytes := c.unsent.countBytes() - c.offset
	byteCount := min(unsentBytes, int64(c.options.SnapshotChunkBytes))
	isLast = byteCount == unsentBytes
	if count := c.options.FileChunkCount; count != 0 {
		byteCount, isLast = unsentBytes/int64(count+1-c.chunkCount), c.chunkCount == count
	}
	data = make([]byte, byteCount)
	c.options.RecoveryThrottle.Run(func(work *pace.Work) { err = c.readFiles(data, work) })
	return data, isLast, err
}

func (c *checkpointReader) createCheckpoint() error {
	s := c.store
	if err := s.flushWithTimeout(); err != nil {
		return err
	}
	if err := s.DB.Checkpoint(c.path); err != nil {
		return err
	}
	// Pebble copies the MANIFEST up to the first record that looks like its end.
	if err := s.manifest.Load().verifyRecords(s.tables.FS); err != nil {
		return err
	}
	names, err := s.tables.List(c.path)
	slices.Sort(names)
	for _, name := range names {
		file, err := c.describeFile(name)
		if err != nil {
			return fmt.Errorf("file=%s: %w", name, err)
		}
		c.files = append(c.files, file)
	}
	return err
}

// describeFile reads only a file whose page checksums are unknown.
func (c *checkpointReader) describeFile(name string) (catalogFile, error) {
	tables := &c.store.tables
	path := tables.PathJoin(c.path, name)
	info, err := tables.Stat(path)
	if err != nil {
		return catalogFile{}, err
	}
	if checksums, isKnown := tables.getChecksums(path); isKnown {
		return catalogFile{name, info.Size(), hashPageChecksums(checksums)}, nil
	}
	file, err := tables.FS.Open(path)
	if err != nil {
		return catalogFile{}, err
	}
	var hasher pageHasher
	byteCount, err := io.Copy(&hasher, file)
	return catalogFile{name, byteCount, hashPageChecksums(hasher.checksums)}, errors.Join(err, file.Close())
}

func (c *checkpointReader) readFiles(data []byte, work *pace.Work) (err error) {
	for len(data) > 0 {
		next := c.unsent[0]
		if c.file == nil {
			if c.file, err = c.store.tables.Open(c.store.tables.PathJoin(c.path, next.name), vfs.SequentialReadsOption); err != nil {
				return err
			}
		}
		part := data[:min(int64(len(data)), next.byteCount-c.offset, checkpointReadBytes)]
		if _, err := io.ReadFull(io.NewSectionReader(c.file, c.offset, int64(len(part))), part); err != nil {
			return fmt.Errorf("file=%s offset=%d: %w", next.name, c.offset, err)
		}
		if data, c.offset = data[len(part):], c.offset+int64(len(part)); c.offset == next.byteCount {
			c.closeFile()
			c.unsent, c.offset = c.unsent[1:], 0
		}
		work.Pause()
	}
	return nil
}

func (c *checkpointReader) closeFile() {
	if c.file != nil {
		_ = c.file.Close() // It was only read.
		c.file = nil
	}
}

func (c *checkpointReader) close() {
	c.closeFile()
	_ = c.store.tables.RemoveAll(c.path) // The next start deletes what remains.
}
