package consensus

import (
	"context"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// Larger stores have most of their records below level 0 and the base level, where Pebble weighs tombstones itself.
	minTombstoneCompactionBytes, maxTombstoneCompactionBytes = 8 << 20, 1 << 30
	// A compaction then reads at most this many records for each tombstone that it removes.
	maxRecordsPerTombstone = 3
	tombstoneRetryDelay    = time.Minute
)

// tombstoneCompactor compacts a whole store after a flush that leaves it full of tombstones. Pebble compacts level 0 only
// for its number of sublevels, so an idle store would keep the space of a mass deletion, and its lists would skip each key.
type tombstoneCompactor struct {
	flushes chan struct{}
	// stop returns once the compactor no longer uses the database. It is nil before start.
	stop func()
}

// install requires options with defaults.
func (c *tombstoneCompactor) install(options *pebble.Options) {
	c.flushes = make(chan struct{}, 1)
	previous := options.EventListener.FlushEnd
	options.EventListener.FlushEnd = func(info pebble.FlushInfo) {
		if previous(info); info.Err != nil {
			return
		}
		select {
		case c.flushes <- struct{}{}:
		default:
		}
	}
}

func (c *tombstoneCompactor) start(db *pebble.DB, logger *slog.Logger) {
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	c.stop = func() {
		cancel()
		<-stopped
	}
	go func() {
		defer close(stopped)
		for ctx.Err() == nil {
			select {
			case <-ctx.Done():
			case <-c.flushes:
				if err := compactTombstones(ctx, db); err != nil && ctx.Err() == nil {
					logger.Warn("compacting tombstones failed", "error", err)
					select { // Each attempt forces a flush, which would start the next one.
					case <-ctx.Done():
					case <-time.After(tombstoneRetryDelay):
					}
				}
			}
		}
	}()
}

func compactTombstones(ctx context.Context, db *pebble.DB) error {
	if size := db.Metrics().Total().TablesSize; size < minTombstoneCompactionBytes || size > maxTombstoneCompactionBytes {
		return nil
	}
	levels, err := db.SSTables(pebble.WithProperties())
	if err != nil {
		return err
	}
	var recordCount, tombstoneCount uint64
	for level, tables := range levels {
		for _, table := range tables {
			recordCount += table.Properties.NumEntries
			// A snapshot can keep tombstones in the last level. Pebble removes those after its release.
			if level < len(levels)-1 {
				tombstoneCount += table.Properties.NumPointDeletions()
			}
		}
	}
	if tombstoneCount*maxRecordsPerTombstone < recordCount {
		return nil
	}
	return db.Compact(ctx, nil, []byte{0xff}, false)
}
