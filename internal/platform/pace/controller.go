// Package pace spaces batches under load, so that one fsync or one round trip serves many requests. It also
// throttles background work, and has the cancelable sleep that all packages use.
package pace

import (
	"sync/atomic"
	"time"
)

// The intervals of a paced node. A batch costs its destinations a wakeup whatever its size. They come from the latency
// limit of 10 ms for a get.
const (
	Tick = time.Millisecond
	// A gateway reads new requests, and sends their lookups, every PollInterval, or under high load every Tick.
	PollInterval = 2 * Tick
)

const (
	// Below this many requests per second, the cores are idle and batches would stay small.
	minPacedRate = 3000
	// From this many requests per second, one Tick collects enough lookups.
	minShortPollRate = 24_000
	windowLength     = 50 * time.Millisecond
	// Pacing that has slowed its callers is tried again after a delay that doubles between these bounds.
	minRetrialDelay = 100 * time.Millisecond
	maxRetrialDelay = 10 * time.Second
)

// Controller decides whether a node sends its batches at intervals, or at once. Intervals save CPU time at high rates.
// But a few callers that each wait for a reply are slowed by them, so pacing ends if it halves the rate.
type Controller struct {
	writeRounds
	requestCount atomic.Int64
	isPaced      atomic.Bool

	windowStart time.Time
	rate        float64 // in the last window
	trial       rateTrial
}

// CountRequests adds to the rate. Any goroutine may call it.
func (c *Controller) CountRequests(count int) { c.requestCount.Add(int64(count)) }

// Schedule returns the time after now at which a node sends a kind of batch, or the zero time to send it at once.
type Schedule func(now time.Time) time.Time

// IsPaced returns the result of the last Update. Any goroutine may call it.
func (c *Controller) IsPaced() bool { return c.isPaced.Load() }

// Update is called frequently, by one goroutine at a time.
func (c *Controller) Update(now time.Time) (isPaced bool) {
	if elapsed := now.Sub(c.windowStart); elapsed >= windowLength {
		c.windowStart = now
		c.rate = float64(c.requestCount.Swap(0)) / elapsed.Seconds()
		c.isPaced.Store(c.trial.update(c.rate, trialLimits{minPacedRate, 0.5}, true, now))
		previousInterval := c.GetWriteInterval()
		if c.finishWindow(elapsed, c.IsPaced(), now); c.GetWriteInterval() > previousInterval {
			c.trial.isOnTrial, c.writeTrial.isOnTrial = true, true
		}
	}
	return c.isPaced.Load()
}

// GetPollInterval is for the caller of Update.
func (c *Controller) GetPollInterval() time.Duration {
	if c.rate >= minShortPollRate {
		return Tick
	}
	return PollInterval
}

// trialLimits say from which rate pacing starts, and which share of that rate it must retain.
type trialLimits struct{ minRate, minRetainedFraction float64 }

// rateTrial paces from a minimum rate on, unless that slows the callers.
type rateTrial struct {
	isPaced      bool
	isOnTrial    bool    // the current window is the first one with its waits
	unpacedRate  float64 // of the last window without waits
	retrialAt    time.Time
	retrialDelay time.Duration
}

// update takes the rate of a window. Pacing ends only well below minRate, so that a steady rate does not alternate.
func (t *rateTrial) update(rate float64, limits trialLimits, isPermitted bool, now time.Time) (isPaced bool) {
	switch {
	case !t.isPaced || !isPermitted:
		t.unpacedRate, t.isOnTrial, t.isPaced = rate, true, isPermitted && rate >= limits.minRate && !now.Before(t.retrialAt)
	case t.isOnTrial && rate < t.unpacedRate*limits.minRetainedFraction:
		t.retrialDelay = min(max(2*t.retrialDelay, minRetrialDelay), maxRetrialDelay)
		t.retrialAt, t.isPaced = now.Add(t.retrialDelay), false
	default:
		t.isOnTrial, t.retrialDelay, t.isPaced = false, 0, rate > limits.minRate*2/3
	}
	return t.isPaced
}

// GetNextMultiple returns the first multiple of interval on the wall clock after instant.
func GetNextMultiple(instant time.Time, interval time.Duration) time.Time {
	return RoundDown(instant, interval).Add(interval)
}

// RoundDown returns the last multiple of interval on the wall clock, with the monotonic reading of instant. The batches
// of all nodes then coincide, and share their receivers' wakeups and log syncs.
func RoundDown(instant time.Time, interval time.Duration) time.Time {
	return instant.Add(-time.Duration(instant.UnixNano() % int64(interval)))
}
