package segment

import (
	"errors"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/buffer"
)

const (
	// blockSize is the alignment of the offsets, lengths and buffers of direct I/O.
	blockSize      = 4096
	maxCachedFiles = 256
	// A longer read could keep the garbage collector waiting, so the scheduler is told about it.
	maxUnscheduledReadBytes = 256 << 10
	writeCategory           = vfs.WriteCategoryUnspecified
)

func alignDown(offset int64) int64 { return offset &^ (blockSize - 1) }

func alignUp(offset int64) int64 { return alignDown(offset + blockSize - 1) }

// getMisalignment returns the distance from the start of data to the next block boundary in memory.
func getMisalignment(data []byte) int {
	return int(-uintptr(unsafe.Pointer(unsafe.SliceData(data))) % blockSize) //nolint:gosec // Only the address is used.
}

// getAlignedBuffer returns a block-aligned slice, and the pooled slice that contains it.
func getAlignedBuffer(length int64) (aligned, pooled []byte) {
	pooled = buffer.Get(int(length) + blockSize)
	return pooled[getMisalignment(pooled):][:length], pooled
}

// readExtent reads bytes start to end of file with one call, into a part of the returned pooled slice.
func readExtent(file vfs.File, start, end int64, direct bool) (extent, pooled []byte, err error) {
	var target []byte
	offset := start
	if direct {
		offset = alignDown(start)
		target, pooled = getAlignedBuffer(alignUp(end) - offset)
	} else {
		pooled = buffer.Get(int(end - start))
		target = pooled
	}
	// A rounded-up read may pass the end of the file, which is an error only if the extent does.
	if count, err := file.ReadAt(target, offset); int64(count) < end-offset {
		buffer.Put(pooled)
		return nil, nil, err
	}
	return target[start-offset : end-offset], pooled, nil
}

// isDamage distinguishes lost data from a transient error, such as a lack of file descriptors.
func isDamage(err error) bool {
	return errors.Is(err, errDamaged) || errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) || errors.Is(err, fs.ErrNotExist)
}

func isNoSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func (s *Store) getPath(name string) string { return s.options.FS.PathJoin(s.options.Directory, name) }

// openForRead opens a file without readahead, which would fill the page cache with other bodies.
func (s *Store) openForRead(name string, direct bool) (vfs.File, error) {
	file, err := s.options.FS.Open(s.getPath(name), vfs.RandomReadsOption)
	if err == nil && direct {
		enableDirectIO(file)
	}
	return file, err
}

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

func (f *sharedFile) release() {
	if f.referenceCount.Add(-1) == 0 {
		_ = f.Close() // The file was only read.
	}
}

// fileCache keeps at most maxCachedFiles segments open for reading. It evicts an arbitrary one,
// because opening a file costs little beside the disk read that follows.
type fileCache struct {
	openFile func(name string, direct bool) (vfs.File, error)

	mutex sync.Mutex
	files map[fileKey]*sharedFile // nil after closeFiles
}

func (c *fileCache) acquireFile(key fileKey) (*sharedFile, error) {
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
