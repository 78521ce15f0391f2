package consensus

import (
	"bufio"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	tableBufferBytes = 256 << 10
	// maxBudgetedReplicas is the number of replicas whose memtables do not reduce the block cache.
	maxBudgetedReplicas = 32
)

func makePebbleOptions(fs vfs.FS, logger *slog.Logger, memTableBytes int) *pebble.Options {
	tables := &tableFS{FS: fs}
	options := &pebble.Options{
		FS: tables, Logger: pebbleLogger{logger}, FormatMajorVersion: pebble.FormatTableFormatV6, DisableWAL: true,
		MemTableSize: uint64(memTableBytes), MemTableStopWritesThreshold: 4,
		L0CompactionThreshold: 12, L0StopWritesThreshold: 64, LBaseMaxBytes: 512 << 20,
		CompactionConcurrencyRange: func() (lower, upper int) { return 2, 2 },
		EventListener: &pebble.EventListener{BackgroundError: func(err error) {
			tables.retryTime.Store(new(time.Now().Add(diskRetryInterval)))
			logger.Error("flush or compaction failed", "error", err)
		}},
	}
	// The default scheduler polls every 100 ms, which only matters if the concurrency limit changes.
	// With a constant limit, the end of each flush or compaction starts the next one.
	options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	options.TargetFileSizes[0] = 8 << 20
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // Lower levels inherit the options of level 0.
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.SnappyCompression }
	return options
}

// blockCache is the cache of all stores. Pebble subtracts each database's memtables from it, which
// would leave no room for blocks, so its capacity grows by two memtables per running replica. Pebble
// cannot resize a cache: the budgets of absent replicas are held as reservations.
type blockCache struct {
	*pebble.Cache
	replicaBytes int
	reservations []func()
}

func newBlockCache(options Options) *blockCache {
	c := &blockCache{replicaBytes: 2 * options.MemTableBytes}
	c.Cache = pebble.NewCache(options.BlockCacheBytes + maxBudgetedReplicas*int64(c.replicaBytes))
	c.setReplicaCount(0)
	return c
}

func (c *blockCache) setReplicaCount(count int) {
	absentCount := max(maxBudgetedReplicas-count, 0)
	for len(c.reservations) < absentCount {
		c.reservations = append(c.reservations, c.Reserve(c.replicaBytes))
	}
	for _, release := range c.reservations[absentCount:] {
		release()
	}
	c.reservations = c.reservations[:absentCount]
}

// tableFS buffers new tables, which Pebble writes with one system call per 4 KiB block.
type tableFS struct {
	vfs.FS
	// retryTime delays new tables after an error. Pebble repeats a failed flush or compaction at once,
	// so a full disk would cost a core and flood the log. The event listener cannot sleep instead,
	// because it runs under the database's mutex.
	retryTime atomic.Pointer[time.Time]
}

func (fs *tableFS) Unwrap() vfs.FS { return fs.FS }

func (fs *tableFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !strings.HasSuffix(name, ".sst") {
		return fs.FS.Create(name, category)
	}
	if retryTime := fs.retryTime.Load(); retryTime != nil {
		time.Sleep(time.Until(*retryTime))
	}
	file, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return bufferedFile{file, bufio.NewWriterSize(file, tableBufferBytes)}, nil
}

// bufferedFile is written sequentially and never read.
type bufferedFile struct {
	vfs.File
	writer *bufio.Writer
}

func (f bufferedFile) Write(data []byte) (int, error) { return f.writer.Write(data) }
func (f bufferedFile) Sync() error                    { return errors.Join(f.writer.Flush(), f.File.Sync()) }
func (f bufferedFile) SyncData() error                { return errors.Join(f.writer.Flush(), f.File.SyncData()) }
func (f bufferedFile) Close() error                   { return errors.Join(f.writer.Flush(), f.File.Close()) }

func (f bufferedFile) SyncTo(length int64) (isFullSync bool, err error) {
	if err := f.writer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}

type pebbleLogger struct{ logger *slog.Logger }

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, values ...any) {
	l.logger.Error(fmt.Sprintf(format, values...))
}

func (pebbleLogger) Fatalf(format string, values ...any) { panic(fmt.Sprintf(format, values...)) }
