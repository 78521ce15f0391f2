package admission

import (
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/platform/eventloop"
)

const (
	windowLength = 50 * time.Millisecond
	// A lookup is slow if it takes this much longer than the fastest ones. That allows for a paced loop's batching,
	// and keeps a get within its limit of 10 ms.
	maxQueueingDelay = 6 * time.Millisecond
	// A window is congested if more than this fraction of its lookups is slow.
	maxSlowFraction = 0.02
	// The baseline rises by this much in each window, so that it follows a longer network path.
	baselineDrift = 20 * time.Microsecond
)

// congestionDetector finds out whether the store has spare capacity. All lookups are equal work, and pass the
// queues of the event loop, the CPU and a control node, so their latency shows the length of those.
type congestionDetector struct {
	baseline               atomic.Int64 // the lowest recent latency
	lookupCount, slowCount atomic.Int64
	windowStart            atomic.Int64 // an eventloop.Instant
}

// RecordLookup takes the latency of a successful index lookup that ended at now.
func (s *Scheduler) RecordLookup(latency time.Duration, now time.Time) {
	d := &s.congestion
	d.lookupCount.Add(1)
	if delay := latency - time.Duration(d.baseline.Load()); delay < 0 {
		d.baseline.Store(int64(latency))
	} else if delay > maxQueueingDelay {
		d.slowCount.Add(1)
	}
	s.finishWindowIfDue(now)
}

func (s *Scheduler) finishWindowIfDue(now time.Time) {
	d := &s.congestion
	start := d.windowStart.Load()
	elapsed := now.Sub(eventloop.ConvertInstant(start))
	if elapsed >= windowLength && d.windowStart.CompareAndSwap(start, start+int64(elapsed)) {
		d.baseline.Add(int64(baselineDrift))
		s.work.adjustRate(float64(d.slowCount.Swap(0))/float64(max(d.lookupCount.Swap(0), 1)), elapsed, now)
	}
}
