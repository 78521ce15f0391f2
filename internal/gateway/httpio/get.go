package httpio

import (
	"time"

	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/gateway/readpath"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

// Get is a get of either API. It has what the response needs of the request's header, which a waiting get gives up.
type Get struct {
	// Respond sets the response.
	Respond             func(*httpserver.Exchange, *Get, readpath.GetResult)
	IsDeadlineRequested bool
	// ConfirmationEnd, unless zero, is the end of the token's confirmation, which the client has asked for.
	ConfirmationEnd time.Time
	// IfMatchText and RangeText are for error messages.
	IfMatchText, RangeText string
	// Operation is set by SuspendGet.
	Operation *gateway.Operation
}

// holder is the httpserver.Holder of a request in either API, and the httpserver.Continuation of a get.
//
// A get runs SuspendGet in its handler, StartWait once that has returned, RunTask once it is admitted, and FinishRequest
// once the index has answered. Between these steps it has no task.
type holder struct {
	get     Get
	resume  eventloop.Work
	refusal error // of the get's admission
	gateway.Operation
}

// BeginOperation returns the operation of a new request. The server closes it.
func BeginOperation(exchange *httpserver.Exchange, core *gateway.Gateway) *gateway.Operation {
	h, isRecycled := exchange.GetHolder().(*holder)
	if !isRecycled {
		h = new(holder)
	}
	exchange.SetHolder(h)
	h.Begin(core, exchange.Task, exchange, exchange.StartedAt)
	return &h.Operation
}

func getOperation(exchange *httpserver.Exchange) *gateway.Operation {
	return &exchange.GetHolder().(*holder).Operation
}

// SuspendGet follows StartAdmission. It suspends the exchange until the index has answered, unless it returns an error.
func SuspendGet(exchange *httpserver.Exchange, request *readpath.GetRequest, get *Get) error {
	h := exchange.GetHolder().(*holder)
	if err := h.Reader.PrepareGet(request); err != nil {
		return err
	}
	h.get = *get
	h.get.Operation = &h.Operation
	exchange.Suspend(h)
	return nil
}

// StartWait implements httpserver.Continuation.
func (h *holder) StartWait(resume eventloop.Work) {
	if h.resume = resume; !h.EnterBacklog(h) {
		h.RunTask(h.Task)
	}
}

// RunTask sends the lookup of a get that has left the backlog, or needed none.
func (h *holder) RunTask(task *eventloop.Task) {
	h.Task = task
	if h.refusal = h.FinishAdmission(); h.refusal == nil {
		h.Reader.StartLookup(h.resume)
	} else {
		task.GetLoop().Start(h.resume)
	}
}

// FinishRequest implements httpserver.Continuation.
func (h *holder) FinishRequest(exchange *httpserver.Exchange) {
	h.Task = exchange.Task
	result := readpath.GetResult{Err: h.refusal}
	if h.refusal == nil {
		result = h.Reader.FinishGet()
	}
	h.get.Respond(exchange, &h.get, result)
}
