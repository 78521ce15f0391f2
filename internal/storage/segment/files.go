package segment

import (
	"errors"
	"io"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/platform/buffer"
	"github.com/corvane/certkv/internal/storage/diskqueue"
)

const (
	// blockSize is the alignment of the offsets, lengths and buffers of direct I/O.
	blockSize     = 4096
	writeCategory = vfs.WriteCategoryUnspecified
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

// scheduledFile passes the reads and writes of a file through the disk's scheduler.
type scheduledFile struct {
	file  vfs.File
	disk  *diskqueue.Scheduler
	class diskqueue.Class
}

func (f scheduledFile) ReadAt(destination []byte, offset int64) (int, error) {
	return f.disk.Transfer(f.class, f.file.ReadAt, destination, offset)
}

func (f scheduledFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.disk.Transfer(f.class, f.file.WriteAt, data, offset)
}

// readExtent reads bytes start to end of file with one call, into a part of the returned pooled slice.
func readExtent(file io.ReaderAt, start, end int64, direct bool) (extent, pooled []byte, err error) {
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

// isDamage distinguishes wrong or truncated content from a failure to read it, which may be transient.
func isDamage(err error) bool { return errors.Is(err, errDamaged) || errors.Is(err, io.EOF) }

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
