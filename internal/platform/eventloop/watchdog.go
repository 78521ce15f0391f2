package eventloop

import (
	"slices"
	"time"
)

// A job delays the others, and a backlog delays the next poll, for at most twice watchdogInterval.
const watchdogInterval = 50 * time.Millisecond

// watchdog bounds the effect of jobs that block or run for long. Its timer is set only after a poll has found jobs,
// so it does not wake an idle process. The loop's mutex guards it.
type watchdog struct {
	timer  *time.Timer // nil for a stepped loop
	isSet  bool
	chunks []*chunk // one for each runner that has jobs
	// hasPolled is cleared by each check.
	hasPolled, isPollOverdue bool
}

func (w *watchdog) setTimer() {
	if !w.isSet && w.timer != nil {
		w.isSet = true
		w.timer.Reset(watchdogInterval)
	}
}

func (w *watchdog) addChunk(taken *chunk) {
	w.chunks = append(w.chunks, taken)
	w.setTimer()
}

func (w *watchdog) removeChunk(taken *chunk) {
	w.chunks = slices.DeleteFunc(w.chunks, func(other *chunk) bool { return other == taken })
}

// checkRunners replaces the runners that still have the chunk of the previous check.
func (l *Loop) checkRunners() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	w := &l.watchdog
	if w.isSet = false; l.isClosed || len(w.chunks) == 0 {
		return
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
