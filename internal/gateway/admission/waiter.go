package admission

import (
	"container/list"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/platform/eventloop"
)

const (
	// expiryResolution is the interval in which waiters share a timer.
	expiryResolution = int64(time.Millisecond)
	// A tenant with more waiters in one lane floods it.
	minFloodCount = 1024
)

// Waiter is a request in the backlog. It needs neither a task nor a timer of its own: if a request that waits cost more
// than one that does not, a backlog would outlast its cause. The start queue's mutex guards the fields that change.
type Waiter struct {
	scheduler *Scheduler
	lane      *lane
	request   Request
	resume    eventloop.Work // nil if request.Task waits

	queue               *tenantQueue
	element             *list.Element // nil once it has left the backlog
	arrivedAt, queuedAt eventloop.Instant
	timeout             time.Duration // the caller's own, or 0
	expiry              *expiry
	expiryIndex         int
	hasHungUp           bool
	isGranted           bool
	hasEnded            atomic.Bool
}

// expiry has the waiters that expire at one time.
type expiry struct {
	dueAt       eventloop.Instant
	timer       *eventloop.Timer
	waiters     []*Waiter // nil for one that has left
	waiterCount int
}

// NewWaiter returns a waiter for a request that TryStart has refused.
func (s *Scheduler) NewWaiter(request Request, laneID LaneID) *Waiter {
	return &Waiter{scheduler: s, lane: s.starts.getLane(laneID), request: request}
}

// WaitToStart returns a slot in the tenant's turn, or refuses. A refused request has had no effect.
func (s *Scheduler) WaitToStart(request Request, laneID LaneID) (Slot, error) {
	w := s.NewWaiter(request, laneID)
	w.Enqueue(nil)
	request.Task.WaitUntil(time.Time{}, w.hasEnded.Load)
	return w.TakeSlot()
}

// Enqueue is WaitToStart without a waiting task. resume is started once, possibly before Enqueue returns, and calls TakeSlot.
// If the backlog is too long and the tenant has its share of it, the tenant's oldest waiter is refused.
func (w *Waiter) Enqueue(resume eventloop.Work) {
	q, l, now := &w.scheduler.starts, w.lane, eventloop.GetInstant()
	w.resume, w.arrivedAt, w.queuedAt = resume, now-int64(w.request.Age), now
	if w.request.Timeout > 0 {
		w.timeout = w.request.Timeout + w.request.Age
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	w.queue = l.getTenant(w.request.TenantID)
	shouldShed := w.scheduler.shouldShedTenant(l, w.queue, now)
	q.addWaiter(w)
	dueAt := eventloop.ConvertTime(w.request.getWaitDeadline(eventloop.ConvertInstant(now)))
	isLaneSlow := float64(l.waiterCount.Load()) > l.rate*defaultTimeout.Seconds()
	if w.request.IsCrowding && (isLaneSlow || w.queue.waiters.Len() > minFloodCount) {
		dueAt = min(dueAt, now+int64(minWait))
	}
	q.setExpiry(w, dueAt)
	if shouldShed {
		q.refuseWaiter(w.queue.waiters.Front().Value.(*Waiter))
	}
	w.checkInputLocked(now)
}

// TakeSlot returns the result of WaitToStart.
func (w *Waiter) TakeSlot() (Slot, error) {
	if !w.isGranted {
		return Slot{}, ErrNotStarted
	}
	slot := Slot{starts: &w.scheduler.starts, lane: w.lane, tenant: w.queue, tenantID: w.request.TenantID}
	if w.hasHungUp && w.request.Client.IsDisconnected(w) {
		slot.Release()
		return slot, ErrAbandoned
	}
	return slot, nil
}

// Wake implements eventloop.Waker for the request's client.
func (w *Waiter) Wake() {
	if w.hasEnded.Load() {
		return
	}
	q := &w.scheduler.starts
	q.loop.Post(func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		w.checkInputLocked(eventloop.GetInstant())
	})
}

// checkInputLocked ends the wait of a client that has left. A FIN that arrives within minWait may be from a client that
// only half-closes, so its request is still served unless the backlog is longer than that.
func (w *Waiter) checkInputLocked(now eventloop.Instant) {
	if w.element == nil || w.hasHungUp || !w.request.hasInputEnded(w) {
		return
	}
	q := &w.scheduler.starts
	w.hasHungUp = true
	q.overload.hangupCount.Add(1)
	if time.Duration(now-w.queuedAt) >= minWait {
		w.queue.recordTimeout(time.Duration(now - w.arrivedAt))
		q.refuseWaiter(w)
	} else {
		q.setExpiry(w, min(w.expiry.dueAt, w.queuedAt+int64(minWait)))
	}
}

func (q *startQueue) setExpiry(w *Waiter, dueAt eventloop.Instant) {
	q.clearExpiry(w)
	dueAt = (dueAt + expiryResolution - 1) / expiryResolution * expiryResolution
	shared := q.expiries[dueAt]
	if shared == nil {
		shared = &expiry{dueAt: dueAt}
		shared.timer, q.expiries[dueAt] = q.loop.NewTimer(func() { q.refuseExpired(shared) }), shared
		shared.timer.Set(eventloop.ConvertInstant(dueAt))
	}
	w.expiry, w.expiryIndex = shared, len(shared.waiters)
	shared.waiters, shared.waiterCount = append(shared.waiters, w), shared.waiterCount+1
}

func (q *startQueue) clearExpiry(w *Waiter) {
	shared := w.expiry
	if shared == nil {
		return
	}
	shared.waiters[w.expiryIndex], w.expiry = nil, nil
	if shared.waiterCount--; shared.waiterCount == 0 {
		shared.timer.Stop()
		delete(q.expiries, shared.dueAt)
	}
}

func (q *startQueue) refuseExpired(due *expiry) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, w := range due.waiters {
		if w != nil {
			q.refuseWaiter(w)
		}
	}
}

func (q *startQueue) refuseWaiter(w *Waiter) {
	w.lane.removeWaiter(w)
	q.endWait(w)
}

// endWait follows the waiter's removal from its lane, and passes the request back to its owner.
func (q *startQueue) endWait(w *Waiter) {
	q.clearExpiry(w)
	q.waiterCount.Add(-1)
	if w.hasEnded.Store(true); w.resume == nil {
		w.request.Task.Wake()
	} else {
		q.loop.Start(w.resume)
	}
}
