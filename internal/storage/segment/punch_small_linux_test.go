package segment

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// limitedFS fails a write with ENOSPC unless hasSpace is true for the bytes that it adds to the file.
type limitedFS struct {
	vfs.FS
	hasSpace func(byteCount int64) bool
}

type limitedFile struct {
	vfs.File
	hasSpace func(byteCount int64) bool
}

func (f limitedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	return &limitedFile{file, f.hasSpace}, err
}

func (f limitedFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category, options...)
	return &limitedFile{file, f.hasSpace}, err
}

func (f limitedFile) WriteAt(data []byte, offset int64) (int, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	if growthBytes := offset + int64(len(data)) - info.Size(); growthBytes > 0 && !f.hasSpace(growthBytes) {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(data, offset)
}

func TestCompactionOfSmallBodiesNeedsLessSpaceThanOneRun(t *testing.T) {
	directory, limitBytes := t.TempDir(), int64(1<<40)
	options := makeOptions(limitedFS{vfs.Default, func(byteCount int64) bool { return countAllocatedBytes(t, directory)+byteCount <= limitBytes }})
	options.Directory, options.SegmentBytes = directory, 4<<20
	store, bodies := openStore(t, options), makeBodies(0, 3000, 300)
	require.NoError(t, store.Put(bodies))
	live, garbage := splitBodies(bodies, 3)
	deleteBodies(t, store, garbage)

	limitBytes = countAllocatedBytes(t, directory) + 16*blockSize // The footer does not fit, and no block holds only garbage.
	require.NoError(t, store.Compact(nil))
	require.Less(t, countAllocatedBytes(t, directory), limitBytes*2/3)
	closeStore(t, store)
	store = openStore(t, options)
	requireBodies(t, store, live)
	requireConsistent(t, store)
	closeStore(t, store)
}
