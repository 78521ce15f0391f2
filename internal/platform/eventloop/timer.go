package eventloop

import (
	"container/heap"
	"time"
)

// Timer posts a job at a time. Unlike with a runtime timer, a job that sets it wakes no thread.
type Timer struct {
	loop    *Loop
	job     func()
	isFlush bool

	dueAt    time.Time
	position int // its index in the heap plus 1, or 0 if it is not set
}

// NewTimer returns a timer that is not set.
func (l *Loop) NewTimer(job func()) *Timer { return &Timer{loop: l, job: job} }

// Set replaces the time at which the job is posted.
func (t *Timer) Set(dueAt time.Time) {
	t.loop.mutex.Lock()
	defer t.loop.mutex.Unlock()
	t.setLocked(dueAt)
}

func (t *Timer) setLocked(dueAt time.Time) {
	l := t.loop
	if t.dueAt = dueAt; t.position == 0 {
		heap.Push(&l.timers, t)
	} else {
		heap.Fix(&l.timers, t.position-1)
	}
	if dueAt.Before(l.blockedUntil) {
		l.interruptPoll()
	}
}

// Stop cancels the timer, unless its job has been posted.
func (t *Timer) Stop() {
	t.loop.mutex.Lock()
	defer t.loop.mutex.Unlock()
	if t.position != 0 {
		heap.Remove(&t.loop.timers, t.position-1)
	}
}

func (t *Timer) isUnset() bool {
	t.loop.mutex.Lock()
	defer t.loop.mutex.Unlock()
	return t.position == 0
}

func (l *Loop) queueDueTimers(now time.Time) {
	for len(l.timers) > 0 && !l.timers[0].dueAt.After(now) {
		if timer := heap.Pop(&l.timers).(*Timer); timer.isFlush {
			l.queueFlush(timer.job)
		} else {
			l.jobs = append(l.jobs, job{run: timer.job})
		}
	}
}

type timerHeap []*Timer

func (h timerHeap) getNextTime(fallback time.Time) time.Time {
	if len(h) == 0 {
		return fallback
	}
	return h[0].dueAt
}

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].dueAt.Before(h[j].dueAt) }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].position, h[j].position = i+1, j+1
}

func (h *timerHeap) Push(timer any) {
	*h = append(*h, timer.(*Timer))
	timer.(*Timer).position = len(*h)
}

func (h *timerHeap) Pop() any {
	lastIndex := len(*h) - 1
	timer := (*h)[lastIndex]
	(*h)[lastIndex], *h, timer.position = nil, (*h)[:lastIndex], 0
	return timer
}
