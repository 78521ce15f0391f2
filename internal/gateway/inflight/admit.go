package inflight

import (
	"net/http"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/platform/eventloop"
	"github.com/corvane/certkv/internal/platform/fairshare"
)

// Admit makes the request one of tenant, and waits until it may start. It refuses with 429 or 503.
// key is nil unless the request is for one key. It only selects the lane, and need not be valid.
func (r *Request) Admit(tenant clustermap.Account, key []byte, cost admission.Cost) error {
	if err := r.StartAdmission(tenant, key, cost); err != nil {
		return err
	}
	return r.FinishAdmission()
}

// StartAdmission is the part of Admit that never waits. FinishAdmission is the rest.
func (r *Request) StartAdmission(tenant clustermap.Account, key []byte, cost admission.Cost) error {
	r.Tenant, r.hasKey = tenant, key != nil
	r.admitter.activity.RecordKey(tenant.ID, key)
	if err := r.checkRateLimit(); err != nil {
		return err
	}
	r.tryStart(key, cost)
	return nil
}

func (r *Request) tryStart(key []byte, cost admission.Cost) {
	var scratch [128]byte
	groupID := r.admitter.Maps.Get().FindIndexGroup(wire.AppendIndexKey(scratch[:0], r.Tenant.ID, key))
	r.lane, r.cost = admission.LaneID{GroupID: groupID, IsWrite: cost >= admission.WriteCost}, cost
	if r.slot.Release(); !r.IsBulkPart() {
		var hasSlot bool
		r.slot, hasSlot = r.admitter.Scheduler.TryStart(r.Tenant.ID, r.lane, r.Input.IsBatched())
		r.needsSlot = !hasSlot
	}
}

// EnterBacklog may precede FinishAdmission, so that no task waits in the backlog. Unless it reports false, the caller gives
// up the request. resume is then started once, possibly before EnterBacklog returns, and sets Task.
func (r *Request) EnterBacklog(resume eventloop.Work) bool {
	if !r.needsSlot {
		return false
	}
	r.waiter = r.admitter.Scheduler.NewWaiter(r.describeWaiter(), r.lane)
	r.waiter.Enqueue(resume)
	return true
}

func (r *Request) describeWaiter() admission.Request {
	request := r.Describe()
	request.Age = time.Since(r.ArrivedAt)
	if output := r.getSharedOutput(); output != nil {
		request.IsCrowding = output.IsCrowding()
	}
	return request
}

// FinishAdmission follows StartAdmission.
func (r *Request) FinishAdmission() (err error) {
	if r.needsSlot {
		if r.waiter != nil {
			r.slot, err = r.waiter.TakeSlot()
		} else {
			r.slot, err = r.admitter.Scheduler.WaitToStart(r.describeWaiter(), r.lane)
		}
		r.needsSlot, r.waiter = false, nil
		if r.EndStage(StageQueue); err != nil {
			return err
		}
	}
	r.timing.started = r.timing.assigned
	if err := r.WaitForShare(admission.RequestWork, r.cost); err != nil {
		return err
	}
	r.requestLease, err = r.admitter.Scheduler.AdmitRequest(r.Tenant.ID)
	return err
}

// recordService tells the window about a request whose latency shows the queues of other nodes.
func (r *Request) recordService(outcome Outcome, elapsed time.Duration) {
	stages := &r.timing.stages
	if r.hasKey && outcome.Status < http.StatusInternalServerError && stages[StageIndex] > 0 && stages[StageRetry] == 0 {
		latency := elapsed - r.timing.started - stages[StageReceive] - r.timing.turnWait
		r.slot.RecordService(latency, outcome.ReceivedBytes+outcome.SentBytes, r.StartedAt.Add(elapsed))
	}
}

// GetBacklogTime returns how long a new request like this one would wait for its slot.
func (r *Request) GetBacklogTime() time.Duration { return r.slot.GetBacklogTime() }

func (r *Request) isAdmitted() bool { return r.requestLease.GetSize() > 0 }

// Describe returns what the scheduler needs to let the request wait.
func (r *Request) Describe() admission.Request {
	request := admission.Request{TenantID: r.Tenant.ID, Task: r.Task, Client: r.Input, Deadline: r.Deadline}
	if r.hasShortTimeout() {
		request.Timeout = max(time.Until(r.callerDeadline), time.Nanosecond)
	}
	return request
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
