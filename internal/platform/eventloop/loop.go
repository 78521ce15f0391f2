// Package eventloop runs many short jobs on few threads.
//
// The Go scheduler wakes a thread for almost every goroutine that becomes runnable, which costs more than a small
// request. A Loop queues jobs instead, and adds a thread only for a backlog. Under load it polls its clients on a
// tick, so that an arriving request wakes nobody.
package eventloop

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	// A runner takes this many jobs at a time.
	chunkLength = 16
	// Another runner starts if each would otherwise have more than this much work ahead. Waking one costs about
	// 100 µs, and sharing memory with it about 2 µs per job.
	maxRunnerBacklog = time.Millisecond
	// maxChunkTime bounds the weight of one chunk in the mean time of a job.
	maxChunkTime = 500 * time.Microsecond
)

// Loop runs jobs, which must not block and should end within about 100 µs. Jobs may run concurrently.
// A watchdog replaces the runner of a job that takes far longer. Any goroutine may call the methods.
type Loop struct {
	// Pacing decides when the loop ticks and its batchers wait. Its requests are counted by the loop's owner.
	Pacing pace.Controller

	poller         poller
	maxRunnerCount int
	isStepped      bool
	idleTasks      taskPool
	runners        sync.WaitGroup
	isPolling      atomic.Bool
	isBacklogged   atomic.Bool

	mutex    sync.Mutex
	jobs     []job
	nextJob  int
	deferred deferredQueue
	flushes  []job
	// flushes are due once jobsBeforeFlush more jobs have finished.
	jobsBeforeFlush                    int
	runningJobCount, runningFlushCount int
	timers                             timerHeap
	runnerCount                        int
	meanJobTime                        time.Duration
	tickAt                             time.Time // the latest poll, rounded down to a tick
	// blockedUntil is the timeout of the poll in progress, or zero unless that needs an interruption to end.
	blockedUntil time.Time
	isClosed     bool
	watchdog     watchdog
}

// Work is the function of a task. An object that implements it can be queued without a closure, which would be
// another cache miss.
type Work interface{ RunTask(*Task) }

// WorkFunc adapts a function to Work.
type WorkFunc func(*Task)

// RunTask implements Work.
func (f WorkFunc) RunTask(task *Task) { f(task) }

// job has one of its fields.
type job struct {
	run  func()
	work Work
}

// chunk is what a runner has taken from the loop's jobs, or from its flushes.
type chunk struct {
	jobs    [chunkLength]job
	count   int
	isFlush bool
	// hasTakenDeferred lasts until the end of the runner's turn.
	hasTakenDeferred bool
	// startedCount is how the runner and the watchdog take jobs.
	startedCount          atomic.Int32
	isChecked, isReplaced bool // by the watchdog
}

// takeJob returns nil after the last job. With isWorkRequired, it also does so at a job that needs no task.
func (c *chunk) takeJob(isWorkRequired bool) *job {
	index := c.startedCount.Load()
	if int(index) >= c.count || isWorkRequired && c.jobs[index].work == nil || !c.startedCount.CompareAndSwap(index, index+1) {
		return nil
	}
	return &c.jobs[index]
}

// New starts a loop.
func New() (*Loop, error) {
	l := &Loop{maxRunnerCount: runtime.GOMAXPROCS(0)}
	if err := l.poller.open(); err != nil {
		return nil, err
	}
	if err := l.watchdog.open(l.checkRunners); err != nil {
		l.poller.close()
		return nil, err
	}
	l.startRunner()
	return l, nil
}

// Close stops the loop. Queued jobs and parked tasks are abandoned. A job must not call it.
func (l *Loop) Close() {
	l.mutex.Lock()
	l.isClosed = true
	l.interruptPoll()
	l.mutex.Unlock()
	if l.runners.Wait(); !l.isStepped {
		l.poller.close()
		l.closeWatchdog()
	}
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
		l.jobs = append(l.jobs, job{work: WorkFunc(function)})
	}
	l.requireRunner()
}

// Start is Go for Work.
func (l *Loop) Start(works ...Work) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, work := range works {
		l.jobs = append(l.jobs, job{work: work})
	}
	l.requireRunner()
}

// PostFlush queues a job that sends what others have collected, and so runs after them.
func (l *Loop) PostFlush(flush func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queueFlush(flush)
	l.requireRunner()
}

// RunFlush is PostFlush while jobs are running. Otherwise the caller runs flush, which saves a wakeup.
func (l *Loop) RunFlush(flush func()) {
	l.mutex.Lock()
	hasRunner := l.runnerCount > 0
	if hasRunner {
		l.queueFlush(flush)
	}
	l.mutex.Unlock()
	if !hasRunner {
		flush()
	}
}

// queueFlush makes flush wait for as many jobs as are unfinished now. Later jobs do not delay it, and they count
// in place of those of a stalled runner. A flush that follows from another one does not wait again.
func (l *Loop) queueFlush(flush func()) {
	if len(l.flushes)+l.runningFlushCount == 0 {
		l.jobsBeforeFlush = l.runningJobCount + len(l.jobs) - l.nextJob
	}
	l.flushes = append(l.flushes, job{run: flush})
}

func (l *Loop) isFlushDue() bool { return len(l.flushes) > 0 && l.jobsBeforeFlush <= 0 }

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

func (l *Loop) startRunner() {
	l.runnerCount++
	l.runners.Go(l.runTurns)
}

// runTurns is a runner. The first one to find the queue empty polls, and the others end. So a runner that is
// descheduled, or waits for a page, delays only the jobs that it has taken.
func (l *Loop) runTurns() {
	pollForJobs, taken := l.pollForJobs, new(chunk)
	for l.runJobs(taken); !taken.isReplaced && l.isPolling.CompareAndSwap(false, true); l.runJobs(taken) {
		l.waitForJobs(pollForJobs)
		l.finishPolling()
	}
}

// waitForJobs calls pollForJobs until that reports true. A paced loop has its next tick within milliseconds.
func (l *Loop) waitForJobs(pollForJobs func(uintptr) bool) {
	for l.Pacing.IsPaced() {
		if pollForJobs(0) {
			return
		} else if !l.poller.waiter.waitDirectly(l.maxRunnerCount) {
			break
		}
	}
	l.poller.waiter.waitInScheduler(pollForJobs)
}

// finishPolling makes the caller a runner again. No runner of a closed loop polls after it.
func (l *Loop) finishPolling() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.runnerCount++
	l.watchdog.hasPolled, l.watchdog.isPollOverdue = true, false
	l.isPolling.Store(l.isClosed)
}

// pollForJobs reports true if a job can run or the loop is closed. Otherwise it has set the poller's timer.
func (l *Loop) pollForJobs(uintptr) (isDone bool) {
	now := time.Now()
	l.poller.setNested(!l.Pacing.Update(now))
	isTick := l.advanceTick(now)
	l.poller.poll(isTick || l.poller.isNested)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queueOverdueJobs(now)
	if l.queueDueTimers(now); l.isClosed || len(l.jobs)+l.deferred.countJobs() > 0 || l.isFlushDue() {
		return true
	}
	l.blockedUntil = l.timers.getNextTime(now.Add(time.Hour))
	if nextTickAt := l.tickAt.Add(l.Pacing.GetPollInterval()); !l.poller.isNested && nextTickAt.Before(l.blockedUntil) {
		l.blockedUntil = nextTickAt
	}
	// Most timers are stopped, so an earlier expiry is kept: it costs one empty turn.
	if setAt := l.poller.timerDueAt; l.blockedUntil.Before(setAt) || !setAt.After(time.Now()) {
		l.poller.setTimer(l.blockedUntil)
	}
	return false
}

// advanceTick precedes a poll, and reports whether that is the first one of its poll interval.
func (l *Loop) advanceTick(now time.Time) (isTick bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.blockedUntil = time.Time{}
	interval := l.Pacing.GetPollInterval()
	if isTick = now.Sub(l.tickAt) >= interval; isTick {
		l.tickAt = pace.RoundDown(now, interval)
	}
	return isTick
}

// runJobs returns once nothing is left for this runner.
func (l *Loop) runJobs(taken *chunk) {
	var spare *Task // Tasks that end without waiting share it, so that its stack stays in the CPU's cache.
	for startedAt := time.Now(); ; {
		elapsed := time.Since(startedAt)
		startedAt = startedAt.Add(elapsed)
		if l.replaceChunk(taken, elapsed); taken.count == 0 {
			break
		}
		for next := taken.takeJob(false); next != nil; next = taken.takeJob(false) {
			if next.run != nil {
				next.run()
			} else {
				spare = l.startTask(spare, next.work, taken)
			}
		}
	}
	if spare != nil {
		l.idleTasks.add(spare)
	}
}

// replaceChunk takes the next jobs, after the runner has spent elapsed on those of taken. Without any, it ends the runner.
func (l *Loop) replaceChunk(taken *chunk, elapsed time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if taken.isReplaced {
		taken.count = 0
		return
	} else if taken.count == 0 {
		l.watchdog.addChunk(taken)
	}
	taken.startedCount.Store(0)
	taken.isChecked = false
	// A runner that was descheduled must not make all jobs look long.
	l.meanJobTime += (min(elapsed, maxChunkTime) - time.Duration(taken.count)*l.meanJobTime) / (32 * chunkLength)
	if taken.isFlush {
		l.runningFlushCount -= taken.count
	} else {
		l.runningJobCount -= taken.count
		l.jobsBeforeFlush -= taken.count
	}
	if taken.isFlush = l.isFlushDue(); taken.isFlush {
		taken.count = copy(taken.jobs[:], l.flushes)
		l.flushes = slices.Delete(l.flushes, 0, taken.count)
		l.runningFlushCount += taken.count
		return
	}
	if len(l.jobs) == 0 && (!taken.hasTakenDeferred || l.isPolling.Load()) {
		l.jobs = append(l.jobs, l.deferred.takeJobs(chunkLength)...)
		taken.hasTakenDeferred = true
	}
	if taken.count = copy(taken.jobs[:], l.jobs[l.nextJob:]); taken.count == 0 || l.watchdog.isPollOverdue {
		l.endRunner(taken)
		return
	}
	l.runningJobCount += taken.count
	if l.nextJob += taken.count; 2*l.nextJob >= len(l.jobs) {
		l.jobs, l.nextJob = slices.Delete(l.jobs, 0, l.nextJob), 0
	}
	backlog := time.Duration(len(l.jobs)-l.nextJob+l.deferred.countJobs()) * l.meanJobTime
	if l.runnerCount < l.maxRunnerCount && backlog > time.Duration(l.runnerCount)*maxRunnerBacklog {
		l.startRunner()
	}
}

// endRunner lets the runner poll. Only deferred jobs remain, unless that is overdue.
func (l *Loop) endRunner(taken *chunk) {
	if l.runnerCount--; taken.count+l.deferred.countJobs() > 0 {
		l.requireRunner()
	} else {
		l.isBacklogged.Store(false)
	}
	taken.count, taken.hasTakenDeferred, l.watchdog.isPollOverdue = 0, false, false
	l.watchdog.removeChunk(taken)
	l.watchdog.recordTurnEnd(GetInstant())
}
