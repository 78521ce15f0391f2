package segment

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestCorruptCopyDoesNotCountAfterPowerLossesWithoutFreeInodes(t *testing.T) {
	memory, bodies := vfs.NewCrashableMem(), makeMixedBodies()
	store := openStore(t, makeOptions(memory))
	require.NoError(t, store.Put(bodies))
	closeStore(t, store)
	openWithoutInodes := func() *Store {
		return openStore(t, makeOptions(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate {
				return syscall.ENOSPC
			}
			return nil
		}))))
	}
	store = openWithoutInodes()
	corrupt := []Body{bodies[0], bodies[len(bodies)-1]}
	for _, value := range corrupt {
		corruptBody(t, store, value)
	}
	scrubStore(t, store)
	for range 2 {
		memory = cloneAfterPowerLoss(memory, 0, 1)
		store = openWithoutInodes()
		require.Zero(t, countCopies(store, corrupt))
		requireBodies(t, store, bodies[1:len(bodies)-1])
	}

	store = openStore(t, makeOptions(cloneAfterPowerLoss(memory, 0, 1)))
	require.Zero(t, countCopies(store, corrupt))
	require.Zero(t, store.markers.spareRange, "a marker of its own must release the spare one")
}
