// Package pace spaces batches under load, so that one fsync or one round trip serves many requests. It also
// throttles background work, and has the cancelable sleep that all packages use.
package pace

import (
	"sync/atomic"
	"time"
)

// The intervals of a paced node. A batch costs its destinations a wakeup and, for writes, an fsync, whatever its size.
// They come from the latency limits: 10 ms for a get and 50 ms for a put.
const (
	Tick = time.Millisecond
	// A gateway reads new requests, and sends their lookups, every PollInterval, or under high load every Tick.
	PollInterval = 2 * Tick

	// A write round sends its stores at a multiple of its interval, and its commits CommitInterval later.
	// Puts whose receipts arrive after that follow every CommitInterval.
	writeInterval      = 24 * Tick
	shortWriteInterval = 16 * Tick
	// CommitInterval divides both, and is a multiple of PollInterval, so commits share the messages of lookups.
	CommitInterval = 8 * Tick
)

const (
	// Below this many requests per second, the cores are idle and batches would stay small.
	minPacedRate = 3000
	// Pacing ends only well below minPacedRate, so that a steady rate does not alternate.
	maxUnpacedRate = 2000
	// From this many requests per second, one Tick collects enough lookups.
	minShortPollRate = 24_000
	// From this many writes per second, rounds are short, because a larger round would delay gets.
	minShortRoundRate = 12_000
	// A write is late if it takes this much longer than its round's interval: in a long round, 4 ms short of the limit.
	// Rounds are also short while over maxLateFraction of the writes of the last lateWindowCount windows are late.
	maxWriteServiceTime = 22 * Tick
	maxLateFraction     = 0.01
	lateWindowCount     = 20
	windowLength        = 50 * time.Millisecond
	// Pacing that has slowed its callers is tried again after a delay that doubles between these bounds.
	minRetrialDelay = 100 * time.Millisecond
	maxRetrialDelay = 10 * time.Second
)

// Controller decides whether a node sends its batches at intervals, or at once. Intervals save CPU time at high rates.
// But a few callers that each wait for a reply are slowed by them, so pacing ends if it halves the rate.
type Controller struct {
	requestCount   atomic.Int64
	isPaced        atomic.Bool
	writeCount     atomic.Int64
	lateWriteCount atomic.Int64
	hasShortRounds atomic.Bool

	windowStart  time.Time
	rate         float64 // in the last window
	lateFraction float64 // a moving average
	unpacedRate  float64 // before the current window, if that is the first paced one
	retrialAt    time.Time
	retrialDelay time.Duration
}

// CountRequests adds to the rate. Any goroutine may call it.
func (c *Controller) CountRequests(count int) { c.requestCount.Add(int64(count)) }

// CountWrites adds to the rate that selects the interval of write rounds. Any goroutine may call it.
func (c *Controller) CountWrites(count int) { c.writeCount.Add(int64(count)) }

// RecordWriteLatency takes the time in which a small write was stored and committed. Any goroutine may call it.
func (c *Controller) RecordWriteLatency(latency time.Duration) {
	if latency > c.getWriteInterval()+maxWriteServiceTime {
		c.lateWriteCount.Add(1)
	}
}

func (c *Controller) getWriteInterval() time.Duration {
	if c.hasShortRounds.Load() {
		return shortWriteInterval
	}
	return writeInterval
}

// Schedule returns the time after now at which a paced node sends a kind of batch.
type Schedule func(now time.Time) time.Time

// GetStoreTime is the Schedule of stores.
func (c *Controller) GetStoreTime(now time.Time) time.Time {
	return GetNextMultiple(now, c.getWriteInterval())
}

// GetCommitTime is the Schedule of commits that have not waited for a store.
func (c *Controller) GetCommitTime(now time.Time) time.Time {
	return c.GetStoreTime(now.Add(-CommitInterval)).Add(CommitInterval)
}

// GetCertifiedCommitTime is the Schedule of commits with receipts. It includes every time of GetCommitTime.
func GetCertifiedCommitTime(now time.Time) time.Time {
	return GetNextMultiple(now, CommitInterval)
}

// GetEntryTime is the Schedule of a leader's log entries. They follow the commits of all gateways by one Tick.
func GetEntryTime(now time.Time) time.Time { return GetCertifiedCommitTime(now.Add(-Tick)).Add(Tick) }

// IsPaced returns the result of the last Update. Any goroutine may call it.
func (c *Controller) IsPaced() bool { return c.isPaced.Load() }

// Update is called frequently, by one goroutine at a time.
func (c *Controller) Update(now time.Time) (isPaced bool) {
	if elapsed := now.Sub(c.windowStart); elapsed >= windowLength {
		c.windowStart = now
		c.hasShortRounds.Store(c.shouldShortenRounds(elapsed))
		c.rate = float64(c.requestCount.Swap(0)) / elapsed.Seconds()
		c.isPaced.Store(c.shouldPace(c.rate, now))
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

func (c *Controller) shouldShortenRounds(elapsed time.Duration) bool {
	writeCount, lateCount := float64(c.writeCount.Swap(0)), float64(c.lateWriteCount.Swap(0))
	c.lateFraction += (lateCount/max(writeCount, lateCount, 1) - c.lateFraction) / lateWindowCount
	return writeCount/elapsed.Seconds() >= minShortRoundRate || c.lateFraction > maxLateFraction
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

// GetNextMultiple returns the first multiple of interval on the wall clock after instant.
func GetNextMultiple(instant time.Time, interval time.Duration) time.Time {
	return RoundDown(instant, interval).Add(interval)
}

// RoundDown returns the last multiple of interval on the wall clock, with the monotonic reading of instant. The batches
// of all nodes then coincide, and share their receivers' wakeups and log syncs.
func RoundDown(instant time.Time, interval time.Duration) time.Time {
	return instant.Add(-time.Duration(instant.UnixNano() % int64(interval)))
}
