package segment

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
)

// injectReadErrors fails reads with *cause while that is not nil. It spares the marker.
func injectReadErrors(filesystem vfs.FS, cause *error) vfs.FS {
	return errorfs.Wrap(filesystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && filesystem.PathBase(operation.Path) != markerName {
			return *cause
		}
		return nil
	}))
}

func makeMixedBodies() []Body {
	return append(makeBodies(0, 20, 3000), makeBody(20, testLargeBodyBytes))
}

func countCopies(store *Store, bodies []Body) (count int) {
	for _, value := range bodies {
		if store.Has(value.StorageID) {
			count++
		}
	}
	return count
}

func scrubStore(t *testing.T, store *Store) {
	require.NoError(t, store.Scrub(0, func(ScrubResult) error { return nil }))
}

func TestCopiesOutlastReadErrors(t *testing.T) {
	t.Parallel()
	bodies, garbage := splitBodies(makeMixedBodies(), 4)
	for name, read := range map[string]func(*testing.T, *Store){
		"compaction": func(*testing.T, *Store) {},
		"scrub":      scrubStore,
		"read": func(t *testing.T, store *Store) {
			require.Len(t, findLostBodies(t, store, bodies), len(bodies))
		},
	} {
		for _, errno := range []syscall.Errno{syscall.EIO, syscall.EMFILE, syscall.ENOMEM} {
			t.Run(fmt.Sprintf("%s/%v", name, errno), func(t *testing.T) {
				var cause error
				memory := vfs.NewCrashableMem()
				options := makeOptions(injectReadErrors(memory, &cause))
				store := openStore(t, options)
				require.NoError(t, store.Put(makeMixedBodies()))
				deleteBodies(t, store, garbage)
				cause = errno
				read(t, store)
				for range 3 {
					require.NoError(t, store.Compact(nil))
				}
				require.Less(t, countCopies(store, bodies), len(bodies))
				require.Zero(t, store.Stats().ReclaimableBytes, "compaction must not repeat the failed reads")

				cause = nil
				scrubStore(t, store)
				require.Equal(t, len(bodies), countCopies(store, bodies))
				require.Positive(t, store.Stats().ReclaimableBytes)
				require.NoError(t, store.Compact(nil))
				closeStore(t, store)
				requireRecovery(t, memory, bodies)
			})
		}
	}
}

func TestLastingReadErrorLeadsToReplacement(t *testing.T) {
	t.Parallel()
	var cause error
	var reported []body.StorageID
	options, bodies := makeOptions(injectReadErrors(vfs.NewMem(), &cause)), makeMixedBodies()
	options.OnCorrupt = func(id body.StorageID) { reported = append(reported, id) }
	store := openStore(t, options)
	defer closeStore(t, store)
	require.NoError(t, store.Put(bodies))
	oldPath, _, _ := locateBody(t, store, bodies[0])
	cause = syscall.EIO
	scrubStore(t, store)
	scrubStore(t, store)
	require.ElementsMatch(t, getHashes(bodies), reported)
	require.Zero(t, countCopies(store, bodies))

	require.NoError(t, store.Put(bodies))
	require.Equal(t, len(bodies), countCopies(store, bodies))
	cause = nil
	require.NoError(t, store.Compact(nil))
	require.NotContains(t, listDataFiles(t, options), oldPath)
	requireBodies(t, store, bodies)
	requireConsistent(t, store)
}

func TestRecoveryKeepsUnreadableSegments(t *testing.T) {
	t.Parallel()
	memory, bodies := vfs.NewCrashableMem(), makeBodies(0, 20, 3000)
	original := openStore(t, makeOptions(memory))
	defer closeStore(t, original)
	require.NoError(t, original.Put(bodies))
	var cause error = syscall.EIO
	crashed := cloneAfterPowerLoss(memory, 0, 0)
	store := openStore(t, makeOptions(injectReadErrors(crashed, &cause)))
	defer closeStore(t, store)
	require.Zero(t, countCopies(store, bodies))
	require.NoError(t, store.Compact(nil))
	requireRecovery(t, cloneAfterPowerLoss(crashed, 100, 0), bodies)

	cause = nil
	require.NoError(t, store.Put(bodies[:2]))
	scrubStore(t, store)
	requireBodies(t, store, bodies)
	requireConsistent(t, store)
}
