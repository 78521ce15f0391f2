package inflight

import (
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/platform/fairshare"
)

// Admit makes the request one of tenant, and waits until it may start. It refuses with 429 or 503.
func (r *Request) Admit(tenant clustermap.Account, cost admission.Cost) (err error) {
	r.Tenant = tenant
	if err := r.checkRateLimit(); err != nil {
		return err
	}
	if err := r.waitToStart(); err != nil {
		return err
	}
	if err := r.WaitForShare(admission.RequestWork, cost); err != nil {
		return err
	}
	r.requestLease, err = r.admitter.Scheduler.AdmitRequest(tenant.ID)
	return err
}

// waitToStart applies to a connection's own request. The operations of a batch are cheap to refuse, so they wait only
// if they have turned out to be slow.
func (r *Request) waitToStart() error {
	if r.IsBulkPart() || r.Input.IsBatched() && !r.admitter.Loop.IsBacklogged() || r.admitter.Scheduler.TryStart() {
		return nil
	}
	defer r.EndStage(StageQueue)
	return r.admitter.Scheduler.WaitToStart(r.Describe())
}

func (r *Request) isAdmitted() bool { return r.requestLease.GetSize() > 0 }

// Describe returns what the scheduler needs to let the request wait.
func (r *Request) Describe() admission.Request {
	return admission.Request{TenantID: r.Tenant.ID, Task: r.Task, Client: r.Input, Deadline: r.Deadline}
}

// WaitForShare charges cost to the tenant, and waits until the work may start.
func (r *Request) WaitForShare(class admission.Class, cost admission.Cost) error {
	if !r.admitter.Scheduler.IsContended() {
		return nil
	}
	defer r.EndStage(StageQueue)
	return r.admitter.Scheduler.WaitForShare(r.Describe(), class, cost)
}

// WaitForBandwidth charges the transfer of a value, and waits until it may start.
func (r *Request) WaitForBandwidth(size int, getCost func(size int) admission.Cost) error {
	if size <= admission.MaxUnreservedBytes {
		return nil
	}
	return r.WaitForShare(admission.SizedWork, getCost(size))
}

// GetMaxReservation returns the most memory that one request can reserve.
func (r *Request) GetMaxReservation() int { return r.admitter.Scheduler.GetMaxReservation() }

// ReserveMemory waits for size bytes of the memory budget, at most GetMaxReservation. It first releases
// what the request holds: requests that waited while they held memory could deadlock.
func (r *Request) ReserveMemory(size int) (err error) {
	r.Reservation.Release()
	r.Reservation, err = r.waitForMemory(min(size, r.GetMaxReservation()))
	return err
}

func (r *Request) waitForMemory(size int) (fairshare.Lease, error) {
	if lease, err := r.admitter.Scheduler.TryReserveMemory(r.Tenant.ID, size); err == nil {
		return lease, nil
	}
	defer r.EndStage(StageQueue)
	return r.admitter.Scheduler.ReserveMemory(r.Describe(), size)
}

// ResizeReservation changes the size of what ReserveMemory reserved. It fails instead of waiting.
func (r *Request) ResizeReservation(size int) (err error) {
	size = min(size, r.GetMaxReservation())
	if int64(size) <= r.Reservation.GetSize() {
		r.Reservation.Shrink(int64(size))
		return nil
	}
	if r.Reservation.TryGrow(int64(size)) {
		return nil
	}
	r.Reservation.Release()
	r.Reservation, err = r.admitter.Scheduler.TryReserveMemory(r.Tenant.ID, size)
	return err
}
