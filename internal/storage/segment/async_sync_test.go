package segment

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// syncerFunc implements AsyncSyncer.
type syncerFunc func() (bool, error)

func (f syncerFunc) TrySyncData(uintptr) (bool, error) { return f() }

func TestPutWaitsForAsyncSyncResult(t *testing.T) {
	t.Parallel()
	for _, syncErr := range []error{nil, syscall.EIO} {
		callbacks, putResult := make(chan func(error)), make(chan error, 1)
		options, value := makeOptions(vfs.NewMem()), makeBody(1, 100)
		options.AsyncSyncer = syncerFunc(func() (bool, error) {
			result := make(chan error)
			callbacks <- func(err error) { result <- err }
			return true, <-result
		})
		store := openStore(t, options)
		go func() { putResult <- store.Put([]Body{value}) }()
		done := <-callbacks
		require.Empty(t, putResult)
		require.False(t, store.Has(value.StorageID), "indexed before the fsync finished")
		done(syncErr)
		require.ErrorIs(t, <-putResult, syncErr)
		require.Equal(t, syncErr == nil, store.Has(value.StorageID))
		require.ErrorIs(t, store.checkWritable(), syncErr)
		_ = store.Close() // It may repeat syncErr.
	}
}

func TestPutIsDurableWhenAsyncSyncIsRefused(t *testing.T) {
	t.Parallel()
	filesystem, bodies := vfs.NewCrashableMem(), makeBodies(0, 3, 100)
	options := makeOptions(filesystem)
	options.AsyncSyncer = syncerFunc(func() (bool, error) { return false, nil })
	store := openStore(t, options)
	defer closeStore(t, store)
	require.NoError(t, store.Put(bodies))
	recovered := openStore(t, makeOptions(cloneAfterPowerLoss(filesystem, 0, 1)))
	defer closeStore(t, recovered)
	requireBodies(t, recovered, bodies)
}
