package streamserver

import "time"

const (
	limitInterval = 100 * time.Millisecond
	// targetBacklogTime keeps the gateway supplied between two writes of the client.
	targetBacklogTime = 50 * time.Millisecond
	// The limit starts after overloadIntervalCount intervals with a backlog that does not shrink, which a stall does
	// not cause. It ends after calmIntervalCount intervals without any.
	overloadIntervalCount, calmIntervalCount = 3, 5
	// A limit that is too low also leaves no backlog. So for resumeTime after its end, one overloaded interval restores it.
	resumeTime = time.Second
	// A backlog counts only if this fraction of the successes has had one. The limit applies to all index groups, and
	// to reads and writes, so it must not follow one that is slow.
	minDelayedFraction = 0.75
	minLimit           = 16
)

// limiter finds the number of open requests that leaves the gateway a short backlog. It performs no I/O.
type limiter struct {
	limit int // 0 while there is none

	// These describe the current interval.
	startedAt                                time.Time
	arrivalCount, successCount, delayedCount int
	backlogSum                               time.Duration

	limitedAt                  time.Time // the end of the last interval with a limit
	previousOpenCount          int
	overloadedCount, calmCount int // of consecutive intervals
}

// recordSuccess takes how long a like request would wait for its lane, and whether it would wait for a transfer turn.
func (l *limiter) recordSuccess(backlogTime time.Duration, needsTurn bool) {
	if l.successCount++; backlogTime > 0 || needsTurn {
		l.delayedCount, l.backlogSum = l.delayedCount+1, l.backlogSum+backlogTime
	}
}

// updateLimit reports whether the client has to be told the limit. It counts the waiters for transfer turns, because
// the waits of finished requests show a growing queue seconds later.
func (l *limiter) updateLimit(now time.Time, openCount, turnWaiterCount int) (isDue bool) {
	elapsed := now.Sub(l.startedAt)
	if elapsed < limitInterval {
		return false
	}
	var backlogTime time.Duration
	if l.delayedCount > 0 && float64(l.delayedCount) >= minDelayedFraction*float64(l.successCount) {
		backlogTime = (l.backlogSum + elapsed*time.Duration(turnWaiterCount)) / time.Duration(l.delayedCount)
	}
	// By Little's law, this many more open requests would bring the backlog to its target.
	missingCount := int(float64(l.successCount) * float64(targetBacklogTime-backlogTime) / float64(elapsed))
	if l.successCount > 0 { // Large values end in bursts.
		l.overloadedCount = countConsecutive(l.overloadedCount, missingCount < 0 && openCount >= l.previousOpenCount*19/20)
	}
	l.calmCount = countConsecutive(l.calmCount, backlogTime == 0)
	switch isDraining := l.arrivalCount < l.successCount/2; {
	case l.calmCount >= calmIntervalCount:
		l.limit = 0
	case l.limit == 0 && (l.overloadedCount >= overloadIntervalCount || l.overloadedCount > 0 && now.Sub(l.limitedAt) < resumeTime):
		l.limit = max(openCount+missingCount, minLimit)
	case l.limit > 0 && (missingCount > 0 || !isDraining):
		l.limit = max(min(l.limit, openCount+max(missingCount, 0))+missingCount/2, l.limit/2, minLimit)
	}
	if l.limit > 0 {
		l.limitedAt = now
	}
	l.startedAt, l.previousOpenCount = now, openCount
	l.arrivalCount, l.successCount, l.delayedCount, l.backlogSum = 0, 0, 0, 0
	return l.limit > 0
}

func countConsecutive(count int, isMet bool) int {
	if isMet {
		return count + 1
	}
	return 0
}
