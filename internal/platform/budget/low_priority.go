package budget

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// nicenessIncrement leaves a thread a tenth of a busy core. A lower priority spares requests no more, and a garbage
	// collection, which stops every thread, would wait longer for it. See journal/background-budget.md.
	nicenessIncrement = 10
	threadIdleTimeout = 10 * time.Second
)

// LowPriorityThreads runs jobs on threads that the kernel schedules after those that serve requests, also in other processes.
// Without a privilege, a thread cannot regain its priority, so each runs only these jobs and then ends.
type LowPriorityThreads struct{ jobs chan func() }

// NewLowPriorityThreads starts no thread before the first job.
func NewLowPriorityThreads() *LowPriorityThreads { return &LowPriorityThreads{jobs: make(chan func())} }

// RunJob returns once job has. Concurrent jobs do not wait for each other.
func (l *LowPriorityThreads) RunJob(job func()) {
	finished := make(chan struct{})
	runAndSignal := func() {
		job()
		close(finished)
	}
	select {
	case l.jobs <- runAndSignal:
	default:
		go l.serveJobs(runAndSignal)
	}
	<-finished
}

func (l *LowPriorityThreads) serveJobs(job func()) {
	runtime.LockOSThread() // It is never unlocked, so the thread ends with this goroutine.
	// After a failure, the thread keeps its priority, which costs only latency.
	_ = unix.Setpriority(unix.PRIO_PROCESS, 0, getNiceness()+nicenessIncrement)
	for {
		job()
		select {
		case job = <-l.jobs:
		case <-time.After(threadIdleTimeout):
			return
		}
	}
}

// getNiceness returns that of the calling thread.
func getNiceness() int {
	const offset = 20 // The system call returns no negative number.
	priority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0)
	return offset - priority
}
