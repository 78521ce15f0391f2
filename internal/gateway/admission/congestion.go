package admission

import (
	"maps"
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
	// A leader's distance is checked after this many windows.
	distanceWindowCount = 10
)

// congestionDetector finds out whether the store has spare capacity. All lookups are equal work, and pass the
// queues of the event loop, the CPU and a control node, so their latency shows the length of those.
type congestionDetector struct {
	leaders                atomic.Pointer[map[uint32]*leaderLatency] // by node id; replaced, never changed
	lookupCount, slowCount atomic.Int64
	windowStart            atomic.Int64 // an eventloop.Instant
	windowCount            atomic.Int64
}

// leaderLatency describes the lookups at one node, so that the distance to it does not count as congestion.
type leaderLatency struct {
	baseline atomic.Int64 // the lowest recent latency
	// These describe the lookups since the last check of the distance.
	hasFastLookup               atomic.Bool
	slowCount, slowSum, slowMin atomic.Int64
}

// RecordLookup takes the latency of a successful index lookup at the node leaderID that ended at now.
func (s *Scheduler) RecordLookup(leaderID uint32, latency time.Duration, now time.Time) {
	d := &s.congestion
	d.lookupCount.Add(1)
	if d.getLeader(leaderID, latency).addLookup(latency) {
		d.slowCount.Add(1)
	}
	s.finishWindowIfDue(now)
}

// getLeader makes latency the baseline of a new leader.
func (d *congestionDetector) getLeader(leaderID uint32, latency time.Duration) *leaderLatency {
	for {
		known := d.leaders.Load()
		if found := (*known)[leaderID]; found != nil {
			return found
		}
		extended := maps.Clone(*known)
		extended[leaderID] = &leaderLatency{}
		extended[leaderID].baseline.Store(int64(latency))
		d.leaders.CompareAndSwap(known, &extended)
	}
}

func (l *leaderLatency) addLookup(latency time.Duration) (isSlow bool) {
	delay := latency - time.Duration(l.baseline.Load())
	if delay > maxQueueingDelay {
		if l.slowCount.Add(1) == 1 || int64(latency) < l.slowMin.Load() {
			l.slowMin.Store(int64(latency))
		}
		l.slowSum.Add(int64(latency))
		return true
	}
	if delay < 0 {
		l.baseline.Store(int64(latency))
	}
	if !l.hasFastLookup.Load() {
		l.hasFastLookup.Store(true)
	}
	return false
}

// updateBaselines follows a network path that has become longer. Every lookup at its leader is then slow by about the
// same time, whereas a queue makes them vary. And a fast lookup elsewhere shows that the gateway is not the cause.
func (d *congestionDetector) updateBaselines() {
	var steady []*leaderLatency
	var hasFastLookup bool
	for _, l := range *d.leaders.Load() {
		l.baseline.Add(int64(distanceWindowCount * baselineDrift))
		count, sum, lowest := l.slowCount.Swap(0), l.slowSum.Swap(0), l.slowMin.Load()
		if l.hasFastLookup.Swap(false) {
			hasFastLookup = true
		} else if count >= distanceWindowCount && time.Duration(sum/count-lowest) <= maxQueueingDelay/2 {
			steady = append(steady, l)
		}
	}
	if hasFastLookup {
		for _, l := range steady {
			l.baseline.Store(l.slowMin.Load())
		}
	}
}

func (s *Scheduler) finishWindowIfDue(now time.Time) {
	d := &s.congestion
	start := d.windowStart.Load()
	elapsed := now.Sub(eventloop.ConvertInstant(start))
	if elapsed >= windowLength && d.windowStart.CompareAndSwap(start, start+int64(elapsed)) {
		if d.windowCount.Add(1)%distanceWindowCount == 0 {
			d.updateBaselines()
		}
		s.work.adjustRate(float64(d.slowCount.Swap(0))/float64(max(d.lookupCount.Swap(0), 1)), elapsed, now)
	}
}
