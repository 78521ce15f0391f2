package consensus

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
	flushCategory      vfs.DiskWriteCategory = "pebble-memtable-flush"
	// Compactions are behind once this many consecutive flushes have ended while one of them was running.
	maxOverlappedFlushes = 6
	// Several replicas of a node may flush and compact at the same time. So a flush, and a compaction that no flush has
	// overlapped, get only a part of the throttle's share.
	reducedShareDivisor = 4
	// A flush is throttled for at most maxFlushThrottleTime, and for a part of the time since the previous one began.
	// So it ends long before the next memtable is full.
	maxFlushThrottleTime = 8 * time.Second
	flushIntervalDivisor = 4
)

// compactionThrottle slows a store's flushes and compactions, through their writes, as long as they keep up.
type compactionThrottle struct {
	vfs.FS
	throttle                           *pace.Throttle
	reducedThrottle                    *pace.Throttle
	flushedAt                          time.Time                 // the start of the last flush, or of the store
	flushDeadline                      atomic.Pointer[time.Time] // until which the current flush is throttled, or nil
	waiterCount                        atomic.Int64              // of callers that need a flush soon
	runningCount, overlappedFlushCount atomic.Int64
	// isClosing is set because closing a database waits for its compactions.
	isClosing atomic.Bool
}

func (c *compactionThrottle) install(options *pebble.Options, throttle *pace.Throttle) {
	c.FS, c.throttle, options.FS = options.FS, throttle, c
	c.reducedThrottle, c.flushedAt = throttle.DivideShare(reducedShareDivisor), time.Now()
	options.EventListener.FlushBegin = func(pebble.FlushInfo) {
		now := time.Now()
		c.flushDeadline.Store(new(now.Add(min(now.Sub(c.flushedAt)/flushIntervalDivisor, maxFlushThrottleTime))))
		c.flushedAt = now
	}
	options.EventListener.WriteStallBegin = func(pebble.WriteStallBeginInfo) { c.flushDeadline.Store(nil) }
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

func (c *compactionThrottle) isFlushThrottled() bool {
	deadline := c.flushDeadline.Load()
	return deadline != nil && time.Now().Before(*deadline) && c.waiterCount.Load() == 0 && !c.isClosing.Load()
}

func (c *compactionThrottle) Unwrap() vfs.FS { return c.FS }

func (c *compactionThrottle) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := c.FS.Create(name, category)
	switch {
	case err == nil && category == compactionCategory && c.overlappedFlushCount.Load() == 0:
		file = &throttledFile{file, c.isActive, c.reducedThrottle.StartWork()}
	case err == nil && category == compactionCategory:
		file = &throttledFile{file, c.isActive, c.throttle.StartWork()}
	case err == nil && category == flushCategory:
		file = &throttledFile{file, c.isFlushThrottled, c.reducedThrottle.StartWork()}
	}
	return file, err
}

// throttledFile pauses the flush or compaction, which produces a block only after the previous one was accepted.
type throttledFile struct {
	vfs.File
	isActive func() bool
	work     pace.Work
}

func (f *throttledFile) Write(data []byte) (int, error) {
	if f.isActive() {
		f.work.CountStep()
	}
	return f.File.Write(data)
}
