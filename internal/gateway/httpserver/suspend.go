package httpserver

import "github.com/corvane/certkv/internal/platform/eventloop"

// Continuation is the rest of a handler that waits without a task. A stack and the messages of each waiting request
// would not fit the CPU's cache.
type Continuation interface {
	// StartWait has resume started on the loop once the wait has ended.
	StartWait(resume eventloop.Work)
	// FinishRequest sets the response, or calls Suspend again. The exchange has another Task, and no longer the request's header.
	FinishRequest(exchange *Exchange)
}

// Suspend makes the server pass the exchange to continuation when the handler returns. Of the response, only the fields last.
func (e *Exchange) Suspend(continuation Continuation) { e.continuation = continuation }

// IsSuspended reports whether the handler has called Suspend.
func (e *Exchange) IsSuspended() bool { return e.continuation != nil }

// callHandler reports false if the exchange was suspended. Another task may then own it already.
func (e *Exchange) callHandler(headerErr error) (hasResponse bool) {
	if headerErr == nil {
		e.readTrace()
		e.server.handler.ServeRequest(e)
	} else {
		e.server.handler.ServeError(e, headerErr)
	}
	if e.releaseRequestHeader(headerErr != nil); !e.IsSuspended() {
		return true
	}
	e.startSuspension()
	return false
}

func (e *Exchange) startSuspension() {
	e.suspendedFields = append(e.suspendedFields[:0], e.fieldText...)
	e.releaseMessages()
	e.continuation.StartWait((*resumedExchange)(e))
}

// resumedExchange is an Exchange whose wait has ended.
type resumedExchange Exchange

// RunTask implements eventloop.Work.
func (resumed *resumedExchange) RunTask(task *eventloop.Task) {
	e := (*Exchange)(resumed)
	continuation := e.continuation
	e.Task, e.continuation = task, nil
	if !e.IsBatched() && e.streamed == nil {
		e.input.connection.Task = task
	}
	e.takeMessages()
	e.fieldText = append(e.fieldText, e.suspendedFields...)
	switch continuation.FinishRequest(e); {
	case e.IsSuspended():
		e.startSuspension()
	case e.streamed != nil:
		e.finishStreamed()
	case e.IsBatched():
		e.batch.completeOperation(e)
	case e.server.finishRequest(e, nil):
		e.server.serveRequests(e)
	}
}
