package pace

import (
	"sync/atomic"
	"time"
)

// The intervals of a paced node. A batch costs its destinations a wakeup and, for writes, an fsync, whatever its size.
// They come from the latency limits: 10 ms for a get and 50 ms for a put.
const (
	Tick           = time.Millisecond
	LookupInterval = 2 * Tick
	StoreInterval  = 8 * Tick
	CommitInterval = 2 * Tick // the leader paces its log
)

// FullLookupCount is the size from which a round of lookups does not wait for LookupInterval.
const FullLookupCount = 24

const (
	// Below this many requests per second, the cores are idle and batches would stay small.
	minPacedRate = 3000
	// Pacing ends only well below minPacedRate, so that a steady rate does not alternate.
	maxUnpacedRate = 2000
	windowLength   = 50 * time.Millisecond
	// Pacing that has slowed its callers is tried again after a delay that doubles between these bounds.
	minRetrialDelay = 100 * time.Millisecond
	maxRetrialDelay = 10 * time.Second
)

// Controller decides whether a node sends its batches at intervals, or at once. Intervals save CPU time at high rates.
// But a few callers that each wait for a reply are slowed by them, so pacing ends if it halves the rate.
type Controller struct {
	requestCount atomic.Int64
	isPaced      atomic.Bool

	windowStart  time.Time
	unpacedRate  float64 // before the current window, if that is the first paced one
	retrialAt    time.Time
	retrialDelay time.Duration
}

// CountRequests adds to the rate. Any goroutine may call it.
func (c *Controller) CountRequests(count int) { c.requestCount.Add(int64(count)) }

// IsPaced returns the result of the last Update. Any goroutine may call it.
func (c *Controller) IsPaced() bool { return c.isPaced.Load() }

// Update is called frequently, by one goroutine at a time.
func (c *Controller) Update(now time.Time) (isPaced bool) {
	if elapsed := now.Sub(c.windowStart); elapsed >= windowLength {
		c.windowStart = now
		c.isPaced.Store(c.shouldPace(float64(c.requestCount.Swap(0))/elapsed.Seconds(), now))
	}
	return c.isPaced.Load()
}

func (c *Controller) shouldPace(rate float64, now time.Time) bool {
	if !c.isPaced.Load() {
		c.unpacedRate = rate
		return rate >= minPacedRate && !now.Before(c.retrialAt)
	}
	if rate < c.unpacedRate/2 {
		c.retrialDelay = min(max(2*c.retrialDelay, minRetrialDelay), maxRetrialDelay)
		c.retrialAt = now.Add(c.retrialDelay)
		return false
	}
	c.unpacedRate, c.retrialDelay = 0, 0
	return rate > maxUnpacedRate
}

// RoundDown returns the last multiple of interval on the wall clock, with the monotonic reading of instant. The batches
// of all nodes then coincide, and share their receivers' wakeups and log syncs.
func RoundDown(instant time.Time, interval time.Duration) time.Time {
	return instant.Add(-time.Duration(instant.UnixNano() % int64(interval)))
}
