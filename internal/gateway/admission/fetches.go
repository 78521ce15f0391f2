package admission

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/corvane/certkv/internal/platform/eventloop"
	"github.com/corvane/certkv/internal/platform/fairshare"
)

const (
	minFetchWindowBytes = 32 << 20
	// The window grows while fetches take less than targetFetchLatency, and otherwise shrinks.
	targetFetchLatency = time.Second
	// A waiting get checks after each fetchCheckInterval whether fetches finish. A stall spans one check, and its backlog
	// a few more. So overloadStartCheckCount in a row start an overload, and overloadRenewalCheckCount prolong it.
	fetchCheckInterval        = time.Second
	overloadStartCheckCount   = 4
	overloadRenewalCheckCount = 2
	probeBytes                = 8 << 20
	// For overloadDuration after that, a fetch starts only if it has minOverloadedFetchTime left.
	overloadDuration       = 10 * time.Second
	minOverloadedFetchTime = 3 * targetFetchLatency
)

// ErrFetchBacklog refuses a get that would wait for its value until the deadline.
var ErrFetchBacklog = newOverloadError("gets of uncached values arrive faster than the gateway can fetch them")

// fetchWindow bounds the bytes that gets are waiting for. A fetch that was sent cannot be withdrawn, so a longer backlog
// would spend the gateway on the bytes of expired requests. See journal/bug-kb30-starved-gateway-fails-late.md.
type fetchWindow struct {
	pool            *fairshare.Pool
	finishedCount   atomic.Int64
	overloadedUntil atomic.Int64 // an eventloop.Instant, or 0
	probeLimit      rate.Sometimes
	resizeMutex     sync.Mutex
}

// TryAdmitFetch returns size bytes of the fetch window, unless AdmitFetch would wait or refuse.
func (s *Scheduler) TryAdmitFetch(request Request, size int) (fairshare.Lease, bool) {
	if s.fetches.isTooLate(request) {
		return fairshare.Lease{}, false
	}
	return s.fetches.pool.TryAcquire(request.TenantID, int64(size))
}

// AdmitFetch waits for size bytes of the fetch window, or returns an empty lease once isExempt holds. It refuses
// before the deadline only during an overload.
func (s *Scheduler) AdmitFetch(request Request, size int, isExempt func() bool) (fairshare.Lease, error) {
	w := &s.fetches
	if w.isTooLate(request) {
		return fairshare.Lease{}, ErrFetchBacklog
	}
	lease, err := acquireLease(w.pool, request, size, func(isGranted func() bool) error {
		if w.waitUntil(request, func() bool { return isGranted() || request.IsAbandoned() || isExempt() }); isExempt() {
			return nil
		}
		return ErrFetchBacklog
	})
	switch {
	case err != nil:
	case isExempt():
		lease.Release()
	case w.isTooLate(request):
		lease.Release()
		return lease, ErrFetchBacklog
	}
	return lease, err
}

func (w *fetchWindow) waitUntil(request Request, isDone func() bool) {
	waitDeadline := request.getWaitDeadline()
	for progressCount := 0; time.Until(request.Deadline) > 0; {
		finishedCount := w.finishedCount.Load()
		if request.Task.WaitUntil(time.Now().Add(min(fetchCheckInterval, time.Until(request.Deadline))), isDone) {
			return
		}
		if w.finishedCount.Load() == finishedCount {
			progressCount = 0
			w.probeLimit.Do(w.addProbeBytes)
		} else if progressCount++; progressCount >= overloadStartCheckCount || progressCount >= overloadRenewalCheckCount && w.isOverloaded() {
			w.overloadedUntil.Store(eventloop.GetInstant() + int64(overloadDuration))
		}
		if w.isOverloaded() && time.Until(waitDeadline) < fetchCheckInterval {
			return
		}
	}
}

// addProbeBytes lets gets pass the fetches that wait for silent nodes. Admitting all of them would restart an overload.
func (w *fetchWindow) addProbeBytes() {
	w.resizeMutex.Lock()
	defer w.resizeMutex.Unlock()
	w.pool.SetCapacity(max(w.pool.GetCapacity(), w.pool.GetUsed()) + probeBytes)
}

func (w *fetchWindow) isOverloaded() bool {
	until := w.overloadedUntil.Load()
	return until != 0 && eventloop.GetInstant() < until
}

func (w *fetchWindow) isTooLate(request Request) bool {
	return w.isOverloaded() && time.Until(request.Deadline) < minOverloadedFetchTime
}

// RecordFetch takes a successful fetch of size bytes, before the release of its lease.
func (s *Scheduler) RecordFetch(size int, latency time.Duration) {
	w := &s.fetches
	w.finishedCount.Add(1)
	w.resizeMutex.Lock()
	defer w.resizeMutex.Unlock()
	capacity, used := w.pool.GetCapacity(), w.pool.GetUsed()
	next := min(capacity+int64(size), 2*used)
	if latency > targetFetchLatency {
		next = min(capacity, int64(float64(used)*targetFetchLatency.Seconds()/latency.Seconds()))
	}
	if next = max(next, minFetchWindowBytes); next != capacity {
		w.pool.SetCapacity(next)
	}
}
