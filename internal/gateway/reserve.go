package gateway

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/corvane/certkv/internal/gateway/apierror"
)

// GetMaxReservation returns the most memory that one operation can reserve: its tenant's half of the budget.
func (o *Operation) GetMaxReservation() int { return int(o.gateway.admission.budgetBytes / 2) }

// ReserveMemory waits for size bytes of the memory budget, at most GetMaxReservation. It first releases
// what the operation holds: operations that waited while they held memory could deadlock.
func (o *Operation) ReserveMemory(size int) (err error) {
	o.reservation.takeAll().release()
	o.reservation, err = o.waitForMemory(min(size, o.GetMaxReservation()))
	return err
}

func (o *Operation) waitForMemory(size int) (reservation, error) {
	if held, err := o.gateway.admission.reserveMemory(o.tenant.ID, size, time.Time{}); err == nil {
		return held, nil
	}
	o.task.Detach()
	defer o.timing.endStage(stageQueue)
	now := time.Now()
	return o.gateway.admission.reserveMemory(o.tenant.ID, size, now.Add(o.getMaxWait(now)))
}

// ResizeReservation changes the size of what ReserveMemory reserved. It fails instead of waiting.
func (o *Operation) ResizeReservation(size int) (err error) {
	held := &o.reservation
	size = min(size, o.GetMaxReservation())
	if int64(size) <= held.size {
		held.split(held.size - int64(size)).release()
		return nil
	}
	held.release()
	*held, err = o.gateway.admission.reserveMemory(o.tenant.ID, size, time.Now())
	return err
}

// split moves up to size bytes into a reservation of their own.
func (r *reservation) split(size int64) reservation {
	size = min(size, r.size)
	r.size -= size
	return reservation{r.pools, size}
}

func (r *reservation) takeAll() reservation { return r.split(r.size) }

// reservation is a part of the memory budget. The zero value holds nothing.
type reservation struct {
	pools []*semaphore.Weighted
	size  int64
}

func (r reservation) release() {
	for _, pool := range r.pools {
		pool.Release(r.size)
	}
}

// reserveMemory waits in the tenant's own queue first, so that its backlog delays no other tenant.
func (a *admission) reserveMemory(tenantID uint64, size int, deadline time.Time) (reservation, error) {
	if size <= maxUnreservedBytes {
		return reservation{}, nil
	}
	pools := []*semaphore.Weighted{a.getTenant(tenantID).memory, a.memory}
	for index, pool := range pools {
		if !pool.TryAcquire(int64(size)) && !acquireBefore(pool, int64(size), deadline) {
			reservation{pools[:index], int64(size)}.release()
			return reservation{}, apierror.Errorf(http.StatusServiceUnavailable, "overloaded", "the gateway has no memory for a value of %d bytes", size)
		}
	}
	return reservation{pools, int64(size)}, nil
}

func acquireBefore(pool *semaphore.Weighted, size int64, deadline time.Time) bool {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	return pool.Acquire(ctx, size) == nil
}
