// Package batchclient coalesces concurrent requests on POST /v1/batch, as the TypeScript client does, for the Go tests.
package batchclient

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/encoding/batch"
)

// maxQueueDelay bounds how long slow requests in flight delay the next batch.
const maxQueueDelay = time.Millisecond

// Transport is an http.RoundTripper that sends concurrent operations on keys in batches. It never repeats an operation
// that may have taken effect. Of an httptrace.ClientTrace it calls GotConn, once for each connection that may have carried it.
type Transport struct {
	base        http.RoundTripper
	directLimit int

	mutex  sync.Mutex
	queues map[destination]*queue
}

type queue struct {
	destination
	inFlightCount int       // of HTTP requests
	unsent        *outgoing // may be nil
}

// NewTransport returns a transport that sends a request by itself while fewer than directLimit are in flight to its gateway.
func NewTransport(base http.RoundTripper, directLimit int) *Transport {
	return &Transport{base: base, directLimit: directLimit, queues: map[destination]*queue{}}
}

// RoundTrip implements http.RoundTripper.
func (t *Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	target, ok := findDestination(request)
	if !ok {
		return t.base.RoundTrip(request)
	}
	if q := t.tryStartDirect(target); q != nil {
		defer t.finishRequest(q)
		return t.base.RoundTrip(request)
	}
	header, ok := encodeHeader(request, target.basePath)
	if !ok {
		return t.base.RoundTrip(request)
	}
	c := &call{ctx: request.Context(), frame: batch.Frame{Header: header}, results: make(chan result, 1)}
	if request.ContentLength > 0 {
		c.frame.Body = make([]byte, request.ContentLength)
		_, err := io.ReadFull(request.Body, c.frame.Body)
		if err := errors.Join(err, request.Body.Close()); err != nil {
			return nil, err
		}
	}
	response, err := t.enqueueCall(target, c).waitForResult(c)
	if !errors.Is(err, errNotBatched) {
		return response, err
	}
	if request = request.WithContext(c.ctx); request.ContentLength > 0 {
		request.Body = io.NopCloser(bytes.NewReader(c.frame.Body))
	}
	return t.base.RoundTrip(request)
}

func (t *Transport) getQueueLocked(target destination) *queue {
	q := t.queues[target]
	if q == nil {
		q = &queue{destination: target}
		t.queues[target] = q
	}
	return q
}

// tryStartDirect returns nil if a request has to join a batch.
func (t *Transport) tryStartDirect(target destination) *queue {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	q := t.getQueueLocked(target)
	if q.inFlightCount >= t.directLimit {
		return nil
	}
	q.inFlightCount++
	return q
}

func (t *Transport) enqueueCall(target destination, c *call) *outgoing {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	q, size := t.getQueueLocked(target), c.frame.GetSize()
	if q.unsent != nil && q.unsent.byteCount+size > batch.MaxRequestBytes {
		t.flushLocked(q)
	}
	if q.unsent == nil {
		q.unsent = newOutgoing(time.AfterFunc(maxQueueDelay, func() {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			t.flushLocked(q)
		}))
	}
	joined := q.unsent
	joined.calls, joined.byteCount = append(joined.calls, c), joined.byteCount+size
	joined.referenceCount.Add(1)
	if len(joined.calls) == batch.MaxOperations || q.inFlightCount < t.directLimit {
		t.flushLocked(q)
	}
	return joined
}

func (t *Transport) flushLocked(q *queue) {
	flushed := q.unsent
	if flushed == nil {
		return
	}
	flushed.flushTimer.Stop()
	flushed.releaseReference()
	q.unsent = nil
	q.inFlightCount++
	go func() {
		defer t.finishRequest(q)
		flushed.sendCalls(t.base, q.destination)
	}()
}

func (t *Transport) finishRequest(q *queue) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if q.inFlightCount--; q.inFlightCount < t.directLimit {
		t.flushLocked(q)
	}
	if q.inFlightCount == 0 && q.unsent == nil {
		delete(t.queues, q.destination)
	}
}

func reportConnections(ctx context.Context, count int32) {
	if trace := httptrace.ContextClientTrace(ctx); trace != nil && trace.GotConn != nil {
		for range count {
			trace.GotConn(httptrace.GotConnInfo{})
		}
	}
}
