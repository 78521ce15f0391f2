package httpapi

import (
	"bytes"
	"errors"
	"net/url"
	"strconv"
	"time"

	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/gateway/limits"
	"github.com/corvane/certkv/internal/gateway/readpath"
	"github.com/corvane/certkv/internal/gateway/watch"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

// watchedRead sets the response, or returns the watcher after whose notification it should run again. notify is nil for
// the last read. previous is the stopped watcher of the read before, or nil.
type watchedRead func(exchange *httpserver.Exchange, previous *watch.Watcher, notify func()) (*watch.Watcher, error)

// waitingRequest reads again after each possible change, and once more when its time is over.
type waitingRequest struct {
	tenantRequest
	exchange *httpserver.Exchange
	key      []byte // of the request's admission
	read     watchedRead
	endsAt   time.Time
	watcher  *watch.Watcher
	wait     *httpserver.Wait
}

// serveWithWait suspends the exchange if query has a wait, and read returns a watcher.
func (r *tenantRequest) serveWithWait(exchange *httpserver.Exchange, query url.Values, key []byte, read watchedRead) error {
	seconds, err := strconv.ParseUint(query.Get("wait"), 10, 16)
	switch {
	case !query.Has("wait"):
	case err != nil || seconds > limits.MaxWaitSeconds:
		return apierror.Invalidf("wait_invalid", "wait is %.100q; expected 0 to %d seconds", query.Get("wait"), limits.MaxWaitSeconds)
	case exchange.IsBatched():
		return apierror.Invalidf("wait_invalid", "an operation of a batch cannot wait; send it by itself, or on a stream")
	}
	endsAt := r.operation.GetWaitEnd(time.Duration(seconds) * time.Second)
	return (&waitingRequest{tenantRequest: *r, exchange: exchange, key: key, read: read, endsAt: endsAt}).readOrSuspend(seconds == 0)
}

func (w *waitingRequest) readOrSuspend(isLast bool) (err error) {
	var notify func()
	if !isLast {
		w.wait = w.exchange.NewWait(w.operation.Tenant.ID)
		notify = w.wait.Notify
	}
	if w.watcher, err = w.read(w.exchange, w.watcher, notify); w.watcher != nil {
		w.operation.Reader.ReleaseBodies()
		w.operation.ReleaseLeases()
		w.exchange.Suspend(w)
	}
	return err
}

// StartWait implements httpserver.Continuation.
func (w *waitingRequest) StartWait(resume eventloop.Work) { w.wait.Start(w.exchange, w.endsAt, resume) }

// FinishRequest implements httpserver.Continuation.
func (w *waitingRequest) FinishRequest(exchange *httpserver.Exchange) {
	w.watcher.Stop()
	w.operation.Task = exchange.Task
	w.wait.Finish(exchange, func(isOver bool) {
		if err := w.resumeRead(isOver || time.Now().After(w.endsAt)); !exchange.IsSuspended() {
			w.finishResponse(exchange, err)
		}
	})
}

func (w *waitingRequest) resumeRead(isLast bool) error {
	if w.operation.Resume(); w.exchange.IsDisconnected(w.exchange.Task) {
		return admission.ErrAbandoned
	}
	if err := w.operation.Readmit(w.key); err != nil {
		return err
	}
	return w.readOrSuspend(isLast)
}

// waitForKey answers once the key has a version outside of IfNoneMatch or is absent, or without that condition once it exists.
func (r *tenantRequest) waitForKey(exchange *httpserver.Exchange, query url.Values, request readpath.GetRequest, get httpio.Get) error {
	request.Key = bytes.Clone(request.Key)
	reader := &r.operation.Reader
	return r.serveWithWait(exchange, query, request.Key, func(exchange *httpserver.Exchange, _ *watch.Watcher, notify func()) (*watch.Watcher, error) {
		if notify == nil {
			return nil, setGetResponse(exchange, &get, reader.GetAndWait(request))
		}
		result, watcher := reader.GetAndWatch(request, notify)
		isUnchanged := result.Err == nil && request.IfNoneMatch.Contains(result.Head.Version)
		if isUnchanged || !request.IfNoneMatch.IsPresent && errors.Is(result.Err, apierror.ErrNotFound) {
			return watcher, nil
		}
		watcher.Stop()
		return nil, setGetResponse(exchange, &get, result)
	})
}
