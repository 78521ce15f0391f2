// Package inflight has the state of a request in progress: its token, tenant, deadline and leases. It authenticates,
// admits, authorizes, times and meters the requests of every API, and knows nothing of heads or bodies.
package inflight

import (
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/limits"
	"github.com/corvane/certkv/internal/gateway/tenants"
	"github.com/corvane/certkv/internal/platform/bootclock"
	"github.com/corvane/certkv/internal/platform/eventloop"
	"github.com/corvane/certkv/internal/platform/fairshare"
)

// A task leaves the event loop to hash, copy or encode more bytes.
const maxOnLoopBytes = 128 << 10

// Input is the connection from which a request is read.
type Input interface {
	admission.Client
	// GetArrivalTime returns a time before the arrival of the bytes read so far. They may have waited in the kernel.
	GetArrivalTime() time.Time
	// IsBatched reports whether the request is an operation of a batch.
	IsBatched() bool
}

// Request is one request from Begin to Close. It belongs to one task at a time. A front end calls Authenticate or
// AcceptGrant, and then Admit. Until both have succeeded, it passes the request to no reader or writer.
//
// A request has two deadlines: the gateway's, and its caller's if that has set a timeout. Of the methods that test
// whether it may go on, those named Check never wait, and those named Confirm may wait for evidence from other nodes.
type Request struct {
	Task  *eventloop.Task
	Input Input // nil for a part of a bulk request
	// StartedAt is when the gateway noticed the request.
	StartedAt time.Time
	// ArrivedAt is when the request's last byte arrived. A resumed read and each piece of a download count as arriving
	// again. Only SetArrivalTime changes it and Deadline.
	ArrivedAt time.Time
	// Deadline is limits.AnswerTimeout after ArrivedAt. Every wait ends by then.
	Deadline time.Time
	// Tenant is set by Admit.
	Tenant clustermap.Account
	// Reservation is the request's part of the memory budget.
	Reservation fairshare.Lease

	admitter     *Admitter
	timing       timing
	requestLease fairshare.Lease
	slot         admission.Slot
	// These describe the admission in progress.
	lane      admission.LaneID
	cost      admission.Cost
	needsSlot bool
	waiter    *admission.Waiter

	callerDeadline                    time.Time // zero without SetTimeout
	billedReadCount, billedWriteCount int       // 0 unless the request counts once for each key
	bulkKeyCount                      int       // 0 unless ChargeBulkKeys was called
	hasKey                            bool
	isResumed                         bool

	isAuthenticated bool
	hasToken        bool                 // Authenticate has set tokenHash.
	hasLateInput    bool                 // Bytes have arrived since the last check of the token.
	grant           clustermap.Grant     // valid if isAuthenticated
	adminTokenID    string               // empty for a tenant's own token
	tokenHash       clustermap.TokenHash // for a scoped token, that of its parent
	scopedToken     *tenants.ScopedToken // nil for any other token
	tokenEnd        time.Time            // the expiry of grant.Scope, on the monotonic clock
}

// Begin starts the timer of a request that the gateway noticed at startedAt. r is new or closed.
func (r *Request) Begin(admitter *Admitter, task *eventloop.Task, input Input, startedAt time.Time) {
	r.admitter, r.Task, r.Input, r.StartedAt = admitter, task, input, startedAt
	r.timing, r.Tenant, r.callerDeadline, r.isResumed = timing{}, clustermap.Account{}, time.Time{}, false
	r.billedReadCount, r.billedWriteCount, r.bulkKeyCount = 0, 0, 0
	r.updateDeadline()
	admitter.Loop.Pacing.CountRequests(1)
}

// Close releases the request's memory and its admission.
func (r *Request) Close() {
	r.ReleaseLeases()
	r.Task, r.Input, r.isAuthenticated, r.hasToken, r.needsSlot, r.adminTokenID = nil, nil, false, false, false, ""
}

// ReleaseLeases returns the request's memory and its admission. Only Resume or Close may follow.
func (r *Request) ReleaseLeases() {
	r.Reservation.Release()
	r.requestLease.Release()
	r.slot.Release()
}

// updateDeadline follows the reading of a request's body, which has its own timeout.
func (r *Request) updateDeadline() {
	if r.Input != nil && !r.isResumed {
		arrivedAt := r.Input.GetArrivalTime()
		r.hasLateInput = r.hasLateInput || !arrivedAt.Equal(r.ArrivedAt)
		r.SetArrivalTime(arrivedAt)
	}
}

// SetArrivalTime starts the gateway's timeout at arrivedAt.
func (r *Request) SetArrivalTime(arrivedAt time.Time) {
	r.ArrivedAt, r.Deadline = arrivedAt, arrivedAt.Add(limits.AnswerTimeout)
}

// ConfirmValidity precedes each step that may have an effect. It refuses a request whose client may have given up,
// because a write may have been repeated and overwritten since, and one whose token is no longer valid.
func (r *Request) ConfirmValidity() error {
	r.updateDeadline()
	return r.confirmValidityAt(bootclock.Read())
}

func (r *Request) confirmValidityAt(local bootclock.Reading) error {
	if err := r.checkDeadlines(local.Now); err != nil {
		return err
	}
	if err := r.confirmNoPauseAt(local); err != nil {
		return err
	}
	return r.ConfirmGrant()
}

// CheckValidity is the part of ConfirmValidity that needs no new evidence. Another task may call it while the request's waits.
func (r *Request) CheckValidity() error {
	if r.HasPausedSince(r.GetEarliestArrival()) {
		return ErrPaused
	}
	return r.checkDeadlines(time.Now())
}

func (r *Request) checkDeadlines(now time.Time) error {
	if !now.Before(r.Deadline) {
		return apierror.Errorf(apierror.KindUnavailable, "request_expired",
			"the request did not take effect: it waited up to %s in the gateway; the limit is %s",
			now.Sub(r.ArrivedAt).Round(time.Millisecond), limits.AnswerTimeout)
	}
	if !r.callerDeadline.IsZero() && !now.Before(r.callerDeadline) {
		return errTimedOut
	}
	return nil
}

// PrepareToProcess precedes a pass over byteCount bytes, which must not hold up other requests.
func (r *Request) PrepareToProcess(byteCount int) {
	if byteCount > maxOnLoopBytes {
		r.Task.Detach()
	}
}
