package edge

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/platform/fairshare"
)

const (
	// includedBytes of a call's bodies are bounded by the number of calls, and need no lease.
	includedBytes = 32 << 10
	memoryTimeout = 30 * time.Second
)

var errNoMemory = apierror.Errorf(apierror.KindUnavailable, "overloaded",
	"the tenant has its share of the edge process's memory for values in transfer")

// reservation is the memory of one call's bodies. It is safe for concurrent use.
type reservation struct {
	pool    *fairshare.Pool
	shareID uint64

	mutex                    sync.Mutex
	leases                   []fairshare.Lease
	leasedBytes, neededBytes int64
}

// getMissingBytes leaves half of the pool to others, whatever one call needs.
func (r *reservation) getMissingBytes() int64 {
	return min(r.neededBytes-includedBytes, r.pool.GetCapacity()/2) - r.leasedBytes
}

// add takes a negative byteCount for bytes that are no longer needed. It fails with errNoMemory instead of waiting,
// because a response that waited would hold its unread bytes, for which nothing accounts.
func (r *reservation) add(byteCount int64) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.neededBytes += byteCount
	if missingBytes := r.getMissingBytes(); missingBytes > 0 {
		lease, ok := r.pool.TryAcquire(r.shareID, missingBytes)
		if !ok {
			return errNoMemory
		}
		r.leases, r.leasedBytes = append(r.leases, lease), r.leasedBytes+missingBytes
	}
	return nil
}

// waitFor returns once the reservation has byteCount bytes. No other method may run meanwhile.
func (r *reservation) waitFor(ctx context.Context, byteCount int64) error {
	if r.add(byteCount-r.neededBytes) == nil {
		return nil
	}
	granted := make(chan fairshare.Lease, 1)
	waiter := r.pool.Enqueue(r.shareID, r.getMissingBytes(), func(lease fairshare.Lease) { granted <- lease })
	ctx, cancel := context.WithTimeout(ctx, memoryTimeout)
	defer cancel()
	var lease fairshare.Lease
	select {
	case lease = <-granted:
	case <-ctx.Done():
		if waiter.Cancel() {
			return errNoMemory
		}
		lease = <-granted
	}
	r.leases, r.leasedBytes = append(r.leases, lease), r.leasedBytes+lease.GetSize()
	return nil
}

// runRead repeats a read that fails with errNoMemory, once all the memory that it has asked for is free. It holds none
// while it waits, so waiting calls cannot deadlock.
func (r *reservation) runRead(ctx context.Context, read func() error) error {
	const maxAttemptCount = 4
	for attemptCount := 1; ; attemptCount++ {
		err := read()
		if err == nil || attemptCount == maxAttemptCount || !errors.Is(err, errNoMemory) {
			return err
		}
		neededBytes := r.neededBytes
		r.release()
		if err := r.waitFor(ctx, neededBytes); err != nil {
			return err
		}
		r.neededBytes = 0
	}
}

func (r *reservation) release() {
	for index := range r.leases {
		r.leases[index].Release()
	}
	r.leases, r.leasedBytes, r.neededBytes = nil, 0, 0
}

// download is the memory of a response, which each attempt replaces.
type download struct {
	addMemory     func(byteCount int64) error
	reservedBytes int64
}

func (d *download) reserveMemory(byteCount int64) error {
	growth := byteCount - d.reservedBytes
	d.reservedBytes = byteCount
	return d.addMemory(growth)
}
