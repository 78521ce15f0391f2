package segment

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// boundedFS has limitBytes for the blocks of the segments and the reserve file in directory.
type boundedFS struct {
	vfs.FS
	t          *testing.T
	directory  string
	limitBytes int64
}

func (f *boundedFS) countReserveBytes() int64 {
	info, err := os.Stat(filepath.Join(f.directory, reserveName))
	if err != nil {
		return 0
	}
	return info.Sys().(*syscall.Stat_t).Blocks * 512
}

func (f *boundedFS) countUsedBytes() int64 {
	return countAllocatedBytes(f.t, f.directory) + f.countReserveBytes()
}

func (f *boundedFS) hasSpace(byteCount int64) bool {
	return f.countUsedBytes()+byteCount <= f.limitBytes
}

func (f *boundedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(max(0, f.limitBytes-f.countUsedBytes())), TotalBytes: 1 << 40}, nil
}

func makeBoundedOptions(t *testing.T) (Options, *boundedFS) {
	filesystem := &boundedFS{vfs.Default, t, t.TempDir(), 1 << 40}
	options := makeOptions(limitedFS{filesystem, filesystem.hasSpace})
	options.Directory, options.SegmentBytes = filesystem.directory, 4<<20
	return options, filesystem
}

func TestCompactionOfSmallBodiesNeedsNoFreeBlock(t *testing.T) {
	t.Parallel()
	options, filesystem := makeBoundedOptions(t)
	var expected []Body // at each crash point
	options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if expected != nil && (isSync(operation) || operation.Kind == errorfs.OpRemove) {
			requireRecoveryOfCopy(t, options, expected)
		}
		return nil
	}))
	store, bodies := openStore(t, options), makeBodies(0, 1000, 300)
	defer closeStore(t, store)
	require.NoError(t, store.Put(bodies))
	live, garbage := splitBodies(bodies, 3)
	deleteBodies(t, store, garbage)

	filesystem.limitBytes, expected = filesystem.countUsedBytes(), live
	require.NoError(t, store.Compact(nil))
	require.NoFileExists(t, store.getPath(formatSegmentName(1)))
	requireBodies(t, store, live)
	requireConsistent(t, store)
}

func TestReserveSurvivesFullStartAndReturnsWithFreeSpace(t *testing.T) {
	t.Parallel()
	options, filesystem := makeBoundedOptions(t)
	closeStore(t, openStore(t, options))
	filesystem.limitBytes = filesystem.countUsedBytes()
	store := openStore(t, options)
	defer closeStore(t, store)
	require.GreaterOrEqual(t, filesystem.countReserveBytes(), int64(maxReserveBytes))

	for _, allocate := range []func(){func() { store.CheckFiles() }, func() { require.NoError(t, store.Compact(nil)) }} {
		require.True(t, store.releaseReserve())
		require.False(t, store.releaseReserve())
		filesystem.limitBytes = maxReserveBytes
		allocate()
		require.Zero(t, filesystem.countReserveBytes(), "the reserve must not take the last free bytes")
		filesystem.limitBytes = 2 * maxReserveBytes
		allocate()
		require.GreaterOrEqual(t, filesystem.countReserveBytes(), int64(maxReserveBytes))
	}
}
