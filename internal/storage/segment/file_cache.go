package segment

import (
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/platform/buffer"
)

const (
	// A large file stays open only for the further ranges of a download.
	maxOpenLargeFiles = 64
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

// retain and release accept nil.
func (f *sharedFile) retain() *sharedFile {
	if f != nil {
		f.referenceCount.Add(1)
	}
	return f
}

func (f *sharedFile) release() {
	if f != nil && f.referenceCount.Add(-1) == 0 {
		_ = f.Close() // The file was only read.
	}
}

// releaseInBackground does not wait while the last close of a removed file frees its blocks.
func (f *sharedFile) releaseInBackground() {
	if f != nil && f.referenceCount.Add(-1) == 0 {
		go func() { _ = f.Close() }()
	}
}

// fileCache keeps at most maxCount files open for reading, and evicts an arbitrary one.
type fileCache struct {
	maxCount int

	mutex sync.RWMutex
	files map[fileKey]*sharedFile // nil after closeFiles
	// removalCount keeps a file that was removed while it was being opened out of files.
	removalCount uint64
}

func (c *fileCache) initialize(maxCount int) {
	c.maxCount, c.files = maxCount, make(map[fileKey]*sharedFile)
}

// getMaxOpenSegments allows two descriptors for each segment of a disk of 1 TiB, within a quarter of the process's limit.
func getMaxOpenSegments() int {
	limit := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // The usual limit remains after a failure.
	return int(min(limit.Cur/4, 2<<40/defaultSegmentBytes))
}

// acquireFile holds no lock during openFile, which may wait for the disk.
func (c *fileCache) acquireFile(key fileKey, openFile func() (*sharedFile, error)) (*sharedFile, error) {
	c.mutex.RLock()
	shared, isClosed, removalCount := c.files[key].retain(), c.files == nil, c.removalCount
	c.mutex.RUnlock()
	if shared != nil {
		return shared, nil
	} else if isClosed {
		return nil, ErrClosed
	}
	shared, err := openFile()
	if err == nil {
		c.addFile(key, shared, removalCount).release()
	}
	return shared, err
}

// addFile returns the file that it has evicted, or nil.
func (c *fileCache) addFile(key fileKey, shared *sharedFile, removalCount uint64) (evicted *sharedFile) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.files == nil || c.files[key] != nil || c.removalCount != removalCount {
		return nil
	}
	if len(c.files) >= c.maxCount {
		for evictedKey, file := range c.files {
			evicted = file
			delete(c.files, evictedKey)
			break
		}
	}
	c.files[key] = shared.retain()
	return evicted
}

// tryAcquireFile returns nil unless the file is open.
func (c *fileCache) tryAcquireFile(key fileKey) *sharedFile {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.files[key].retain()
}

// evictFile follows the removal of the file.
func (c *fileCache) evictFile(fileID uint32) {
	for _, key := range []fileKey{{fileID, false}, {fileID, true}} {
		c.mutex.Lock()
		shared := c.files[key]
		delete(c.files, key)
		c.removalCount++
		c.mutex.Unlock()
		shared.release() // The last close frees the blocks, which is slow.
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
