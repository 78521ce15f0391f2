package admission

import (
	"cmp"
	"container/heap"
	"container/list"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/platform/eventloop"
)

const (
	// A client is assumed to need its response within defaultTimeout, unless it is known to wait less.
	defaultTimeout = time.Second
	// A backlog starts in order while its responses take at most this fraction of the timeout.
	orderedTimeoutFraction = 0.85
	// So does one of at most maxOrderedCount waiters. Tools with a fixed concurrency are then delayed, and not refused.
	maxOrderedCount = 64
	// A shorter wait is no backlog: a FIN does not end it, and it does not count as an overload.
	minWait = 100 * time.Millisecond

	weightCount = 1021
)

// LaneID names the requests that need the same nodes in the same way, and so have similar latencies.
type LaneID struct {
	GroupID uint32
	IsWrite bool
}

// getKey is a faster key of a map than the struct.
func (id LaneID) getKey() uint64 {
	if id.IsWrite {
		return uint64(id.GroupID) | 1<<32
	}
	return uint64(id.GroupID)
}

// lane has a window and a backlog of its own, so a stalled or slow index group delays only its own requests.
// The start queue's mutex guards the fields that are not atomic.
type lane struct {
	window
	isWrite     bool
	mayOvertake atomic.Bool             // A new request may start although others wait.
	tenants     map[uint64]*tenantQueue // those with waiters, or with slots that a waiter was granted
	turns       tenantHeap              // those with waiters
	turnCount   uint64
	// weights has the cost of each tenant's last requests, so that small requests pass a flood of large ones.
	// It only orders waiters, so tenants may share an entry.
	weights [weightCount]atomic.Int32
}

type tenantQueue struct {
	tenantID uint64
	waiters  list.List // of *Waiter, by arrival
	// firstTimely follows the waiters that have been passed over as late. It is nil if all have.
	firstTimely       *list.Element
	heldCount, weight int64
	// timeout is the mean time after which clients have left this backlog, or 0.
	timeout   time.Duration
	lastTurn  uint64
	heapIndex int
}

func (l *lane) getWeight(tenantID uint64) *atomic.Int32 { return &l.weights[tenantID%weightCount] }

func (l *lane) getTenant(tenantID uint64) *tenantQueue {
	queue := l.tenants[tenantID]
	if queue == nil {
		queue = &tenantQueue{tenantID: tenantID}
		l.tenants[tenantID] = queue
	}
	return queue
}

func (l *lane) addWaiter(waiter *Waiter) {
	queue := waiter.queue
	l.waiterCount.Add(1)
	if queue.timeout > 0 && queue.firstTimely != nil && time.Duration(waiter.queuedAt-waiter.arrivedAt) > minWait {
		// It has waited for its connection's accept, and would time out at the end of the queue.
		waiter.element = queue.waiters.InsertBefore(waiter, queue.firstTimely)
		queue.firstTimely = waiter.element
	} else {
		waiter.element = queue.waiters.PushBack(waiter)
		queue.firstTimely = cmp.Or(queue.firstTimely, waiter.element)
	}
	if queue.waiters.Len() == 1 {
		queue.weight = 1 + int64(l.getWeight(queue.tenantID).Load())
		l.turnCount++
		queue.lastTurn = l.turnCount
		heap.Push(&l.turns, queue)
	}
}

func (l *lane) removeWaiter(waiter *Waiter) {
	l.waiterCount.Add(-1)
	queue := waiter.queue
	if queue.firstTimely == waiter.element {
		queue.firstTimely = waiter.element.Next()
	}
	queue.waiters.Remove(waiter.element)
	waiter.element = nil
	if queue.waiters.Len() == 0 {
		heap.Remove(&l.turns, queue.heapIndex)
	}
	l.updateTenant(queue)
}

// updateTenant follows each change of the tenant's waiters or slots.
func (l *lane) updateTenant(queue *tenantQueue) {
	if queue.waiters.Len() > 0 {
		queue.weight = 1 + int64(l.getWeight(queue.tenantID).Load())
		heap.Fix(&l.turns, queue.heapIndex)
	} else if queue.heldCount == 0 {
		delete(l.tenants, queue.tenantID)
	}
}

// isNextTenantUnderShare reports whether the next tenant may exceed the window. Slots cannot be revoked, so without
// that, it would wait for the slowest requests of others.
func (l *lane) isNextTenantUnderShare() bool {
	return l.turns[0].getDemand() <= l.baseSize*(1+l.meanBytes/weightedBytesPerCost)/int64(len(l.tenants))
}

// grantNext gives a slot to a waiter of the tenant that holds the least. The lane has waiters.
// It also returns that tenant's oldest one, which may have been passed over.
func (l *lane) grantNext(now eventloop.Instant) (waiter, oldest *Waiter) {
	queue := l.turns[0]
	waiter, oldest = l.selectWaiter(queue, now), queue.waiters.Front().Value.(*Waiter)
	l.turnCount++
	queue.heldCount, queue.lastTurn = queue.heldCount+1, l.turnCount
	l.inFlightCount.Add(1)
	l.removeWaiter(waiter)
	waiter.isGranted = true
	return waiter, oldest
}

// selectWaiter keeps the order of arrival, unless that would make every request late, and not only the excess.
//
// If the clients' timeout is known, the oldest waiter that can still meet it starts, because each timeout costs a
// connection. Otherwise the newest one does, which suits any timeout. A backlog that a stall has aged, and that
// takes little time to start, stays in order.
func (l *lane) selectWaiter(queue *tenantQueue, now eventloop.Instant) *Waiter {
	isLate := func(element *list.Element) bool {
		waiter := element.Value.(*Waiter)
		return time.Duration(now-waiter.arrivedAt) > l.getOrderedWait(cmp.Or(waiter.timeout, queue.timeout))
	}
	selected, waiterCount := queue.waiters.Front(), l.waiterCount.Load()
	switch {
	case !isLate(selected):
	case cmp.Or(selected.Value.(*Waiter).timeout, queue.timeout) > 0:
		for queue.firstTimely != nil && isLate(queue.firstTimely) {
			queue.firstTimely = queue.firstTimely.Next()
		}
		selected = cmp.Or(queue.firstTimely, queue.waiters.Back())
	case waiterCount <= maxOrderedCount:
	case l.mayOvertake.Load() || float64(waiterCount) > l.rate*l.getOrderedWait(0).Seconds()/2:
		selected = queue.waiters.Back()
	}
	return selected.Value.(*Waiter)
}

// getOrderedWait returns the longest wait after which a response is in time. timeout is 0 if it is unknown.
func (l *lane) getOrderedWait(timeout time.Duration) time.Duration {
	timeout = min(cmp.Or(timeout, defaultTimeout), defaultTimeout)
	return max(time.Duration(orderedTimeoutFraction*float64(timeout))-l.latency*5/2, timeout/4)
}

func (t *tenantQueue) recordTimeout(timeout time.Duration) {
	previous := cmp.Or(t.timeout, timeout)
	t.timeout = previous + (timeout-previous)/8
}

// getDemand returns what the tenant would hold with one more request.
func (t *tenantQueue) getDemand() int64 { return (t.heldCount + 1) * t.weight }

// tenantHeap orders tenants by their demand, and then by their last turn.
type tenantHeap []*tenantQueue

func (h tenantHeap) Len() int { return len(h) }

func (h tenantHeap) Less(i, j int) bool {
	a, b := h[i], h[j]
	return cmp.Or(cmp.Compare(a.getDemand(), b.getDemand()), cmp.Compare(a.lastTurn, b.lastTurn)) < 0
}

func (h tenantHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *tenantHeap) Push(queue any) {
	queue.(*tenantQueue).heapIndex = len(*h)
	*h = append(*h, queue.(*tenantQueue))
}

func (h *tenantHeap) Pop() any {
	lastIndex := len(*h) - 1
	queue := (*h)[lastIndex]
	(*h)[lastIndex], *h = nil, (*h)[:lastIndex]
	return queue
}
