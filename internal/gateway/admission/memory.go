package admission

import (
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/platform/fairshare"
)

// GetMaxReservation returns the most memory that one request can reserve.
func (s *Scheduler) GetMaxReservation() int { return int(s.memory.GetCapacity() / 2) }

// TryReserveMemory returns size bytes of the memory budget, or 503 if the tenant would have to wait.
func (s *Scheduler) TryReserveMemory(tenantID uint64, size int) (fairshare.Lease, error) {
	if size <= MaxUnreservedBytes {
		return fairshare.Lease{}, nil
	}
	lease, ok := s.memory.TryAcquire(tenantID, int64(size))
	if !ok {
		return lease, newOverloadError("the gateway has no memory for a value of %d bytes", size)
	}
	return lease, nil
}

// ReserveMemory waits for size bytes of the memory budget. Requests that hold memory meanwhile could deadlock.
func (s *Scheduler) ReserveMemory(request Request, size int) (fairshare.Lease, error) {
	lease, refusal := s.TryReserveMemory(request.TenantID, size)
	if refusal == nil {
		return lease, nil
	}
	return waitForLease(s.memory, request, size, refusal)
}

var errNoTurn = newOverloadError("the request's stream has too many large values in progress")

// WaitForTransferTurn returns size bytes of the pool of a stream.
func WaitForTransferTurn(pool *fairshare.Pool, request Request, size int) (fairshare.Lease, error) {
	return waitForLease(pool, request, size, errNoTurn)
}

// waitForLease returns refusal if the wait times out.
func waitForLease(pool *fairshare.Pool, request Request, size int, refusal error) (lease fairshare.Lease, _ error) {
	var granted atomic.Pointer[fairshare.Lease]
	waiter := pool.Enqueue(request.TenantID, int64(size), func(lease fairshare.Lease) {
		granted.Store(&lease)
		request.Task.Wake()
	})
	isGranted := func() bool { return granted.Load() != nil }
	switch request.waitUntil(isGranted); {
	case isGranted() || !waiter.Cancel():
		request.Task.WaitUntil(time.Time{}, isGranted)
		return *granted.Load(), nil
	case request.IsAbandoned():
		return lease, ErrAbandoned
	}
	return lease, refusal
}

// IsMemoryContended reports whether a request waits in ReserveMemory.
func (s *Scheduler) IsMemoryContended() bool { return s.memory.HasWaiters() }
