package eventloop

import "time"

// maxDeferral bounds how long jobs that keep arriving delay the deferred ones.
const maxDeferral = 8 * time.Millisecond

// deferredQueue has the jobs of deferrable tasks. A runner takes one chunk of them when no other job is queued, and then
// polls. So hundreds of tasks that wake together delay a new request by one chunk. The loop's mutex guards it.
type deferredQueue struct {
	jobs    []job
	nextJob int
	since   time.Time // the tick at which it was last empty
}

func (q *deferredQueue) countJobs() int { return len(q.jobs) - q.nextJob }

func (q *deferredQueue) takeJobs(maxCount int) []job {
	taken := q.jobs[q.nextJob:min(q.nextJob+maxCount, len(q.jobs))]
	q.nextJob += len(taken)
	return taken
}

// MarkDeferrable lets other jobs overtake the task after each of its waits, until its function returns.
func (t *Task) MarkDeferrable() { t.isDeferrable = true }

// postDeferrable defers run only while the loop is paced. Otherwise batchers do not wait, and would send after each chunk.
func (l *Loop) postDeferrable(run func()) {
	if !l.Pacing.IsPaced() {
		l.Post(run)
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	q := &l.deferred
	if q.countJobs() == 0 {
		q.jobs, q.nextJob, q.since = q.jobs[:0], 0, l.tickAt
	}
	q.jobs = append(q.jobs, job{run: run})
	l.requireRunner()
}

func (l *Loop) queueOverdueJobs(now time.Time) {
	if q := &l.deferred; q.countJobs() > 0 && now.Sub(q.since) >= maxDeferral {
		l.jobs = append(l.jobs, q.takeJobs(q.countJobs())...)
	}
}
