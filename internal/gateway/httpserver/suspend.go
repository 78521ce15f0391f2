package httpserver

import "github.com/corvane/certkv/internal/platform/eventloop"

// Continuation is the rest of a handler that waits without a task. A stack and the messages of each waiting request
// would not fit the CPU's cache.
type Continuation interface {
	// StartWait has resume run as a task once the wait has ended.
	StartWait(resume func(*eventloop.Task))
	// FinishRequest sets the response. The exchange has another Task, and no longer the request's header or target.
	FinishRequest(exchange *Exchange)
}

// Suspend makes the server pass the exchange to continuation when the handler returns. Of the response, only AddField lasts.
func (e *Exchange) Suspend(continuation Continuation) { e.continuation = continuation }

// IsSuspended reports whether the handler has called Suspend.
func (e *Exchange) IsSuspended() bool { return e.continuation != nil }

// callHandler reports false if the exchange was suspended. Another task may then own it already.
func (e *Exchange) callHandler(headerErr error) (hasResponse bool) {
	if headerErr == nil {
		e.server.handler.ServeRequest(e)
	} else {
		e.server.handler.ServeError(e, headerErr)
	}
	if e.trimRequestHeader(headerErr != nil); !e.IsSuspended() {
		return true
	}
	e.suspendedFields = append(e.suspendedFields[:0], e.fields...)
	e.releaseMessages()
	e.continuation.StartWait(e.resume)
	return false
}

func (e *Exchange) runContinuation(task *eventloop.Task) {
	continuation := e.continuation
	e.Task, e.continuation = task, nil
	if !e.IsBatched() && e.streamed == nil {
		e.input.connection.Task = task
	}
	e.takeMessages()
	e.fields = append(e.fields, e.suspendedFields...)
	switch continuation.FinishRequest(e); {
	case e.streamed != nil:
		e.finishStreamed()
	case e.IsBatched():
		e.batch.completeOperation(e)
	case e.server.finishRequest(e, nil):
		e.server.serveRequests(e)
	}
}
