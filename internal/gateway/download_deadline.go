package gateway

import "time"

const (
	// Every wait for a piece ends at its deadline, so a larger delay shows that this process was paused.
	minPauseDelay    = 100 * time.Millisecond
	maxPauseRenewals = 8
)

// deadlineRenewals counts how often the deadline of one piece of a download was renewed.
type deadlineRenewals struct{ pauseCount, otherCount int }

// tryRenew reports whether a deadline that has remainingTime left after a failed fetch is renewed. One renewal needs no
// evidence of a pause, because a pause may end shortly before the deadline.
func (r *deadlineRenewals) tryRenew(remainingTime time.Duration) bool {
	switch {
	case remainingTime < -minPauseDelay && r.pauseCount < maxPauseRenewals:
		r.pauseCount++
	case remainingTime <= maxRetryDelay && r.otherCount == 0:
		r.otherCount++
	default:
		return false
	}
	return true
}
