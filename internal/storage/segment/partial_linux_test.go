package segment

import (
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// copyDirectory returns the options of a store with the files that a crash of the process would leave.
func copyDirectory(t *testing.T, options Options) Options {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(options.Directory)))
	options.FS, options.Directory = vfs.Default, directory
	return options
}

// makeCrashedDirectory returns the options of a stopped store whose only segment holds bodies and has no footer.
func makeCrashedDirectory(t *testing.T, bodies []Body) (options Options, segmentPath string) {
	options = makeOptions(vfs.Default)
	options.Directory, options.SegmentBytes, options.LargeBodyBytes = t.TempDir(), 4<<20, 1<<20
	store := openStore(t, options)
	defer closeStore(t, store)
	require.NoError(t, store.Put(bodies))
	options = copyDirectory(t, options)
	return options, vfs.Default.PathJoin(options.Directory, formatSegmentName(1))
}

func requireRecoveryOfCopy(t *testing.T, options Options, expected []Body) {
	store := openStore(t, copyDirectory(t, options))
	defer closeStore(t, store)
	requireBodies(t, store, expected)
	requireConsistent(t, store)
}

func TestPartialSegmentFreesGarbageAndKeepsUnreadableRecords(t *testing.T) {
	t.Parallel()
	const bodyCount, bodyBytes = 60, 10_000
	const recordsEnd = identitySize + bodyCount*(recordHeaderSize+bodyBytes)
	for name, offset := range map[string]int64{"first block": 0, "middle block": recordsEnd / 2, "last block": recordsEnd - 1} {
		t.Run(name, func(t *testing.T) {
			bodies := makeBodies(0, bodyCount, bodyBytes)
			options, path := makeCrashedDirectory(t, bodies)
			filesystem := &badBlockFS{vfs.Default, path, offset}
			var expected []Body // at each crash point
			options.FS = errorfs.Wrap(filesystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if expected != nil && isMutation(operation) {
					requireRecoveryOfCopy(t, options, expected)
				}
				return nil
			}))
			store := openStore(t, options)
			hidden := findLostBodies(t, store, bodies)
			require.NotEmpty(t, hidden)
			live, garbage := splitBodies(slices.DeleteFunc(bodies, func(value Body) bool { return !store.Has(value.StorageID) }), 10)
			deleteBodies(t, store, garbage)
			expected = slices.Concat(live, hidden)
			require.NoError(t, store.Compact(nil))
			expected = nil

			requireFreedSpace := func() {
				const maxBytes = recordsEnd / 3
				require.Less(t, countAllocatedBytes(t, options.Directory), int64(maxBytes))
				require.Less(t, store.Stats().DiskBytes, int64(maxBytes))
				require.Zero(t, store.Stats().ReclaimableBytes)
				requireBodies(t, store, live)
			}
			requireFreedSpace()
			closeStore(t, store)
			store = openStore(t, options)
			defer closeStore(t, store)
			requireFreedSpace()

			filesystem.path = "" // The block is readable again.
			scrubStore(t, store)
			require.NoError(t, store.Compact(nil))
			require.NoFileExists(t, path)
			requireBodies(t, store, slices.Concat(live, hidden))
			requireConsistent(t, store)
		})
	}
}

func TestPunchedPartialSegmentIgnoresFooterThatBecomesReadable(t *testing.T) {
	t.Parallel()
	bodies := makeBodies(0, 59, 10_000) // The last record and the footer share a block.
	options, path := makeCrashedDirectory(t, bodies)
	closeStore(t, openStore(t, options)) // It writes the footer.
	options.FS = badBlockFS{vfs.Default, path, int64(len(readFile(t, vfs.Default, path)) - 1)}
	store := openStore(t, options)
	defer closeStore(t, store)
	hidden := findLostBodies(t, store, bodies)
	require.NotEmpty(t, hidden)
	deleteBodies(t, store, bodies)
	require.NoError(t, store.Compact(nil))
	require.Less(t, countAllocatedBytes(t, options.Directory), int64(50_000))
	requireRecoveryOfCopy(t, options, hidden)
}

func TestPartialSegmentOnFullFilesystemKeepsUnreadableRecords(t *testing.T) {
	t.Parallel()
	bodies := makeBodies(0, 60, 10_000)
	options, path := makeCrashedDirectory(t, bodies)
	options.FS = limitedFS{badBlockFS{vfs.Default, path, 300_000}, func(int64) bool { return false }}
	store := openStore(t, options)
	defer closeStore(t, store)
	hidden := findLostBodies(t, store, bodies)
	live, garbage := splitBodies(bodies, 20)
	deleteBodies(t, store, garbage)
	require.ErrorIs(t, store.Compact(nil), ErrFull)
	require.Less(t, countAllocatedBytes(t, options.Directory), int64(100_000))
	requireRecoveryOfCopy(t, options, slices.Concat(live, hidden))
}

func TestPartialSegmentThatCannotBePunchedStopsNoOther(t *testing.T) {
	t.Parallel()
	bodies := makeBodies(0, 60, 10_000)
	options, path := makeCrashedDirectory(t, bodies)
	isFailing := false
	options.FS = errorfs.Wrap(badBlockFS{vfs.Default, path, 0}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing && operation.Path == path {
			return syscall.EIO
		}
		return nil
	}))
	store := openStore(t, options)
	defer closeStore(t, store)
	require.NoError(t, store.Put(makeBodies(100, 60, 10_000)))
	deleteBodies(t, store, slices.Concat(bodies, makeBodies(100, 59, 10_000)))
	isFailing = true
	require.NoError(t, store.Compact(nil))
	require.NoFileExists(t, store.getPath(formatSegmentName(2)))
	require.Zero(t, store.Stats().ReclaimableBytes, "compaction must not repeat the failure")

	isFailing = false
	scrubStore(t, store)
	deleteBodies(t, store, bodies)
	require.NoError(t, store.Compact(nil))
	require.Less(t, countAllocatedBytes(t, options.Directory), int64(150_000))
}
