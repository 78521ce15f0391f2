package eventloop

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A job delays the others, and a backlog delays the next poll, for at most twice watchdogInterval.
	watchdogInterval = 50 * time.Millisecond
	// Stopping the timer after each turn costs two system calls per turn. After a turnCountPeriod with
	// minFrequentTurnCount turns, it stays set and is postponed once per period.
	turnCountPeriod      = watchdogInterval / 2
	minFrequentTurnCount = 16
)

// watchdog bounds the effect of jobs that block or run for long. Its timer is set whenever a runner has jobs, and
// is stopped or postponed when none has, so that a short job causes no expiry. The loop's mutex guards it.
//
// A stopped Go timer would still wake a thread, so the timer is a timerfd. Its reader blocks in the kernel, because
// the runtime's poller may have no thread while a job spins.
type watchdog struct {
	timer         int
	reader        sync.WaitGroup
	isOpen, isSet bool     // a stepped loop has no timer
	chunks        []*chunk // one for each runner that has jobs
	// hasPolled is cleared by each check.
	hasPolled, isPollOverdue bool

	periodStartedAt  Instant
	turnCount        int // since periodStartedAt
	hasFrequentTurns bool
}

// open calls check after each expiry of the timer, until it returns false.
func (w *watchdog) open(check func() bool) (err error) {
	w.timer, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err != nil {
		return fmt.Errorf("create the timerfd of the event loop's watchdog: %w", err)
	}
	w.isOpen = true
	w.reader.Go(func() {
		for w.waitForExpiry(); check(); {
			w.waitForExpiry()
		}
	})
	return nil
}

func (w *watchdog) waitForExpiry() {
	var expiryCount [8]byte
	for {
		_, err := unix.Read(w.timer, expiryCount[:])
		if err == nil {
			return
		} else if !errors.Is(err, unix.EINTR) {
			panic(fmt.Errorf("read timerfd %d: %w", w.timer, err))
		}
	}
}

// closeWatchdog follows the end of all runners, which could stop the timer. Only its first call has an effect.
func (l *Loop) closeWatchdog() {
	w := &l.watchdog
	l.mutex.Lock()
	wasOpen := w.isOpen
	w.isOpen = false
	l.mutex.Unlock()
	if wasOpen {
		setTimerDescriptor(w.timer, time.Nanosecond)
		w.reader.Wait()
		_ = unix.Close(w.timer)
	}
}

func (w *watchdog) setTimer() {
	if !w.isSet && w.isOpen {
		w.isSet = true
		setTimerDescriptor(w.timer, watchdogInterval)
	}
}

func (w *watchdog) addChunk(taken *chunk) {
	w.chunks = append(w.chunks, taken)
	w.setTimer()
}

func (w *watchdog) removeChunk(taken *chunk) {
	w.chunks = slices.DeleteFunc(w.chunks, func(other *chunk) bool { return other == taken })
}

// recordTurnEnd keeps the timer from expiring while no runner has jobs.
func (w *watchdog) recordTurnEnd(now Instant) {
	if !w.isSet || len(w.chunks) > 0 {
		return
	}
	w.turnCount++
	isNewPeriod := time.Duration(now-w.periodStartedAt) >= turnCountPeriod
	if isNewPeriod {
		w.hasFrequentTurns, w.turnCount, w.periodStartedAt = w.turnCount >= minFrequentTurnCount, 0, now
	}
	if !w.hasFrequentTurns {
		w.isSet = false
		setTimerDescriptor(w.timer, 0)
	} else if isNewPeriod {
		setTimerDescriptor(w.timer, watchdogInterval)
	}
}

// checkRunners replaces the runners that still have the chunk of the previous check.
func (l *Loop) checkRunners() (isOpen bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	w := &l.watchdog
	if w.isSet = false; l.isClosed || len(w.chunks) == 0 {
		return !l.isClosed
	}
	for _, taken := range slices.Clone(w.chunks) {
		if taken.isChecked {
			l.replaceRunner(taken)
		}
		taken.isChecked = true
	}
	w.isPollOverdue, w.hasPolled = !w.hasPolled && !l.isPolling.Load(), false
	if w.isPollOverdue {
		l.isBacklogged.Store(true)
	}
	w.setTimer()
	return true
}

// IsBacklogged reports whether the loop has had jobs without a break for at least watchdogInterval.
func (l *Loop) IsBacklogged() bool { return l.isBacklogged.Load() }

// replaceRunner passes the jobs that a stalled runner has not started to a new one. The stalled one ends after its job.
func (l *Loop) replaceRunner(stalled *chunk) {
	startedCount := min(int(stalled.startedCount.Swap(chunkLength)), stalled.count)
	remaining := stalled.jobs[startedCount:stalled.count]
	if stalled.isFlush {
		l.runningFlushCount -= stalled.count
		l.flushes = slices.Insert(l.flushes, 0, remaining...)
	} else {
		l.runningJobCount -= stalled.count
		l.jobsBeforeFlush -= startedCount
		l.jobs = slices.Insert(l.jobs, l.nextJob, remaining...)
	}
	stalled.isReplaced = true
	l.watchdog.removeChunk(stalled)
	l.runnerCount--
	l.startRunner()
}
