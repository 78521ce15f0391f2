// Package eventloop runs many short jobs on few threads.
//
// The Go scheduler wakes a thread for almost every goroutine that becomes runnable, which costs more than a small
// request. A Loop queues jobs instead, and adds a thread only for a backlog. Under load it polls its sockets on a
// tick, so that an arriving packet wakes nobody. See journal/event-loop.md.
package eventloop

import (
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	// A runner takes this many jobs at a time.
	chunkLength = 16
	// Another runner starts if each would otherwise have more than this much work ahead.
	maxRunnerBacklog = 250 * time.Microsecond
	// Sharing memory with another runner costs a job about 2 µs, so short jobs get one only for a longer backlog.
	// See journal/suspended-gets.md.
	maxShortJobTime    = 6 * time.Microsecond
	maxShortJobBacklog = time.Millisecond
)

// Loop runs jobs, which must not block and should end within about 100 µs. Jobs may run concurrently.
// Any goroutine may call the methods.
type Loop struct {
	// Pacing decides when the loop ticks and its batchers wait. Its requests are counted by the loop's owner.
	Pacing pace.Controller

	poller         poller
	maxRunnerCount int
	isStepped      bool
	idleTasks      taskPool
	stopped        chan struct{}

	mutex       sync.Mutex
	jobs        []job
	nextJob     int
	flushes     []job // run once jobs is empty
	timers      timerHeap
	runnerCount int
	meanJobTime time.Duration
	tickAt      time.Time // the latest poll, rounded down to a tick
	// blockedUntil is the timeout of the poll in progress, or zero unless that needs an interruption to end.
	blockedUntil time.Time
	isClosed     bool
}

// job has one of its fields.
type job struct {
	run       func()
	runAsTask func(*Task)
}

// New starts a loop.
func New() (*Loop, error) {
	l := &Loop{maxRunnerCount: runtime.GOMAXPROCS(0), stopped: make(chan struct{})}
	if err := l.poller.open(); err != nil {
		return nil, err
	}
	go l.pollContinually()
	return l, nil
}

// Close stops the loop. Queued jobs and parked tasks are abandoned. A job must not call it.
func (l *Loop) Close() {
	l.mutex.Lock()
	l.isClosed = true
	l.interruptPoll()
	l.mutex.Unlock()
	<-l.stopped
	l.idleTasks.close()
}

// Post queues a job.
func (l *Loop) Post(run func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.jobs = append(l.jobs, job{run: run})
	l.requireRunner()
}

// Go starts each function as a task.
func (l *Loop) Go(functions ...func(*Task)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, function := range functions {
		l.jobs = append(l.jobs, job{runAsTask: function})
	}
	l.requireRunner()
}

// PostFlush queues a job that sends what others have collected, and so runs after them.
func (l *Loop) PostFlush(flush func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.flushes = append(l.flushes, job{run: flush})
	l.requireRunner()
}

// RunFlush is PostFlush while jobs are running. Otherwise the caller runs flush, which saves a wakeup.
func (l *Loop) RunFlush(flush func()) {
	l.mutex.Lock()
	hasRunner := l.runnerCount > 0
	if hasRunner {
		l.flushes = append(l.flushes, job{run: flush})
	}
	l.mutex.Unlock()
	if !hasRunner {
		flush()
	}
}

func (l *Loop) requireRunner() {
	if l.runnerCount == 0 {
		l.interruptPoll()
	}
}

func (l *Loop) interruptPoll() {
	if !l.blockedUntil.IsZero() {
		l.blockedUntil = time.Time{}
		l.poller.interrupt()
	}
}

// pollContinually waits in the runtime's poller: for the tick while the loop is paced, otherwise for any event.
// A thread that blocked in a system call of its own would keep the runtime's monitor thread polling.
func (l *Loop) pollContinually() {
	defer close(l.stopped)
	defer l.poller.close()
	for isClosed := false; !isClosed; {
		isPaced, descriptor := l.Pacing.IsPaced(), l.poller.epoll
		if isPaced {
			descriptor = l.poller.timer
		}
		runTurns := func(uintptr) (isDone bool) {
			for mustWait := false; !mustWait && !isClosed; {
				l.startRunner()
				l.poller.poll()
				l.runJobs()
				if l.Pacing.Update(time.Now()) != isPaced {
					return true
				}
				mustWait, isClosed = l.prepareWait(isPaced)
			}
			return isClosed
		}
		if repeatWhenReadable(descriptor, runTurns) != nil && !runTurns(0) {
			time.Sleep(pace.Tick) // The process has no free descriptor.
		}
	}
}

// repeatWhenReadable calls attempt at once, and after each event of descriptor, until it reports true.
func repeatWhenReadable(descriptor int, attempt func(uintptr) bool) error {
	duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	file := os.NewFile(uintptr(duplicate), "event loop")
	defer file.Close()
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Read(attempt)
}

// prepareWait sets the poller's timer, unless the next turn is due.
func (l *Loop) prepareWait(isPaced bool) (mustWait, isClosed bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now, dueAt := time.Now(), l.tickAt.Add(pace.Tick)
	if !isPaced {
		dueAt = l.timers.getNextTime(now.Add(time.Hour))
	}
	if l.isClosed || !dueAt.After(now) || !isPaced && len(l.jobs)+len(l.flushes) > 0 {
		return false, l.isClosed
	}
	if !isPaced {
		l.blockedUntil = dueAt
	}
	// Most timers are stopped, so an earlier expiry is kept: it costs one empty turn.
	if setAt := l.poller.timerDueAt; dueAt.Before(setAt) || !setAt.After(now) {
		l.poller.setTimer(dueAt)
	}
	return true, false
}

// startRunner precedes a poll.
func (l *Loop) startRunner() {
	now := time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.blockedUntil, l.tickAt = time.Time{}, pace.RoundDown(now, pace.Tick)
	l.runnerCount++
	l.queueDueTimers(now)
}

// runJobs ends a runner once nothing is queued.
func (l *Loop) runJobs() {
	var chunk [chunkLength]job
	var spare *Task // Tasks that end without waiting share it, so that its stack stays in the CPU's cache.
	count, startedAt := 0, time.Now()
	for {
		elapsed := time.Since(startedAt)
		startedAt = startedAt.Add(elapsed)
		if count = l.takeJobs(chunk[:], count, elapsed); count == 0 {
			break
		}
		for _, next := range chunk[:count] {
			if next.run != nil {
				next.run()
			} else {
				spare = l.startTask(spare, next.runAsTask)
			}
		}
	}
	if spare != nil {
		l.idleTasks.add(spare)
	}
}

// takeJobs fills chunk, after the runner has taken elapsed for finishedCount jobs.
func (l *Loop) takeJobs(chunk []job, finishedCount int, elapsed time.Duration) (count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// A runner that was descheduled must not make all jobs look long.
	l.meanJobTime += (min(elapsed, 2*maxRunnerBacklog) - time.Duration(finishedCount)*l.meanJobTime) / (32 * chunkLength)
	if len(l.jobs) == 0 {
		count = copy(chunk, l.flushes)
		if l.flushes = slices.Delete(l.flushes, 0, count); count == 0 {
			l.runnerCount--
		}
		return count
	}
	count = copy(chunk, l.jobs[l.nextJob:])
	if l.nextJob += count; 2*l.nextJob >= len(l.jobs) {
		l.jobs, l.nextJob = slices.Delete(l.jobs, 0, l.nextJob), 0
	}
	backlog := time.Duration(len(l.jobs)-l.nextJob) * l.meanJobTime
	maxBacklog := maxRunnerBacklog
	if l.meanJobTime <= maxShortJobTime {
		maxBacklog = maxShortJobBacklog
	}
	if l.runnerCount < l.maxRunnerCount && backlog > time.Duration(l.runnerCount)*maxBacklog {
		l.runnerCount++
		go l.runJobs()
	}
	return count
}
