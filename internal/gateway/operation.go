package gateway

import (
	"sync"
	"time"

	"github.com/corvane/certkv/internal/clustermap"
	"github.com/corvane/certkv/internal/routing"
	"github.com/corvane/certkv/internal/wire"
)

const (
	ageToRetryDelayRatio = 8
	maxRetryDelay        = 400 * time.Millisecond
)

// Operation is one admitted request of a tenant. It belongs to one goroutine. Whatever its methods
// return is valid until its next method call or Close.
type Operation struct {
	gateway  *Gateway
	tenant   clustermap.Account
	counted  *tenantAdmission // in which the request is counted, or nil
	deadline time.Time
	// remainingTime is what authentication and the waits for shares and memory have left of answerTimeout.
	remainingTime time.Duration
	input         Input // nil after limitWriteDeadline

	lookup lookup
	head   wire.Head
	loaded *loadedBody
	upload *Upload

	prefetch      *Prefetch
	earlyFetch    *bodyFetch
	beforeWaiting func()
}

var operationPool = sync.Pool{New: func() any { return &Operation{lookup: lookup{finished: make(chan error, 1)}} }}

// Begin admits a request that arrived at now, or refuses it with 429 or 503. The caller closes the Operation.
func (g *Gateway) Begin(tenant clustermap.Account, now time.Time) (*Operation, error) {
	counted, err := g.admission.admitRequest(tenant, now)
	if err != nil {
		return nil, err
	}
	operation := operationPool.Get().(*Operation)
	operation.gateway, operation.tenant, operation.counted, operation.deadline = g, tenant, counted, now.Add(answerTimeout)
	operation.remainingTime = time.Until(operation.deadline)
	return operation, nil
}

// restartDeadline follows the reading of a request's body, which does not count against answerTimeout.
func (o *Operation) restartDeadline() { o.deadline = time.Now().Add(o.remainingTime) }

// countWait keeps restartDeadline from returning the time since start. A request may have arrived whole,
// in the socket's buffer, before its body is read.
func (o *Operation) countWait(start time.Time) { o.remainingTime -= time.Since(start) }

// getMaxWait returns the longest wait for a share or for memory, which leaves as much time for the work.
func (o *Operation) getMaxWait(now time.Time) time.Duration { return max(o.deadline.Sub(now)/2, 0) }

// Close releases the operation's memory and its admission.
func (o *Operation) Close() {
	o.releaseBody()
	o.releaseUpload()
	o.gateway.admission.finishRequest(o.counted)
	o.lookup.encodedHead, o.prefetch, o.earlyFetch, o.beforeWaiting, o.input = nil, nil, nil, nil, nil
	o.head.Reset()
	operationPool.Put(o)
}

// setKey validates key and makes it the operation's index key.
func (o *Operation) setKey(key []byte) error {
	if err := ValidateKey(key); err != nil {
		return err
	}
	o.lookup.indexKey = wire.AppendIndexKey(o.lookup.indexKey[:0], o.tenant.ID, key)
	return nil
}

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
	time.Sleep(delay)
	return true
}
