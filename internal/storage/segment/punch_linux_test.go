package segment

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func countAllocatedBytes(t *testing.T, directory string) (byteCount int64) {
	paths, err := filepath.Glob(directory + "/*" + segmentSuffix)
	require.NoError(t, err)
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(t, err)
		byteCount += info.Sys().(*syscall.Stat_t).Blocks * 512
	}
	return byteCount
}

func TestCompactionFinishesOnAFilesystemWithoutFreeSpace(t *testing.T) {
	var options Options
	limitBytes := int64(1 << 40)
	options = makeOptions(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt && countAllocatedBytes(t, options.Directory) >= limitBytes {
			return syscall.ENOSPC
		}
		return nil
	})))
	options.Directory, options.SegmentBytes, options.LargeBodyBytes = t.TempDir(), 4<<20, 1<<20
	store, bodies := openStore(t, options), makeBodies(0, 80, 100_000)
	require.NoError(t, store.Put(bodies))
	closeStore(t, store)
	live, garbage := splitBodies(bodies, 3)
	store = openStore(t, options)
	deleteBodies(t, store, garbage)

	// The first attempt punches holes, and another program takes that space.
	limitBytes = 0
	require.ErrorIs(t, store.Compact(nil), ErrFull)
	requireBodies(t, store, live)
	closeStore(t, store)
	store = openStore(t, options)
	scrubStore(t, store)
	require.Zero(t, store.Stats().CorruptCount, "a punched record was indexed")
	requireBodies(t, store, live)

	deleteBodies(t, store, garbage)
	limitBytes = countAllocatedBytes(t, options.Directory) + 1
	require.NoError(t, store.Compact(nil))
	requireBodies(t, store, live)
	closeStore(t, store)
	require.Less(t, countAllocatedBytes(t, options.Directory), int64(len(live))*100_000*3/2)
	require.NotContains(t, strings.Join(listDataFiles(t, options), " "), unsealedSuffix)
}

func TestCompactionPunchesEverySegmentWithoutCreatingAFile(t *testing.T) {
	isFull := false
	options := makeOptions(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull && (operation.Kind == errorfs.OpFileWriteAt || operation.Kind == errorfs.OpCreate) {
			return syscall.ENOSPC
		}
		return nil
	})))
	options.Directory, options.SegmentBytes, options.LargeBodyBytes = t.TempDir(), 1<<20, 1<<20
	store, bodies := openStore(t, options), makeBodies(0, 88, 100_000)
	require.NoError(t, store.Put(bodies))
	closeStore(t, store)
	live, garbage := splitBodies(bodies, 4)
	store = openStore(t, options)
	deleteBodies(t, store, garbage)

	isFull = true // As on XFS, and with another program that takes all freed space.
	require.ErrorIs(t, store.Compact(nil), ErrFull)
	require.Less(t, countAllocatedBytes(t, options.Directory), int64(len(live))*100_000*3/2)
	closeStore(t, store)
	store = openStore(t, options)
	scrubStore(t, store)
	require.Zero(t, store.Stats().CorruptCount, "a punched record was indexed")
	requireBodies(t, store, live)
	closeStore(t, store)
}

// unpunchableFS fails the first OpenReadWrite of a segment after isArmed is set.
type unpunchableFS struct {
	vfs.FS
	isArmed bool
}

func (f *unpunchableFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if f.isArmed && strings.HasSuffix(name, segmentSuffix) {
		f.isArmed = false
		return nil, syscall.EIO
	}
	return f.FS.OpenReadWrite(name, category, options...)
}

func TestSegmentThatCannotBePunchedStopsNoOther(t *testing.T) {
	isFull := false
	filesystem := &unpunchableFS{FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull && (operation.Kind == errorfs.OpFileWriteAt || operation.Kind == errorfs.OpCreate) {
			return syscall.ENOSPC
		}
		return nil
	}))}
	options := makeOptions(filesystem)
	options.Directory, options.SegmentBytes, options.LargeBodyBytes = t.TempDir(), 1<<20, 1<<20
	store, bodies := openStore(t, options), makeBodies(0, 88, 100_000)
	require.NoError(t, store.Put(bodies))
	closeStore(t, store)
	live, garbage := splitBodies(bodies, 4)
	store = openStore(t, options)
	deleteBodies(t, store, garbage)

	isFull, filesystem.isArmed = true, true
	require.ErrorIs(t, store.Compact(nil), ErrFull)
	require.False(t, filesystem.isArmed)
	require.Less(t, countAllocatedBytes(t, options.Directory), int64(len(live))*100_000*2)
	requireBodies(t, store, live)
	closeStore(t, store)
}
