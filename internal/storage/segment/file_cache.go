package segment

import (
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A large file stays open only for the further ranges of a download.
const maxOpenLargeFiles = 64

// sharedFile is closed when the cache and all readers have released it.
type sharedFile struct {
	vfs.File
	referenceCount atomic.Int32
	// isAsync is set if the submission of a read cannot wait for the disk.
	isAsync bool
}

func newSharedFile(file vfs.File) *sharedFile {
	shared := &sharedFile{File: file, isAsync: prepareAsyncReads(file)}
	shared.referenceCount.Store(1)
	return shared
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
	files map[uint32]*sharedFile // nil after closeFiles
	// removalCount keeps a file that was removed while it was being opened out of files.
	removalCount uint64
}

func (c *fileCache) initialize(maxCount int) {
	c.maxCount, c.files = maxCount, make(map[uint32]*sharedFile)
}

// getMaxOpenSegments allows a descriptor for each segment of a disk of 2 TiB, within a quarter of the process's limit.
func getMaxOpenSegments() int {
	limit := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // The usual limit remains after a failure.
	return int(min(limit.Cur/4, 2<<40/defaultSegmentBytes))
}

// acquireFile holds no lock during openFile, which may wait for the disk.
func (c *fileCache) acquireFile(fileID uint32, openFile func() (*sharedFile, error)) (*sharedFile, error) {
	c.mutex.RLock()
	shared, isClosed, removalCount := c.files[fileID].retain(), c.files == nil, c.removalCount
	c.mutex.RUnlock()
	if shared != nil {
		return shared, nil
	} else if isClosed {
		return nil, ErrClosed
	}
	shared, err := openFile()
	if err == nil {
		c.addFile(fileID, shared, removalCount).release()
	}
	return shared, err
}

// addFile returns the file that it has evicted, or nil.
func (c *fileCache) addFile(fileID uint32, shared *sharedFile, removalCount uint64) (evicted *sharedFile) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.files == nil || c.files[fileID] != nil || c.removalCount != removalCount {
		return nil
	}
	if len(c.files) >= c.maxCount {
		for evictedID, file := range c.files {
			evicted = file
			delete(c.files, evictedID)
			break
		}
	}
	c.files[fileID] = shared.retain()
	return evicted
}

// tryAcquireFile returns nil unless the file is open.
func (c *fileCache) tryAcquireFile(fileID uint32) *sharedFile {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.files[fileID].retain()
}

// evictFile follows the removal of the file.
func (c *fileCache) evictFile(fileID uint32) {
	c.mutex.Lock()
	shared := c.files[fileID]
	delete(c.files, fileID)
	c.removalCount++
	c.mutex.Unlock()
	shared.release() // The last close frees the blocks, which is slow.
}

func (c *fileCache) closeFiles() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, shared := range c.files {
		shared.release()
	}
	c.files = nil
}
