package segment

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/buffer"
)

const (
	maxCachedFiles = 256
	// A longer read could keep the garbage collector waiting, so the scheduler is told about it.
	maxUnscheduledReadBytes = 256 << 10
)

type fileKey struct {
	fileID uint32
	direct bool
}

// sharedFile is closed when the cache and all readers have released it.
type sharedFile struct {
	vfs.File
	referenceCount  atomic.Int32
	hasNoAccessTime bool
}

func newSharedFile(file vfs.File) *sharedFile {
	shared := &sharedFile{File: file, hasNoAccessTime: disableAccessTime(file)}
	shared.referenceCount.Store(1)
	return shared
}

// readCached reports whether it filled destination with a system call that the Go scheduler is not told about, and that
// so does not wake the monitor thread. If that call blocked, the next garbage collection would stop the node. So isInPageCache
// must precede it, and the access time, whose update waits for the filesystem's journal, is off.
// destination has at most maxUnscheduledReadBytes. See journal/large-values.md.
func (f *sharedFile) readCached(destination []byte, offset int64) bool {
	return f.hasNoAccessTime && readWithoutWaiting(f.File, destination, offset)
}

// readCachedExtent returns bytes start to end in a slice from buffer.Get, or nil unless they are few and in the page cache.
func (f *sharedFile) readCachedExtent(start, end int64) []byte {
	if end-start > maxUnscheduledReadBytes || !isInPageCache(f.File, start, end) {
		return nil
	}
	extent := buffer.Get(int(end - start))
	if !f.readCached(extent, start) {
		buffer.Put(extent)
		return nil
	}
	return extent
}

func (f *sharedFile) release() {
	if f.referenceCount.Add(-1) == 0 {
		_ = f.Close() // The file was only read.
	}
}

// fileCache keeps at most maxCachedFiles segments open for reading. It evicts an arbitrary one,
// because opening a file costs little beside the disk read that follows.
type fileCache struct {
	openFile func(name string, direct bool) (vfs.File, error)

	mutex sync.RWMutex
	files map[fileKey]*sharedFile // nil after closeFiles
}

func (c *fileCache) acquireFile(key fileKey) (*sharedFile, error) {
	if shared := c.tryAcquireFile(key); shared != nil {
		return shared, nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.files == nil {
		return nil, ErrClosed
	}
	shared := c.files[key]
	if shared == nil {
		// Opening under the mutex ensures that no descriptor of a removed segment stays cached.
		file, err := c.openFile(formatSegmentName(key.fileID), key.direct)
		if err != nil {
			return nil, err
		}
		for evictedID := range c.files {
			if len(c.files) < maxCachedFiles {
				break
			}
			c.files[evictedID].release()
			delete(c.files, evictedID)
		}
		shared = newSharedFile(file)
		c.files[key] = shared
	}
	shared.referenceCount.Add(1)
	return shared, nil
}

// tryAcquireFile returns nil unless the file is open, and does not wait while another one is opened.
func (c *fileCache) tryAcquireFile(key fileKey) *sharedFile {
	if !c.mutex.TryRLock() {
		return nil
	}
	defer c.mutex.RUnlock()
	shared := c.files[key]
	if shared != nil {
		shared.referenceCount.Add(1)
	}
	return shared
}

// evictSegment follows the removal of the segment's file.
func (c *fileCache) evictSegment(fileID uint32) {
	for _, key := range []fileKey{{fileID, false}, {fileID, true}} {
		c.mutex.Lock()
		shared := c.files[key]
		delete(c.files, key)
		c.mutex.Unlock()
		if shared != nil {
			shared.release() // The last close frees the blocks, which is slow.
		}
	}
}

func (c *fileCache) closeFiles() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, shared := range c.files {
		shared.release()
	}
	c.files = nil
}
