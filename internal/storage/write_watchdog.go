package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/platform/pace"
	"github.com/corvane/certkv/internal/storage/segment"
)

const (
	problemWritesFail = "writes_fail"
	// A disk counts as failed while its writes have failed or hung for this long.
	writeFaultTimeout    = 30 * time.Second
	probeInterval        = time.Second
	maxProbeDelay        = time.Hour
	probeBackoffResetAge = 24 * time.Hour
)

var errWritesHang = errors.New("no write finishes")

// writeWatchdog turns the write faults that leave the store in service into statistics on which the root group acts.
// It belongs to the heartbeat goroutine.
type writeWatchdog struct {
	checkedAt     time.Time
	progressCount int64
	faultDuration time.Duration
}

// adjustStats returns the fault that it has entered into stats, or nil.
func (w *writeWatchdog) adjustStats(stats *segment.Stats, health segment.WriteHealth, now time.Time) error {
	fault, progressCount := health.Err, health.FinishedCount+stats.CommitCount
	if health.HasPendingPut && progressCount == w.progressCount {
		fault = cmp.Or(fault, errWritesHang)
	}
	w.faultDuration += min(now.Sub(w.checkedAt), 2*routing.HeartbeatInterval) // A pause of the process is no fault of the disk.
	w.checkedAt, w.progressCount = now, progressCount
	switch {
	case fault == nil:
		w.faultDuration = 0
	case errors.Is(fault, segment.ErrFull):
		if w.faultDuration = 0; stats.FreeBytes > 0 {
			stats.FreeBytes = 0
			return fault
		}
	case w.faultDuration >= writeFaultTimeout && stats.Failure == nil:
		stats.Failure = fault
		return fault
	}
	return nil
}

func (p *process) checkWrites(stats *segment.Stats) {
	if fault := p.watchdog.adjustStats(stats, p.store.GetWriteHealth(), time.Now()); fault != nil {
		p.Router.Problems.Report(problemWritesFail, fmt.Sprintf("it cannot store bodies (check its filesystem, inodes, quota and permissions; a restart ends the wait for its next attempt): %v", fault))
	} else {
		p.Router.Problems.Clear(problemWritesFail)
	}
}

// probeBackoff keeps a node full for longer each time that it runs out of inodes or quota. Its free bytes do not
// show that limit, so the root group would fill it again at once.
type probeBackoff struct {
	delay    time.Duration
	probedAt time.Time
}

func (b *probeBackoff) recordFault(now time.Time) (delay time.Duration) {
	if now.Sub(b.probedAt) > probeBackoffResetAge {
		b.delay = 0
	}
	b.delay = min(max(4*b.delay, probeInterval), maxProbeDelay)
	b.probedAt = now.Add(b.delay)
	return b.delay
}

func (p *process) probeWrites(ctx context.Context) {
	var backoff probeBackoff
	for range iterateTicks(ctx, probeInterval) {
		err := p.store.GetWriteHealth().Err
		if errors.Is(err, segment.ErrFull) && p.store.Stats().FreeBytes > 0 {
			pace.Sleep(ctx, backoff.recordFault(time.Now()))
		}
		for err != nil && pace.Sleep(ctx, probeInterval) {
			// A probe must not take the space that compaction needs on a full disk.
			if !errors.Is(err, segment.ErrFull) || p.store.Stats().FreeBytes > 0 {
				err = p.store.ProbeWrite()
			}
		}
	}
}
