package segment

import (
	"fmt"
	"io"
	"time"

	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/buffer"
)

const (
	// MinCachedSize is the body size from which OpenCached is worth its system call.
	MinCachedSize = directReadBytes
	// cachedSuspension is how long OpenCached finds nothing after a sign of damage.
	cachedSuspension = time.Minute
)

// processStartTime is the origin of times that a step of the wall clock must not affect.
var processStartTime = time.Now()

// CachedCopy reads a body that is in the page cache, without its checksum. Its receiver must verify the hash.
// It stays readable if the copy is deleted or moved.
type CachedCopy struct {
	store       *Store
	file        *sharedFile
	offset, end int64
}

// OpenCached returns nil unless the body is wholly in the page cache. Its caller can
// then read it piece by piece without waiting for the disk, and use each piece while that is in the CPU's cache.
// The caller closes the result. See journal/large-values.md.
func (s *Store) OpenCached(hash body.Hash) *CachedCopy {
	stored, err := s.findCopy(hash)
	if err != nil || int64(time.Since(processStartTime)) < s.cachedResumeTime.Load() {
		return nil
	}
	file, err := s.acquireCopyFile(stored, false)
	if err != nil {
		return nil // Read reports it.
	}
	start, end := stored.getExtent()
	if !isInPageCache(file.File, start, end) {
		file.release()
		return nil
	}
	if !stored.isLarge() {
		start += recordHeaderSize
	}
	return &CachedCopy{s, file, start, start + int64(stored.size)}
}

// ReadCached is Read without waiting for the disk. It returns nil if it would have to, and for a copy that is
// large, absent or damaged.
func (s *Store) ReadCached(hash body.Hash) []byte {
	stored, err := s.findCopy(hash)
	if err != nil || stored.isLarge() {
		return nil
	}
	file := s.files.tryAcquireFile(fileKey{fileID: stored.fileID})
	if file == nil {
		return nil
	}
	defer file.release()
	extent := file.readCachedExtent(stored.getExtent())
	if extent == nil {
		return nil
	}
	data, isValid := s.identity.decodeCopy(stored, extent)
	if !isValid {
		buffer.Put(extent)
		return nil
	}
	return moveToStart(extent, data)
}

// SuspendCached makes callers use Read for a while, which drops a damaged copy and bypasses a damaged page.
func (s *Store) SuspendCached() {
	s.cachedResumeTime.Store(int64(time.Since(processStartTime) + cachedSuspension))
}

// Read implements io.Reader.
func (c *CachedCopy) Read(destination []byte) (int, error) {
	if c.offset == c.end {
		return 0, io.EOF
	}
	destination = destination[:min(int64(len(destination)), c.end-c.offset, maxUnscheduledReadBytes)]
	if !c.file.readCached(destination, c.offset) {
		if count, err := c.file.ReadAt(destination, c.offset); count < len(destination) {
			c.store.SuspendCached()
			return 0, fmt.Errorf("read %d of %d cached bytes at offset %d: %w", count, len(destination), c.offset, err)
		}
	}
	c.offset += int64(len(destination))
	return len(destination), nil
}

// Close releases the file.
func (c *CachedCopy) Close() { c.file.release() }
