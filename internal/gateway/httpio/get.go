package httpio

import (
	"sync"
	"time"

	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/gateway/readpath"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

// Get is a get of either API. It has what the response needs of the request's header, which a waiting get gives up.
type Get struct {
	Operation *gateway.Operation
	Request   readpath.GetRequest
	// Respond sets the response.
	Respond func(*httpserver.Exchange, *Get, readpath.GetResult)
	// IfMatchText and RangeText are for error messages.
	IfMatchText, RangeText string
	IsDeadlineRequested    bool
	// ConfirmationEnd, unless zero, is the end of the token's confirmation, which the client has asked for.
	ConfirmationEnd time.Time
}

// suspendedGet is the httpserver.Continuation of a Get.
type suspendedGet struct {
	Get
	key      []byte
	result   readpath.GetResult
	resume   func(*eventloop.Task)
	onResult readpath.Continuation // takeResult, bound once
}

var suspendedGetPool = sync.Pool{New: func() any { return new(suspendedGet) }}

// StartGet suspends the exchange until the reader has the result of get.
func StartGet(exchange *httpserver.Exchange, get Get) {
	suspended := suspendedGetPool.Get().(*suspendedGet)
	if suspended.onResult == nil {
		suspended.onResult = suspended.takeResult
	}
	suspended.Get, suspended.key = get, append(suspended.key[:0], get.Request.Key...)
	suspended.Request.Key = suspended.key
	exchange.Suspend(suspended)
}

// StartWait implements httpserver.Continuation.
func (g *suspendedGet) StartWait(resume func(*eventloop.Task)) {
	g.resume = resume
	g.Operation.Reader.Get(&g.Request, g.onResult)
}

func (g *suspendedGet) takeResult(task *eventloop.Task, result readpath.GetResult) {
	g.result = result
	g.resume(task)
}

// FinishRequest implements httpserver.Continuation.
func (g *suspendedGet) FinishRequest(exchange *httpserver.Exchange) {
	g.Respond(exchange, &g.Get, g.result)
	g.Get, g.result, g.resume = Get{}, readpath.GetResult{}, nil
	suspendedGetPool.Put(g)
}
