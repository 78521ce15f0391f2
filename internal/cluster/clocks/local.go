package clocks

import (
	"time"

	"github.com/corvane/certkv/internal/platform/bootclock"
)

// Local is one reading of a node's own clocks.
type Local = bootclock.Reading

// getStepMs returns how much further the wall clock has advanced between two readings than the monotonic one.
func getStepMs(earlier, later Local) int64 {
	return later.UnixMs - earlier.UnixMs - later.Now.Sub(earlier.Now).Milliseconds()
}

// stepDetector notes when the wall clock last stepped forward. The monotonic clock may have stood still instead, so a
// sample from before steppedAt may be older than its monotonic age.
type stepDetector struct {
	previous  Local
	steppedAt time.Time
}

func (d *stepDetector) recordReading(local Local) {
	if local.Now.Before(d.previous.Now) { // Concurrent callers pass their readings in any order.
		return
	}
	if getStepMs(d.previous, local) > minLocalStepMs {
		d.steppedAt = local.Now
	}
	d.previous = local
}
