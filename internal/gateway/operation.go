package gateway

import (
	"net/http"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/bodycache"
	"github.com/corvane/certkv/internal/gateway/indexclient"
	"github.com/corvane/certkv/internal/platform/eventloop"
	"github.com/corvane/certkv/internal/platform/fairshare"
)

const (
	ageToRetryDelayRatio = 8
	maxRetryDelay        = 400 * time.Millisecond
	// A task leaves the event loop to hash, copy or encode more bytes.
	maxOnLoopBytes = 128 << 10
)

// Input is the connection from which a request is read.
type Input interface {
	admission.Client
	// GetArrivalTime returns a time before the arrival of the bytes read so far. They may have waited in the kernel.
	GetArrivalTime() time.Time
	// IsBatched reports whether the request is an operation of a batch.
	IsBatched() bool
}

// Operation is one request on its way through the stages. It belongs to one task. Whatever its methods
// return is valid until its next method call or Close.
type Operation struct {
	gateway *Gateway
	task    *eventloop.Task
	input   Input // nil for a part of a bulk request
	// deadline is answerTimeout after the arrival of the request's last byte. Every wait ends by then.
	deadline time.Time
	timing   timing

	token         []byte    // that Authenticate checked
	tokenDeadline time.Time // the deadline at the last check of token

	tenant       clustermap.Account
	adminTokenID string // empty for a tenant's own token
	requestLease fairshare.Lease

	lookup      indexclient.Lookup
	cachedValue bodycache.KeyValue // of lookup's key
	head        wire.Head
	loaded      []*loadedBody
	download    *Download
	page        []byte // from buffer.Get
	pageSize    int    // of the response so far, which may have outgrown page
	reservation fairshare.Lease
}

var operationPool = sync.Pool{New: func() any { return new(Operation) }}

// Begin starts the timer of a request that the gateway noticed at startedAt. The caller closes the Operation.
func (g *Gateway) Begin(task *eventloop.Task, input Input, startedAt time.Time) *Operation {
	o := operationPool.Get().(*Operation)
	o.gateway, o.task, o.input, o.timing, o.tenant = g, task, input, timing{startedAt: startedAt}, clustermap.Account{}
	o.updateDeadline()
	g.Loop.Pacing.CountRequests(1)
	return o
}

// updateDeadline follows the reading of a request's body, which has its own timeout.
func (o *Operation) updateDeadline() {
	if o.input != nil {
		o.deadline = o.input.GetArrivalTime().Add(answerTimeout)
	}
}

// checkDeadline refuses a request whose client may have given up. A write may have been repeated and overwritten since.
// It also calls confirmGrant, which may wait.
func (o *Operation) checkDeadline() error {
	o.updateDeadline()
	if excess := time.Since(o.deadline); excess >= 0 {
		return apierror.Errorf(http.StatusServiceUnavailable, "request_expired",
			"the request did not take effect: it waited up to %s in the gateway; the limit is %s",
			(answerTimeout + excess).Round(time.Millisecond), answerTimeout)
	}
	return o.confirmGrant()
}

// PrepareToProcess precedes a pass over byteCount bytes, which must not hold up other requests.
func (o *Operation) PrepareToProcess(byteCount int) {
	if byteCount > maxOnLoopBytes {
		o.task.Detach()
	}
}

// Close releases the operation's memory and its admission.
func (o *Operation) Close() {
	o.releaseBodies()
	o.reservation.Release()
	o.requestLease.Release()
	o.task, o.input, o.adminTokenID, o.pageSize = nil, nil, "", 0
	o.token = o.token[:0]
	o.cachedValue, o.lookup.Value = bodycache.KeyValue{}, nil
	o.resetHead()
	operationPool.Put(o)
}

func (o *Operation) resetHead() { o.head = wire.Head{Witnesses: o.head.Witnesses[:0]} }

// waitToRetry reports false if the operation's time is used up. The first retries follow a leader hint at once.
// Later delays grow with the operation's age, so that retries do not multiply the load of an overloaded leader.
func (o *Operation) waitToRetry(attempt int) bool {
	remaining := time.Until(o.deadline)
	delay := min(time.Duration(attempt/2)*2*time.Millisecond, routing.RetryDelay)
	if delay == routing.RetryDelay {
		delay = min(max(delay, (answerTimeout-remaining)/ageToRetryDelayRatio), maxRetryDelay)
	}
	if remaining <= delay {
		return false
	}
	o.gateway.metrics.retries.Inc()
	o.gateway.index.RequestWallClockReport()
	o.task.Sleep(delay)
	o.timing.endStage(stageRetry)
	return true
}
