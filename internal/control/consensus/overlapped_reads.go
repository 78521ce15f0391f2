package consensus

import (
	"runtime"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// overlappingFS lets any number of table reads wait for the disk at once. The Go runtime takes longer to free the processor
// of a blocked system call than an SSD takes to answer, so plain reads would occupy all processors (journal/large-runs.md).
type overlappingFS struct {
	vfs.FS
	diskReadCount atomic.Uint64
}

func (fs *overlappingFS) Unwrap() vfs.FS { return fs.FS }

func (fs *overlappingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err != nil || !strings.HasSuffix(path, tableSuffix) || file.Fd() == vfs.InvalidFd {
		return file, err
	}
	return &overlappingTable{File: file, fs: fs, descriptor: int(file.Fd())}, nil
}

// GetDiskReadCount returns the number of the store's reads that the page cache could not answer.
func (s *Store) GetDiskReadCount() uint64 { return s.disk.diskReadCount.Load() }

type overlappingTable struct {
	vfs.File
	fs         *overlappingFS
	descriptor int
}

// ReadAt starts the transfer of uncached pages, and lets other goroutines run before it waits for them.
func (t *overlappingTable) ReadAt(data []byte, offset int64) (int, error) {
	count, err := unix.Preadv2(t.descriptor, [][]byte{data}, offset, unix.RWF_NOWAIT)
	switch {
	case count == len(data):
		return count, nil
	case err == unix.EAGAIN || err == nil && (offset+int64(count))%checksumPageBytes == 0:
		t.fs.diskReadCount.Add(1)
		_ = t.Prefetch(offset, int64(len(data))) // The read below reports a failure.
		runtime.Gosched()
	}
	return t.File.ReadAt(data, offset)
}
