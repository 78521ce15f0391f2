package clocks

import "math"

const (
	// MaxSkewMs is the uncertainty of the time that expiry tolerates.
	MaxSkewMs = 1000
	// MaxErrorMs is the error above which a clock is wrong. A sample may lag by half of it.
	MaxErrorMs = 2000
	// MaxImmediateStepMs is the step that a leader accepts at once while it is not synchronized.
	MaxImmediateStepMs = 5000
	// MaxFailoverStepMs replaces MaxImmediateStepMs for a step forward, which includes the outage.
	MaxFailoverStepMs = 60_000
	// UnboundedTimeMs is the latest time, or less than it, while a leader waits for a gateway's sample.
	UnboundedTimeMs = math.MaxInt64 / 2
	// Two correct monotonic clocks differ by at most 1 ms per driftPeriodMs.
	driftPeriodMs = 1000
	// A smaller difference between a node's own clocks is neither a step nor a suspension.
	minLocalStepMs = 500
)

// Expiry is the end of a head's life in group time and in elapsed time. 0 stands for never.
type Expiry struct {
	ExpiresAtMs, ElapsedExpiryMs int64
	// A TTL that starts at an uncertain time counts from the latest time, so ExpiresAtMs may be late. ElapsedExpiryMs
	// is exact while the group's OutageCount has this value. After that, the TTL may end from EarliestExpiryMs on.
	// Both fields are 0 for any other head.
	EarliestExpiryMs int64
	OutageCount      uint64
}

// IsExpired takes expiresAtMs 0 for never.
func IsExpired(expiresAtMs, timeMs int64) bool { return expiresAtMs != 0 && expiresAtMs <= timeMs }

// Reading is a leader's knowledge of the time: the true time is between NowMs and LatestMs.
type Reading struct {
	NowMs, LatestMs int64
	ElapsedMs       int64
	// OutageCount is that of wire.AcceptedClock.
	OutageCount uint64
}

// IsUncertain reports that the two times differ by more than skew explains.
func (r Reading) IsUncertain() bool { return r.LatestMs-r.NowMs > MaxSkewMs }

// GetToleranceMs returns how long after its expiry a head may still be live. It is 0 at an uncertain time, because
// after downtime LatestMs is the true time.
func (r Reading) GetToleranceMs() int64 {
	if r.IsUncertain() {
		return 0
	}
	return MaxSkewMs
}

// IsUndecided reports whether a head can be reported neither as live nor as expired. Its elapsed expiry takes effect
// only through a sweep, because elapsed time does not carry over exactly to the target of a range move.
func (r Reading) IsUndecided(head Expiry) bool { return r.IsUndecidedBeyond(head, r.GetToleranceMs()) }

// IsUndecidedBeyond is IsUndecided with a fixed tolerance.
func (r Reading) IsUndecidedBeyond(head Expiry, toleranceMs int64) bool {
	latestMs := r.LatestMs - toleranceMs
	return !IsExpired(head.ExpiresAtMs, r.NowMs) && (IsExpired(head.ExpiresAtMs, latestMs) ||
		IsExpired(head.ElapsedExpiryMs, r.ElapsedMs-toleranceMs) ||
		IsExpired(head.EarliestExpiryMs, max(latestMs, r.NowMs-toleranceMs)) && head.OutageCount != r.OutageCount)
}

func abs(differenceMs int64) int64 { return max(differenceMs, -differenceMs) }

func isWithin(differenceMs, limitMs int64) bool { return abs(differenceMs) <= limitMs }
