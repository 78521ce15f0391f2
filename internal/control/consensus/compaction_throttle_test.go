package consensus

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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

func TestFlushIsThrottledOnlyWhileNothingWaitsForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var throttle compactionThrottle
		listener := &pebble.EventListener{}
		throttle.install(&pebble.Options{EventListener: listener}, nil)
		for index, test := range []struct {
			interval    time.Duration
			endThrottle func()
		}{
			{time.Second, func() { time.Sleep(time.Second / flushIntervalDivisor) }},
			{time.Hour, func() { time.Sleep(maxFlushThrottleTime) }},
			{time.Hour, func() { listener.WriteStallBegin(pebble.WriteStallBeginInfo{}) }},
			{time.Hour, func() { throttle.waiterCount.Add(1) }},
			{time.Hour, func() { throttle.isClosing.Store(true) }},
		} {
			time.Sleep(test.interval)
			throttle.waiterCount.Store(0)
			listener.FlushBegin(pebble.FlushInfo{})
			require.True(t, throttle.isFlushThrottled(), "index=%d", index)
			test.endThrottle()
			require.False(t, throttle.isFlushThrottled(), "index=%d", index)
		}
	})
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

// Pebble does not export the names of the categories.
func TestTablesOfFlushesAndCompactionsAreThrottled(t *testing.T) {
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
	require.EqualValues(t, 2, filesystem.throttledCount.Swap(0))
	require.NoError(t, db.Compact(t.Context(), []byte("a"), []byte("z"), false))
	require.Positive(t, filesystem.throttledCount.Load())
}

func TestNodesOfACellFlushAtDifferentSizes(t *testing.T) {
	memTableSizes, logFileSizes := map[int]bool{}, map[int]bool{}
	for nodeID := uint32(13); nodeID <= 18; nodeID++ {
		options, err := Options{Directory: "data", ClusterID: "cluster", NodeID: nodeID}.withDefaults()
		require.NoError(t, err)
		require.InEpsilon(t, 32<<20, options.MemTableBytes, 0.2)
		memTableSizes[options.MemTableBytes], logFileSizes[options.LogFileBytes] = true, true
	}
	require.Len(t, memTableSizes, 6)
	require.Len(t, logFileSizes, 6)
}
