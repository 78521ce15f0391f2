package consensus

import (
	"log/slog"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestCompactionsAreThrottledOnlyWhileTheyKeepUp(t *testing.T) {
	var throttle compactionThrottle
	listener := &pebble.EventListener{}
	throttle.install(&pebble.Options{EventListener: listener}, nil)
	listener.CompactionBegin(pebble.CompactionInfo{})
	for range maxOverlappedFlushes {
		require.True(t, throttle.isActive())
		listener.FlushEnd(pebble.FlushInfo{})
	}
	require.False(t, throttle.isActive())
	listener.CompactionEnd(pebble.CompactionInfo{})
	require.False(t, throttle.isActive(), "the next compaction may follow at once")
	listener.FlushEnd(pebble.FlushInfo{})
	require.True(t, throttle.isActive())
}

type countingFS struct {
	vfs.FS
	throttledCount atomic.Int64
}

func (fs *countingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if _, ok := file.(*throttledFile); ok {
		fs.throttledCount.Add(1)
	}
	return file, err
}

// Pebble does not export the name of the category.
func TestTablesOfCompactionsAreThrottledAndThoseOfFlushesAreNot(t *testing.T) {
	options := &pebble.Options{FS: vfs.NewMem(), EventListener: &pebble.EventListener{}, Logger: pebbleLogger{slog.Default()}}
	new(compactionThrottle).install(options, nil)
	filesystem := &countingFS{FS: options.FS}
	options.FS, options.DisableAutomaticCompactions = filesystem, true
	db, err := pebble.Open("store", options)
	require.NoError(t, err)
	defer func() { require.NoError(t, db.Close()) }()
	for range 2 {
		require.NoError(t, db.Set([]byte("key"), nil, pebble.NoSync))
		require.NoError(t, db.Flush())
	}
	require.Zero(t, filesystem.throttledCount.Load())
	require.NoError(t, db.Compact(t.Context(), []byte("a"), []byte("z"), false))
	require.Positive(t, filesystem.throttledCount.Load())
}
