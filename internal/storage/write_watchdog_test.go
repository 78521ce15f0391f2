package storage

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/storage/segment"
)

// watchedStore is a store whose file creations call fault, unless that is nil.
type watchedStore struct {
	*segment.Store
	fault    atomic.Pointer[func() error]
	watchdog writeWatchdog
	now      time.Time
}

func openWatchedStore(t *testing.T, fault func() error) *watchedStore {
	w := &watchedStore{now: time.Now()}
	filesystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if current := w.fault.Load(); current != nil && operation.Kind == errorfs.OpCreate {
			return (*current)()
		}
		return nil
	}))
	var err error
	w.Store, err = segment.Open(segment.Options{FS: filesystem, Directory: "data", NodeID: 1})
	require.NoError(t, err)
	w.fault.Store(&fault)
	return w
}

func (w *watchedStore) sampleStats(count int, interval time.Duration) (stats segment.Stats) {
	for range count {
		stats, w.now = w.Stats(), w.now.Add(interval)
		_ = w.watchdog.adjustStats(&stats, w.GetWriteHealth(), w.now)
	}
	return stats
}

func TestNodeWhoseWritesFailIsFullOrFailedUntilAProbeSucceeds(t *testing.T) {
	for errno, isFull := range map[syscall.Errno]bool{syscall.ENOSPC: true, syscall.EDQUOT: true, syscall.EPERM: false} {
		w := openWatchedStore(t, func() error { return errno })
		require.ErrorIs(t, w.Put([]segment.Body{newBody(1, 10)}), errno)
		require.ErrorIs(t, w.ProbeWrite(), errno)
		require.NoError(t, w.sampleStats(5, time.Second).Failure)
		stats := w.sampleStats(30, time.Second)
		require.Equal(t, isFull, stats.FreeBytes == 0)
		require.Equal(t, isFull, stats.Failure == nil)

		w.fault.Store(nil)
		require.NoError(t, w.ProbeWrite())
		stats = w.sampleStats(1, time.Second)
		require.NotZero(t, stats.FreeBytes)
		require.NoError(t, stats.Failure)
		require.NoError(t, w.Close())
	}
}

func TestNodeWhoseWriteHangsIsFailedUntilItFinishes(t *testing.T) {
	released, result := make(chan error), make(chan error)
	w := openWatchedStore(t, func() error { return <-released })
	go func() { result <- w.Put([]segment.Body{newBody(1, 10)}) }()
	require.Eventually(t, func() bool { return w.GetWriteHealth().HasPendingPut }, time.Minute, time.Millisecond)
	require.NoError(t, w.sampleStats(2, time.Hour).Failure, "the process was paused")
	require.ErrorIs(t, w.sampleStats(30, time.Second).Failure, errWritesHang)
	close(released)
	require.NoError(t, <-result)
	require.NoError(t, w.sampleStats(1, time.Second).Failure)
	require.NoError(t, w.Close())
}

func TestProbeFailsWithAFewFreeInodes(t *testing.T) {
	freeInodeCount := 3
	w := openWatchedStore(t, func() error {
		if freeInodeCount--; freeInodeCount < 0 {
			return syscall.ENOSPC
		}
		return nil
	})
	require.ErrorIs(t, w.ProbeWrite(), segment.ErrFull)
	require.NoError(t, w.Close())
}

func TestRecurringFaultDelaysTheProbe(t *testing.T) {
	var backoff probeBackoff
	now, faultCount := time.Now(), 0
	for end := now.Add(time.Hour); now.Before(end); faultCount++ {
		now = now.Add(backoff.recordFault(now))
	}
	require.Less(t, faultCount, 10)
	require.Equal(t, probeInterval, backoff.recordFault(now.Add(2*probeBackoffResetAge)))
}
