package storage

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/storage/segment"
)

// readWatchedStore has 100 bodies, and belongs to a synctest bubble. Its reads call fault, unless that is nil.
type readWatchedStore struct {
	*segment.Store
	bodies   []segment.Body
	fault    atomic.Pointer[func(offset int64) error]
	watchdog readWatchdog
}

func openReadWatchedStore(t *testing.T, fault func(offset int64) error) *readWatchedStore {
	w := &readWatchedStore{}
	filesystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if current := w.fault.Load(); current != nil && operation.Kind == errorfs.OpFileReadAt {
			return (*current)(operation.Offset)
		}
		return nil
	}))
	var err error
	w.Store, err = segment.Open(segment.Options{FS: filesystem, Directory: "data", NodeID: 1})
	require.NoError(t, err)
	for index := range 100 {
		w.bodies = append(w.bodies, newBody(index, 5000))
	}
	require.NoError(t, w.Put(w.bodies))
	w.fault.Store(&fault)
	ctx, cancel := context.WithCancel(t.Context())
	go w.watchdog.probeReads(ctx, w.Store)
	t.Cleanup(func() {
		cancel()
		synctest.Wait()
		require.NoError(t, w.Close())
	})
	return w
}

// sampleFaults returns the reported fault and Stats.Failure after secondCount heartbeats.
func (w *readWatchedStore) sampleFaults(secondCount int) (reported, failure error) {
	for range secondCount {
		time.Sleep(time.Second)
		synctest.Wait()
		stats := w.Stats()
		reported = w.watchdog.adjustStats(&stats, time.Now())
		failure = stats.Failure
	}
	return reported, failure
}

func TestNodeWhoseReadsFailIsFailedAlthoughRepairReplacesItsCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := openReadWatchedStore(t, func(int64) error { return syscall.EIO })
		_, err := w.Read(w.bodies[0].StorageID)
		require.ErrorIs(t, err, syscall.EIO)
		require.NoError(t, w.PutForRepair(w.bodies[:1]))
		reported, failure := w.sampleFaults(2)
		require.ErrorIs(t, reported, syscall.EIO)
		require.NoError(t, failure)
		_, failure = w.sampleFaults(30)
		require.ErrorIs(t, failure, syscall.EIO)

		for _, stored := range w.bodies {
			_, err = w.Delete(w.List(stored.StorageID.Prefix(8)))
			require.NoError(t, err)
		}
		_, failure = w.sampleFaults(5)
		require.ErrorIs(t, failure, syscall.EIO, "a node that has dropped its copies must not get new ones")
		w.fault.Store(nil)
		reported, failure = w.sampleFaults(2)
		require.NoError(t, reported)
		require.NoError(t, failure)
	})
}

func TestNodeWhoseReadsStallIsFailedUntilOneIsTimely(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := openReadWatchedStore(t, func(int64) error {
			time.Sleep(time.Minute)
			return nil
		})
		go func() { _, _ = w.Read(w.bodies[0].StorageID) }()
		reported, _ := w.sampleFaults(10)
		require.ErrorIs(t, reported, errReadsHang)
		_, _ = w.sampleFaults(30)
		for range 200 {
			_, failure := w.sampleFaults(1)
			require.ErrorIs(t, failure, errReadsHang)
		}
		w.fault.Store(nil)
		reported, _ = w.sampleFaults(62)
		require.NoError(t, reported)
	})
}

func TestBadSectorDoesNotFailANode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := openReadWatchedStore(t, func(offset int64) error {
			if offset < 4096 {
				return syscall.EIO
			}
			return nil
		})
		for range 40 {
			_, err := w.Read(w.bodies[0].StorageID)
			require.ErrorIs(t, err, syscall.EIO)
			reported, _ := w.sampleFaults(1)
			require.NoError(t, reported)
		}
	})
}
