package httpapi

import (
	"errors"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/gateway/limits"
	"github.com/corvane/certkv/internal/gateway/readpath"
	"github.com/corvane/certkv/internal/gateway/watch"
)

// wait is the state of a request that reads again after each possible change, and once more when its time is over.
type wait struct {
	exchange   *httpserver.Exchange
	operation  *gateway.Operation
	endsAt     time.Time
	isOver     bool
	isNotified *atomic.Bool // of the current watcher
}

// parseWait returns a wait that is over if query asks for none.
func parseWait(exchange *httpserver.Exchange, operation *gateway.Operation, query url.Values) (wait, error) {
	if !query.Has("wait") {
		return wait{isOver: true}, nil
	}
	seconds, err := strconv.ParseUint(query.Get("wait"), 10, 16)
	switch {
	case err != nil || seconds > limits.MaxWaitSeconds:
		return wait{}, apierror.Invalidf("wait_invalid", "wait is %.100q; expected 0 to %d seconds", query.Get("wait"), limits.MaxWaitSeconds)
	case exchange.IsBatched():
		return wait{}, apierror.Invalidf("wait_invalid", "an operation of a batch cannot wait; send it by itself, or on a stream")
	}
	return wait{exchange: exchange, operation: operation, endsAt: operation.GetWaitEnd(time.Duration(seconds) * time.Second), isOver: seconds == 0}, nil
}

// newNotifier returns the function for the next watcher. A late call wakes a task that may have another request by then,
// which is harmless.
func (w *wait) newNotifier() func() {
	isNotified, task := new(atomic.Bool), w.exchange.Task
	w.isNotified = isNotified
	return func() {
		isNotified.Store(true)
		task.Wake()
	}
}

// waitForChange stops watcher. key is that of the request's admission.
func (w *wait) waitForChange(watcher *watch.Watcher, key []byte) error {
	w.operation.Reader.ReleaseBodies()
	w.operation.ReleaseLeases()
	w.isOver = !w.exchange.WaitForEvent(w.endsAt, w.isNotified.Load) || time.Now().After(w.endsAt)
	if watcher.Stop(); w.exchange.IsDisconnected(w.exchange.Task) {
		return admission.ErrAbandoned
	}
	return w.operation.Resume(key)
}

// waitForKey is a get that returns once the key has a version outside of IfNoneMatch or is absent, or without that
// condition once it exists.
func (w *wait) waitForKey(request readpath.GetRequest) readpath.GetResult {
	for !w.isOver {
		result, watcher := w.operation.Reader.GetAndWatch(request, w.newNotifier())
		if watcher == nil {
			return result
		}
		isUnchanged := result.Err == nil && request.IfNoneMatch.Contains(result.Head.Version)
		if !isUnchanged && (request.IfNoneMatch.IsPresent || !errors.Is(result.Err, apierror.ErrNotFound)) {
			watcher.Stop()
			return result
		}
		if err := w.waitForChange(watcher, request.Key); err != nil {
			return readpath.GetResult{Err: err}
		}
	}
	return w.operation.Reader.GetAndWait(request)
}
