package consensus

import (
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
)

func TestFlushOnAFullDiskIsRetriedAtTheRetryInterval(t *testing.T) {
	t.Parallel()
	const failureCount = 3
	var attemptCount atomic.Int64
	filesystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".sst") && attemptCount.Add(1) <= failureCount {
			return syscall.ENOSPC
		}
		return nil
	}))
	host, err := openHost(Options{Directory: "data", ClusterID: "test", NodeID: 1, FS: filesystem, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer func() { require.NoError(t, host.Close(t.Context())) }()
	store, err := host.createStore(clustermap.RootGroupID)
	require.NoError(t, err)
	defer store.Release()

	require.NoError(t, store.DB.Set([]byte("key"), []byte("value"), pebble.NoSync))
	start := time.Now()
	_, err = store.flush(t.Context().Done())
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(start), failureCount*diskRetryInterval)
	require.False(t, store.isDamaged.Load())
}

// Overwrites delete as many references as they add. Such a flush must not make the store rewrite the last level.
func TestFlushesWithManyTombstonesStartNoCompaction(t *testing.T) {
	t.Parallel()
	const recordCount, flushCount = 20_000, 4
	options := makePebbleOptions(vfs.NewMem(), slog.New(slog.DiscardHandler), 32<<20)
	database, err := pebble.Open("store", options)
	require.NoError(t, err)
	defer func() { require.NoError(t, database.Close()) }()
	makeKey := func(index, version int) []byte { return fmt.Appendf(nil, "%08d/%d", index, version) }
	for index := range recordCount {
		require.NoError(t, database.Set(makeKey(index, 0), nil, pebble.NoSync))
	}
	require.NoError(t, database.Compact(t.Context(), makeKey(0, 0), makeKey(recordCount, 0), false))

	for version := range flushCount {
		for index := range recordCount {
			require.NoError(t, database.Delete(makeKey(index, version), pebble.NoSync))
			require.NoError(t, database.Set(makeKey(index, version+1), nil, pebble.NoSync))
		}
		require.NoError(t, database.Flush())
	}
	metrics := database.Metrics()
	require.Zero(t, metrics.Compact.TombstoneDensityCount)
	require.EqualValues(t, flushCount, metrics.Levels[0].Sublevels)
}

func TestTablesOfTheLookupKindHaveNoRangeDeletions(t *testing.T) {
	t.Parallel()
	const lookupKind = 3
	host, err := openHost(Options{Directory: "data", ClusterID: "test", NodeID: 1, FS: vfs.NewMem(), GetLookupKind: func(uint32) byte { return lookupKind }})
	require.NoError(t, err)
	defer func() { require.NoError(t, host.Close(t.Context())) }()
	store, err := host.createStore(clustermap.RootGroupID)
	require.NoError(t, err)
	defer store.Release()

	require.NoError(t, store.DB.DeleteRange([]byte{lookupKind - 1}, []byte{lookupKind}, pebble.NoSync))
	require.NoError(t, store.DB.Set([]byte{lookupKind, 0}, nil, pebble.NoSync))
	require.NoError(t, store.DB.DeleteRange([]byte{lookupKind + 1}, []byte{lookupKind + 2}, pebble.NoSync))
	require.NoError(t, store.DB.Flush())
	levels, err := store.DB.SSTables(pebble.WithProperties(), pebble.WithKeyRangeFilter([]byte{lookupKind, 0}, []byte{lookupKind, 1}))
	require.NoError(t, err)
	require.Len(t, levels[0], 1)
	require.Zero(t, levels[0][0].Properties.NumRangeDeletions)
}
