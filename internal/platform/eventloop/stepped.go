package eventloop

import "time"

// NewStepped returns a loop for a simulation. It has no sockets and starts no goroutine: jobs, and detached tasks
// too, run only in Step, in a deterministic order.
func NewStepped() *Loop { return &Loop{isStepped: true} }

// Step runs the due timers and all jobs of a stepped loop. It returns the time of the next timer, or zero.
func (l *Loop) Step() (nextTime time.Time) {
	now := time.Now()
	l.advanceTick(now)
	l.mutex.Lock()
	l.queueDueTimers(now)
	l.mutex.Unlock()
	for hasJobs := true; hasJobs; hasJobs = l.deferred.countJobs() > 0 {
		l.finishPolling()
		l.runJobs(new(chunk))
	}
	return l.timers.getNextTime(time.Time{})
}
