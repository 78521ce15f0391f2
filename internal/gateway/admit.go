package gateway

import (
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/platform/fairshare"
)

// Admit makes the operation one of tenant, and waits until it may start. It refuses with 429 or 503.
func (o *Operation) Admit(tenant clustermap.Account, cost admission.Cost) (err error) {
	o.tenant = tenant
	if err := o.checkRateLimit(); err != nil {
		return err
	}
	if err := o.waitToStart(); err != nil {
		return err
	}
	if err := o.waitForShare(admission.RequestWork, cost); err != nil {
		return err
	}
	o.requestLease, err = o.gateway.scheduler.AdmitRequest(tenant.ID)
	return err
}

// waitToStart applies to a connection's own request. The operations of a batch are cheap to refuse, so they wait only
// if they have turned out to be slow.
func (o *Operation) waitToStart() error {
	if o.input == nil || o.input.IsBatched() && !o.gateway.Loop.IsBacklogged() || o.gateway.scheduler.TryStart() {
		return nil
	}
	defer o.timing.endStage(stageQueue)
	return o.gateway.scheduler.WaitToStart(o.describeRequest())
}

func (o *Operation) isAdmitted() bool { return o.requestLease.GetSize() > 0 }

func (o *Operation) describeRequest() admission.Request {
	return admission.Request{TenantID: o.tenant.ID, Task: o.task, Client: o.input, Deadline: o.deadline}
}

func (o *Operation) waitForShare(class admission.Class, cost admission.Cost) error {
	if !o.gateway.scheduler.IsContended() {
		return nil
	}
	defer o.timing.endStage(stageQueue)
	return o.gateway.scheduler.WaitForShare(o.describeRequest(), class, cost)
}

// waitForBandwidth charges the transfer of a value, and waits until it may start.
func (o *Operation) waitForBandwidth(size int, getCost func(size int) admission.Cost) error {
	if size <= admission.MaxUnreservedBytes {
		return nil
	}
	return o.waitForShare(admission.SizedWork, getCost(size))
}

// GetMaxReservation returns the most memory that one operation can reserve.
func (o *Operation) GetMaxReservation() int { return o.gateway.scheduler.GetMaxReservation() }

// ReserveMemory waits for size bytes of the memory budget, at most GetMaxReservation. It first releases
// what the operation holds: operations that waited while they held memory could deadlock.
func (o *Operation) ReserveMemory(size int) (err error) {
	o.reservation.Release()
	o.reservation, err = o.waitForMemory(min(size, o.GetMaxReservation()))
	return err
}

func (o *Operation) waitForMemory(size int) (fairshare.Lease, error) {
	if lease, err := o.gateway.scheduler.TryReserveMemory(o.tenant.ID, size); err == nil {
		return lease, nil
	}
	defer o.timing.endStage(stageQueue)
	return o.gateway.scheduler.ReserveMemory(o.describeRequest(), size)
}

// ResizeReservation changes the size of what ReserveMemory reserved. It fails instead of waiting.
func (o *Operation) ResizeReservation(size int) (err error) {
	size = min(size, o.GetMaxReservation())
	if int64(size) <= o.reservation.GetSize() {
		o.reservation.Shrink(int64(size))
		return nil
	}
	if o.reservation.TryGrow(int64(size)) {
		return nil
	}
	o.reservation.Release()
	o.reservation, err = o.gateway.scheduler.TryReserveMemory(o.tenant.ID, size)
	return err
}
