package admission

import (
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/platform/eventloop"
)

const (
	// A start from a long backlog is evidence for overloadDuration. After overloadGap, the next one begins a new overload.
	overloadDuration = 200 * time.Millisecond
	overloadGap      = 3 * time.Second
	// Accepts are limited once this many clients have left the backlog in one overload.
	minHangupCount = 64
	// The connections per second and core while the backlog is late, and while it is long but in order.
	lateAcceptRate, orderedAcceptRate = 200, 500
)

// overloadDetector finds out whether clients time out in the backlog. They come back on new connections, which cost more
// than their requests, so that the overload would sustain itself. A stalled group costs no time, and is no overload.
type overloadDetector struct {
	delayedAt, reorderedAt atomic.Int64 // of the last such start, as an eventloop.Instant
	hangupCount            atomic.Int64
}

func (d *overloadDetector) reset(now eventloop.Instant) {
	d.delayedAt.Store(now - int64(overloadGap))
	d.reorderedAt.Store(now - int64(overloadGap))
}

// recordStart follows a start from a long backlog.
func (d *overloadDetector) recordStart(now eventloop.Instant, isReordered bool) {
	if time.Duration(now-d.delayedAt.Swap(now)) >= overloadGap {
		d.hangupCount.Store(0)
	}
	if isReordered {
		d.reorderedAt.Store(now)
	}
}

// GetAcceptRate returns the new connections per second and core that the gateway should serve, or 0 without a limit.
// A connection has one request at a time, so the limit shortens the backlog until few clients time out.
func (s *Scheduler) GetAcceptRate() int {
	d := &s.starts.overload
	if d.hangupCount.Load() < minHangupCount {
		return 0
	}
	switch since := eventloop.GetInstant() - int64(overloadDuration); {
	case d.reorderedAt.Load() > since:
		return lateAcceptRate
	case d.delayedAt.Load() > since:
		return orderedAcceptRate
	}
	return 0
}
