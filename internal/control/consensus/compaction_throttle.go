package consensus

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
	// Compactions are behind once this many consecutive flushes have ended while one of them was running.
	maxOverlappedFlushes = 6
)

// compactionThrottle slows a store's compactions, through their writes, as long as they keep up with its flushes.
type compactionThrottle struct {
	vfs.FS
	throttle                           *pace.Throttle
	runningCount, overlappedFlushCount atomic.Int64
	// isClosing is set because closing a database waits for its compactions.
	isClosing atomic.Bool
}

func (c *compactionThrottle) install(options *pebble.Options, throttle *pace.Throttle) {
	c.FS, c.throttle, options.FS = options.FS, throttle, c
	options.EventListener.CompactionBegin = func(pebble.CompactionInfo) { c.runningCount.Add(1) }
	options.EventListener.CompactionEnd = func(pebble.CompactionInfo) { c.runningCount.Add(-1) }
	options.EventListener.FlushEnd = func(pebble.FlushInfo) {
		c.overlappedFlushCount.Add(1)
		if c.runningCount.Load() == 0 {
			c.overlappedFlushCount.Store(0)
		}
	}
}

func (c *compactionThrottle) isActive() bool {
	return c.overlappedFlushCount.Load() < maxOverlappedFlushes && !c.isClosing.Load()
}

func (c *compactionThrottle) Unwrap() vfs.FS { return c.FS }

func (c *compactionThrottle) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := c.FS.Create(name, category)
	if err != nil || category != compactionCategory {
		return file, err
	}
	return &throttledFile{file, c, c.throttle.StartWork()}, nil
}

// throttledFile pauses the compaction, which produces a block only after the previous one was accepted.
type throttledFile struct {
	vfs.File
	owner *compactionThrottle
	work  pace.Work
}

func (f *throttledFile) Write(data []byte) (int, error) {
	if f.owner.isActive() {
		f.work.CountStep()
	}
	return f.File.Write(data)
}
