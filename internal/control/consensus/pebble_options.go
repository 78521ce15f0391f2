package consensus

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func makePebbleOptions(fs vfs.FS, logger *slog.Logger, memTableBytes int) *pebble.Options {
	tables := &tableFS{FS: fs}
	options := &pebble.Options{
		FS: tables, Logger: pebbleLogger{logger}, FormatMajorVersion: pebble.FormatTableFormatV6, DisableWAL: true,
		MemTableSize: uint64(memTableBytes), MemTableStopWritesThreshold: 4,
		// Level 0 is compacted at half as many sublevels as the threshold, and each time rewrites the level below.
		L0CompactionThreshold: 24, L0StopWritesThreshold: 64, LBaseMaxBytes: 512 << 20,
		CompactionConcurrencyRange: func() (lower, upper int) { return 2, 2 },
		EventListener: &pebble.EventListener{BackgroundError: func(err error) {
			tables.retryTime.Store(new(time.Now().Add(diskRetryInterval)))
			logger.Error("flush or compaction failed", "error", err)
		}},
	}
	// The default scheduler polls every 100 ms, which only matters if the concurrency limit changes.
	// With a constant limit, the end of each flush or compaction starts the next one.
	options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	// An overwrite deletes a reference and a hint, so nearly every flush would count as dense in tombstones, and make
	// Pebble rewrite up to 40 times its size. Tombstones still raise the priority of the ordinary compactions.
	options.Experimental.TombstoneDenseCompactionThreshold = -1
	options.TargetFileSizes[0] = 8 << 20
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // Lower levels inherit the options of level 0.
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.SnappyCompression }
	return options
}

type pebbleLogger struct{ logger *slog.Logger }

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, values ...any) {
	l.logger.Error(fmt.Sprintf(format, values...))
}

func (pebbleLogger) Fatalf(format string, values ...any) { panic(fmt.Sprintf(format, values...)) }
