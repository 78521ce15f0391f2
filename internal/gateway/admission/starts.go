package admission

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/platform/eventloop"
	"github.com/corvane/certkv/internal/platform/fairshare"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	// A cycle of the event loop, from one poll to the next, starts requests until it has exceeded both of these.
	maxCycleTime       = time.Millisecond
	maxCycleStartCount = 2048
	// Queued requests start in chunks of this size, which slow requests divide by up to maxChunkDivisor.
	startsPerChunkOfCore = 64
	maxChunkDivisor      = 16
	// From this many reads per second, waiting takes a noticeable part of the time. The rate is far below what a core serves,
	// because it is measured while requests wait, and other processes may leave the gateway a third of its cores.
	minOvertakingRateOfCore = 3000
	maxOvertakingLatency    = 100 * time.Millisecond

	// A lane leaves as many of maxRequests free as it holds, up to laneHeadroom.
	laneHeadroom = maxRequests / 4
	// A lane with under 1/shortLaneDivisor of the lanes' mean backlog loses no waiter to the others' excess.
	shortLaneDivisor = 4
	// A lane whose window is full, and whose requests do not end, is checked this often.
	fullLaneCheckInterval = 20 * time.Millisecond
)

// startQueue holds the backlog: the requests for which the event loop has no time, or their lane's window no room.
// It keeps the loop's cycles short at any load, and never leaves the loop idle while a window has room.
//
// A waiter is refused as late as its client allows. Holding it costs nothing, whereas each refusal costs part of a get
// and brings the connection's next request. After a short stall, the spare capacity thus serves every waiter.
type startQueue struct {
	loop                  *eventloop.Loop
	timer, fullLanesTimer *eventloop.Timer
	requests              *fairshare.Pool
	coreCount             int
	overload              overloadDetector
	lanes                 atomic.Pointer[map[uint64]*lane] // replaced, never changed

	polledAt, startCount atomic.Int64 // of the current cycle
	waiterCount          atomic.Int64
	// isCycleLimited is set while waiters have room in their windows, and isScheduled while a chunk is about to start.
	isCycleLimited, isScheduled atomic.Bool

	mutex        sync.Mutex
	turns        []*lane // which include those with waiters
	expiries     map[eventloop.Instant]*expiry
	chunkDivisor int // 0 means 1
}

func (q *startQueue) initialize(loop *eventloop.Loop, requests *fairshare.Pool, coreCount int) {
	q.loop, q.requests, q.coreCount = loop, requests, coreCount
	q.timer, q.fullLanesTimer = loop.NewTimer(q.startChunk), loop.NewTimer(q.scheduleChunk)
	q.lanes.Store(&map[uint64]*lane{})
	q.expiries = map[eventloop.Instant]*expiry{}
	q.overload.reset(eventloop.GetInstant())
}

func (q *startQueue) getLane(id LaneID) *lane {
	if found := (*q.lanes.Load())[id.getKey()]; found != nil {
		return found
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	lanes := maps.Clone(*q.lanes.Load())
	if lanes[id.getKey()] == nil {
		created := &lane{isWrite: id.IsWrite, tenants: map[uint64]*tenantQueue{}}
		created.reset(id, eventloop.GetInstant())
		lanes[id.getKey()] = created
		q.lanes.Store(&lanes)
	}
	return lanes[id.getKey()]
}

func (q *startQueue) hasRoom(l *lane) bool {
	count := l.inFlightCount.Load()
	return count < l.size.Load() && q.requests.GetUsed()+min(count, laneHeadroom) < maxRequests
}

// TryStart returns a slot unless the request needs WaitToStart. The operations of a batch share a poll of their
// connection, so they wait for the event loop only if they have turned out to be slow.
func (s *Scheduler) TryStart(tenantID uint64, laneID LaneID, isBatched bool) (_ Slot, ok bool) {
	q := &s.starts
	l := q.getLane(laneID)
	hasPrecedence := l.waiterCount.Load() == 0 && (isBatched || !q.isCycleLimited.Load()) || l.mayOvertake.Load()
	if !hasPrecedence || q.loop.IsBacklogged() || !q.hasRoom(l) || !isBatched && !q.tryJoinCycle() {
		return Slot{}, false
	}
	l.inFlightCount.Add(1)
	return Slot{starts: q, lane: l, tenantID: tenantID}, true
}

func (q *startQueue) tryJoinCycle() bool {
	if polledAt := q.loop.GetPolledAt(); q.polledAt.Load() != polledAt {
		q.polledAt.Store(polledAt)
		q.startCount.Store(0)
	}
	return q.startCount.Add(1) <= maxCycleStartCount || q.isCycleShort()
}

func (q *startQueue) isCycleShort() bool {
	return time.Duration(eventloop.GetInstant()-q.loop.GetPolledAt()) < maxCycleTime
}

// CountWaiters returns the length of the backlog. It is 0 while the gateway has spare capacity and no group is stalled.
func (s *Scheduler) CountWaiters() int { return int(s.starts.waiterCount.Load()) }

func (q *startQueue) addWaiter(w *Waiter) {
	l := w.lane
	if l.waiterCount.Load() == 0 && !slices.Contains(q.turns, l) {
		q.turns = append(q.turns, l)
	}
	l.addWaiter(w)
	q.waiterCount.Add(1)
	if q.hasRoom(l) {
		q.isCycleLimited.Store(true)
	}
	if !q.isScheduled.Swap(true) {
		q.timer.Set(eventloop.ConvertInstant(w.queuedAt))
	}
}

func (s *Scheduler) shouldShedTenant(l *lane, queue *tenantQueue, now eventloop.Instant) bool {
	waiterCount, tenantCount := s.CountWaiters(), 0
	if waiterCount < sheddingWaiterCount || queue.waiters.Len() == 0 {
		return false
	}
	isLate := time.Duration(now-queue.waiters.Front().Value.(*Waiter).queuedAt) > defaultTimeout
	if !isLate && waiterCount < maxWaiterCount {
		return false
	}
	if shortLaneDivisor*int(l.waiterCount.Load())*max(len(s.starts.turns), 1) < waiterCount {
		return false
	}
	for _, waiting := range s.starts.turns {
		tenantCount += len(waiting.turns)
	}
	return queue.waiters.Len()*tenantCount >= waiterCount && s.shouldShed(waiterCount)
}

// scheduleChunk waits for the next tick of a paced loop, so that the requests share their rounds.
func (q *startQueue) scheduleChunk() {
	if q.isScheduled.Swap(true) {
		return
	}
	dueAt := time.Now()
	if q.loop.Pacing.IsPaced() {
		dueAt = pace.GetNextMultiple(dueAt, pace.Tick)
	}
	q.timer.Set(dueAt)
}

// startChunk runs at the start of each cycle while waiters have room, and again after its requests while the cycle is short.
func (q *startQueue) startChunk() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isScheduled.Store(false) // A slot that is released from now on may be missed below, so it schedules another chunk.
	hasMore := q.grantWaiters(startsPerChunkOfCore * q.coreCount / max(q.chunkDivisor, 1))
	if q.isCycleLimited.Store(hasMore); hasMore {
		q.isScheduled.Store(true)
		q.loop.Post(q.continueCycle)
		return
	}
	q.startCount.Store(0)
	if !q.loop.IsBacklogged() {
		q.chunkDivisor /= 2
	}
	if len(q.turns) > 0 {
		q.fullLanesTimer.Set(time.Now().Add(fullLaneCheckInterval))
	}
}

// updateLanes lets new requests overtake the backlog at high rates. A request that has waited has left the CPU's cache, so if
// all of them waited, a backlog could outlast its overload. Waiters still get a chunk of each cycle.
func (q *startQueue) updateLanes(now eventloop.Instant) {
	var rate float64
	for _, l := range q.turns {
		if l.resizeIfDue(now); !l.isWrite { // A write costs several times its wait.
			rate += l.rate
		}
	}
	for _, l := range q.turns {
		l.mayOvertake.Store(rate >= float64(minOvertakingRateOfCore*q.coreCount) && l.rate > 0 && l.latency < maxOvertakingLatency)
	}
}

// grantWaiters lets the lanes take turns, and reports whether maxCount has stopped it.
func (q *startQueue) grantWaiters(maxCount int) (hasMore bool) {
	now := eventloop.GetInstant()
	q.updateLanes(now)
	index := 0
	for fullCount := 0; fullCount < len(q.turns) && maxCount > 0; index = (index + 1) % len(q.turns) {
		l := q.turns[index]
		if len(l.turns) == 0 || !q.hasRoom(l) && !l.isNextTenantUnderShare() {
			fullCount++
			continue
		}
		granted, oldest := l.grantNext(now)
		if time.Duration(now-oldest.queuedAt) >= minWait && l.rate > 0 {
			q.overload.recordStart(now, granted != oldest)
		}
		q.endWait(granted)
		fullCount, maxCount = 0, maxCount-1
	}
	q.turns = slices.DeleteFunc(append(q.turns[index:], q.turns[:index]...), func(l *lane) bool { return len(l.turns) == 0 })
	return maxCount == 0 && len(q.turns) > 0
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
