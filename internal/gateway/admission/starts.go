package admission

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/platform/eventloop"
)

const (
	// A cycle of the event loop, from one poll to the next, starts requests until it has exceeded both of these.
	maxCycleTime       = time.Millisecond
	maxCycleStartCount = 2048
	// Queued requests start in chunks of this size, which slow requests divide by up to maxChunkDivisor.
	startsPerChunkOfCore = 64
	maxChunkDivisor      = 16
)

// startQueue keeps the event loop's cycles short at any load. The backlog then waits here, where tenants take turns and
// a refusal is immediate, and not in the loop's jobs or in the kernel. It never leaves the loop idle.
type startQueue struct {
	loop      *eventloop.Loop
	timer     *eventloop.Timer
	coreCount int

	polledAt, startCount atomic.Int64 // of the current cycle
	waiterCount          atomic.Int64

	mutex        sync.Mutex
	tenants      map[uint64]*tenantQueue
	turns        []*tenantQueue
	chunkDivisor int // 0 means 1
}

type tenantQueue struct {
	tenantID uint64
	waiters  []*startWaiter
}

type startWaiter struct {
	task      *eventloop.Task
	isGranted atomic.Bool
}

// TryStart reports whether a request may start without WaitToStart.
func (s *Scheduler) TryStart() bool {
	q := &s.starts
	if q.waiterCount.Load() > 0 || q.loop.IsBacklogged() {
		return false
	}
	if polledAt := q.loop.GetPolledAt(); q.polledAt.Load() != polledAt {
		q.polledAt.Store(polledAt)
		q.startCount.Store(0)
	}
	return q.startCount.Add(1) <= maxCycleStartCount || q.isCycleShort()
}

func (q *startQueue) isCycleShort() bool {
	return time.Duration(eventloop.GetInstant()-q.loop.GetPolledAt()) < maxCycleTime
}

// WaitToStart returns in the tenant's turn, or refuses at once. A connection has one request here, which bounds the wait.
func (s *Scheduler) WaitToStart(request Request) error {
	q := &s.starts
	q.mutex.Lock()
	queue, waiterCount := q.tenants[request.TenantID], int(q.waiterCount.Load())
	if queue == nil {
		queue = &tenantQueue{tenantID: request.TenantID}
		q.tenants[request.TenantID], q.turns = queue, append(q.turns, queue)
	} else if len(queue.waiters)*len(q.turns) >= waiterCount && s.shouldShed(waiterCount) {
		q.mutex.Unlock()
		return errBacklog
	}
	waiter := &startWaiter{task: request.Task}
	if queue.waiters = append(queue.waiters, waiter); q.waiterCount.Add(1) == 1 {
		q.timer.Set(time.Now())
	}
	q.mutex.Unlock()
	if request.Task.WaitUntil(time.Time{}, waiter.isGranted.Load); request.IsAbandoned() {
		return ErrAbandoned
	}
	return nil
}

// startChunk runs at the start of each cycle while there are waiters, and again after its requests while the cycle is short.
func (q *startQueue) startChunk() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for range min(startsPerChunkOfCore*q.coreCount/max(q.chunkDivisor, 1), int(q.waiterCount.Load())) {
		queue := q.turns[0]
		waiter := queue.waiters[0]
		queue.waiters[0], queue.waiters, q.turns = nil, queue.waiters[1:], q.turns[1:]
		if len(queue.waiters) > 0 {
			q.turns = append(q.turns, queue)
		} else {
			delete(q.tenants, queue.tenantID)
		}
		q.waiterCount.Add(-1)
		waiter.isGranted.Store(true)
		waiter.task.Wake()
	}
	if len(q.turns) == 0 {
		q.startCount.Store(0)
	} else {
		q.loop.Post(q.continueCycle)
	}
}

func (q *startQueue) continueCycle() {
	q.mutex.Lock()
	if q.chunkDivisor /= 2; q.loop.IsBacklogged() {
		q.chunkDivisor = maxChunkDivisor
	}
	q.mutex.Unlock()
	if q.isCycleShort() {
		q.startChunk()
	} else {
		q.timer.Set(time.Now())
	}
}
