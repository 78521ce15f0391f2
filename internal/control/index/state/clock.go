package state

import (
	"math"

	"github.com/corvane/certkv/internal/control/index/store"
)

// See journal/clock-steps.md.
const (
	// MaxClockSkewMs is the uncertainty of the time that expiry tolerates.
	MaxClockSkewMs = 1000
	// For a new leader, a step of the median clock against elapsed time counts at once up to MaxImmediateStepMs,
	// and MaxFailoverStepMs forward, because elapsed time stood still without a leader.
	MaxImmediateStepMs = 5000
	MaxFailoverStepMs  = 60_000
	// UnboundedTimeMs, or more, is the latest time while a leader cannot know how long its group had none.
	UnboundedTimeMs = math.MaxInt64 / 2
)

// ClockReading is a leader's knowledge of the time: the true time is between NowMs and LatestMs. They differ while
// a step is pending, or while half of the sampled clocks contradict the other half.
type ClockReading struct {
	NowMs, LatestMs int64
	ElapsedMs       int64
}

// IsUndecided reports whether a head can be reported neither as live nor as expired. Its elapsed expiry takes effect
// only through a sweep, because elapsed time does not carry over exactly to the target of a range move.
func (c ClockReading) IsUndecided(head store.Expiry) bool {
	return c.isUndecidedBeyond(head, c.getToleranceMs())
}

func (c ClockReading) isUndecidedBeyond(head store.Expiry, toleranceMs int64) bool {
	return !store.IsExpired(head.ExpiresAtMs, c.NowMs) && (store.IsExpired(head.ExpiresAtMs, c.LatestMs-toleranceMs) ||
		store.IsExpired(head.ElapsedExpiryMs, c.ElapsedMs-toleranceMs))
}

// IsDisputed reports that the two times differ by more than skew explains.
func (c ClockReading) IsDisputed() bool { return c.LatestMs-c.NowMs > MaxClockSkewMs }

// getToleranceMs is 0 in a dispute, because after downtime LatestMs is the true time.
func (c ClockReading) getToleranceMs() int64 {
	if c.IsDisputed() {
		return 0
	}
	return MaxClockSkewMs
}
