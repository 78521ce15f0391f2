package pace

import (
	"sync/atomic"
	"time"
)

// A write round sends its stores at a multiple of its interval, and its commits as soon as all its puts have receipts.
// It costs the cluster milliseconds of CPU time whatever it carries. So rounds are short while CPU time is spare, and
// as long as the latency limit of 50 ms permits while it is scarce. journal/write-rounds.md has the measurements.
var writeIntervals = [...]time.Duration{8 * Tick, 16 * Tick, 24 * Tick}

const (
	// MaxCommitDelay is how long a put with receipts waits for the others of its round.
	MaxCommitDelay = 8 * Tick

	// Each sample of the cores' busy fraction outside these bounds changes the interval by one step.
	minScarceFraction = 0.42
	maxSpareFraction  = 0.34

	// Writes leave in rounds from this many per second, even if other requests are not paced.
	minRoundRate = 500
	// Those rounds end unless they retain this share of the rate, since writers may wait for each reply.
	minRetainedWriteFraction = 0.75
	// A gateway sees only its own cores. So each multiple of this many writes per second also counts as one step.
	scarceWriteRate = 3000
	// A round with this many bodies leaves at once. Each node handles a round in one piece, so a larger one would delay gets.
	fullRoundSize = 128
	// A write is late if it takes this much longer than its round's interval: in a long round, 4 ms short of the limit.
	// Nor are rounds the longest while over maxLateFraction of the writes of the last lateWindowCount windows are late.
	maxWriteServiceTime = 22 * Tick
	maxLateFraction     = 0.01
	lateWindowCount     = 20
)

// writeRounds selects the interval of write rounds. Any goroutine may call its exported methods.
type writeRounds struct {
	writeCount, lateWriteCount atomic.Int64
	scarcity                   atomic.Int64 // an index of writeIntervals
	interval                   atomic.Int64 // a time.Duration, or 0 while writes do not wait
	roundSize                  atomic.Int64
	fullRoundSentAt            atomic.Pointer[time.Time] // nil unless the last round was full

	writeTrial   rateTrial
	lateFraction float64 // a moving average
}

// CountWrites takes writes as they start, so that a new wait does not lower the rate of independent ones.
func (w *writeRounds) CountWrites(count int) { w.writeCount.Add(int64(count)) }

// RecordWriteLatency takes the time in which a small write was stored and committed.
func (w *writeRounds) RecordWriteLatency(latency time.Duration) {
	if latency > w.GetWriteInterval()+maxWriteServiceTime {
		w.lateWriteCount.Add(1)
	}
}

// RecordBusyFraction takes the share of the node's cores that any process has used since the last call.
func (w *writeRounds) RecordBusyFraction(fraction float64) {
	switch scarcity := w.scarcity.Load(); {
	case fraction >= minScarceFraction:
		w.scarcity.Store(min(scarcity+1, int64(len(writeIntervals)-1)))
	case fraction <= maxSpareFraction:
		w.scarcity.Store(max(scarcity-1, 0))
	}
}

// GetWriteInterval returns 0 while writes do not wait for rounds.
func (w *writeRounds) GetWriteInterval() time.Duration { return time.Duration(w.interval.Load()) }

// AddToRound counts a body, and reports whether that has filled the round.
func (w *writeRounds) AddToRound() (isFull bool) { return w.roundSize.Add(1) == fullRoundSize }

// EndRound precedes the sending of a round's stores.
func (w *writeRounds) EndRound(now time.Time) {
	if w.roundSize.Swap(0) >= fullRoundSize {
		w.fullRoundSentAt.Store(new(now))
	} else {
		w.fullRoundSentAt.Store(nil)
	}
}

// GetStoreTime is the Schedule of stores. After a full round it leaves the grid, whose next round would be small.
func (w *writeRounds) GetStoreTime(now time.Time) time.Time {
	interval, sentAt := w.GetWriteInterval(), w.fullRoundSentAt.Load()
	switch {
	case interval == 0:
		return time.Time{}
	case sentAt != nil && now.Sub(*sentAt) < interval:
		return sentAt.Add(interval)
	}
	return GetNextMultiple(now, interval)
}

// GetCommitTime is the Schedule of commits without a store. Those of the next round usually take them along earlier.
func (w *writeRounds) GetCommitTime(now time.Time) time.Time {
	return w.GetCertifiedCommitTime(w.GetStoreTime(now))
}

// GetCertifiedCommitTime is the Schedule of commits with receipts, unless the last put of their round arrives earlier.
func (w *writeRounds) GetCertifiedCommitTime(now time.Time) time.Time {
	if now.IsZero() || w.GetWriteInterval() == 0 {
		return time.Time{}
	}
	return now.Add(MaxCommitDelay)
}

func (w *writeRounds) finishWindow(elapsed time.Duration, isPaced bool, now time.Time) {
	writeCount, lateCount := float64(w.writeCount.Swap(0)), float64(w.lateWriteCount.Swap(0))
	rate, scarcity := writeCount/elapsed.Seconds(), int(w.scarcity.Load())
	w.lateFraction += (lateCount/max(writeCount, lateCount, 1) - w.lateFraction) / lateWindowCount
	// A trial must start from a window whose writes did not wait.
	isPermitted := !isPaced && (w.writeTrial.isPaced || w.GetWriteInterval() == 0)
	hasOwnRounds := w.writeTrial.update(rate, trialLimits{minRoundRate, minRetainedWriteFraction}, isPermitted, now)
	scarcity = min(max(scarcity, int(rate/scarceWriteRate)), len(writeIntervals)-1)
	if w.lateFraction > maxLateFraction {
		scarcity = min(scarcity, len(writeIntervals)-2)
	}
	if isPaced || hasOwnRounds {
		w.interval.Store(int64(writeIntervals[scarcity]))
	} else {
		w.interval.Store(0)
	}
}
