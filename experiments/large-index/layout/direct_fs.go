package main

import (
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

var diskReadCount, diskReadBytes atomic.Int64

// directFS reads tables with O_DIRECT if -direct is set, and counts those reads.
type directFS struct{ vfs.FS }

func (fs directFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil || !*isDirect || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	_, err = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	return directFile{file}, err
}

type directFile struct{ vfs.File }

var alignedBuffers = sync.Pool{New: func() any {
	return new(must(unix.Mmap(-1, 0, 16<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)))
}}

func (directFile) Prefetch(int64, int64) error { return nil }

func (f directFile) ReadAt(data []byte, offset int64) (int, error) {
	buffer := alignedBuffers.Get().(*[]byte)
	defer alignedBuffers.Put(buffer)
	start := offset &^ 4095
	count, err := unix.Pread(int(f.Fd()), (*buffer)[:(offset+int64(len(data))+4095)&^4095-start], start)
	diskReadCount.Add(1)
	diskReadBytes.Add(int64(count))
	return copy(data, (*buffer)[offset-start:count]), err
}
