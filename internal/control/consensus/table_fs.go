package consensus

import (
	"bufio"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const tableBufferBytes = 256 << 10

// tableFS buffers new tables, which Pebble writes with one system call per 4 KiB block.
type tableFS struct {
	vfs.FS
	// retryTime delays new tables after an error. Pebble repeats a failed flush or compaction at once,
	// so a full disk would cost a core and flood the log. The event listener cannot sleep instead,
	// because it runs under the database's mutex.
	retryTime atomic.Pointer[time.Time]
}

func (fs *tableFS) Unwrap() vfs.FS { return fs.FS }

func (fs *tableFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !strings.HasSuffix(name, ".sst") {
		return fs.FS.Create(name, category)
	}
	if retryTime := fs.retryTime.Load(); retryTime != nil {
		time.Sleep(time.Until(*retryTime))
	}
	file, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return bufferedFile{file, bufio.NewWriterSize(file, tableBufferBytes)}, nil
}

// bufferedFile is written sequentially and never read.
type bufferedFile struct {
	vfs.File
	writer *bufio.Writer
}

func (f bufferedFile) Write(data []byte) (int, error) { return f.writer.Write(data) }
func (f bufferedFile) Sync() error                    { return errors.Join(f.writer.Flush(), f.File.Sync()) }
func (f bufferedFile) SyncData() error                { return errors.Join(f.writer.Flush(), f.File.SyncData()) }
func (f bufferedFile) Close() error                   { return errors.Join(f.writer.Flush(), f.File.Close()) }

func (f bufferedFile) SyncTo(length int64) (isFullSync bool, err error) {
	if err := f.writer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}
