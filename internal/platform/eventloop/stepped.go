package eventloop

import "time"

// NewStepped returns a loop for a simulation. It has no sockets and starts no goroutine: jobs, and detached tasks
// too, run only in Step, in a deterministic order.
func NewStepped() *Loop {
	l := &Loop{isStepped: true, stopped: make(chan struct{})}
	close(l.stopped)
	return l
}

// Step runs the due timers and all jobs of a stepped loop. It returns the time of the next timer, or zero.
func (l *Loop) Step() (nextTime time.Time) {
	l.startRunner()
	l.runJobs()
	return l.timers.getNextTime(time.Time{})
}
