package readpath

import (
	"time"

	"github.com/corvane/certkv/internal/gateway/inflight"
)

const (
	// Every wait for a piece ends at its deadline, so a larger delay shows that this process was paused.
	minPauseDelay      = 100 * time.Millisecond
	maxPauseExtensions = 8
)

// deadlineExtensions counts how often the deadline of one piece of a download was extended.
type deadlineExtensions struct{ pauseCount, otherCount int }

// tryExtend reports whether a deadline that has remainingTime left after a failed fetch is extended. One extension needs no
// evidence of a pause, because a pause may end shortly before the deadline.
func (e *deadlineExtensions) tryExtend(remainingTime time.Duration) bool {
	switch {
	case remainingTime < -minPauseDelay && e.pauseCount < maxPauseExtensions:
		e.pauseCount++
	case remainingTime <= inflight.MaxRetryDelay && e.otherCount == 0:
		e.otherCount++
	default:
		return false
	}
	return true
}
