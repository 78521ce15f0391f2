// Package httpio holds the HTTP handling that the gateway's APIs share: connections, request bodies,
// parameters and response encoding.
package httpio

import (
	"time"

	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/internal/clustermap"
	"github.com/corvane/certkv/internal/gateway"
)

// Connection is what a dispatched connection offers to the handler of its request.
type Connection interface {
	gateway.Input
	// TakePrefetch returns the request's prefetch, or nil.
	TakePrefetch() *gateway.Prefetch
	// TakeEarlyPut returns the request's early put, or nil.
	TakeEarlyPut() *gateway.EarlyPut
	// TakeCharge reports, once, that the request was charged to its tenant's share.
	TakeCharge() bool
	// DrainOnClose makes the connection discard its input for a short time before it closes.
	DrainOnClose()
}

// GetRequestCost returns the fixed cost of a request.
func GetRequestCost(header *fasthttp.RequestHeader) gateway.Cost {
	if header.IsGet() || header.IsHead() {
		return gateway.ReadCost
	}
	return gateway.GetWriteCost(header.ContentLength())
}

// BeginOperation admits a request, within its tenant's share. The caller passes the result to CloseAfterResponse.
func BeginOperation(core *gateway.Gateway, ctx *fasthttp.RequestCtx, tenant clustermap.Account) (*gateway.Operation, error) {
	var prefetch *gateway.Prefetch
	isCharged := false
	connection, ok := ctx.Conn().(Connection)
	if ok {
		prefetch, isCharged = connection.TakePrefetch(), connection.TakeCharge()
	}
	if prefetch != nil && prefetch.Refusal != nil {
		return nil, prefetch.Refusal
	}
	operation, err := core.Begin(tenant, ctx.Time())
	if err != nil {
		return nil, err
	}
	operation.UsePrefetch(prefetch)
	operation.UseInput(connection)
	if isCharged {
		return operation, nil
	}
	if err := operation.WaitForRequestShare(GetRequestCost(&ctx.Request.Header)); err != nil {
		operation.Close()
		return nil, err
	}
	return operation, nil
}

// GetArrivalTime returns a time before the arrival of what has been read of the request.
func GetArrivalTime(ctx *fasthttp.RequestCtx) time.Time {
	if connection, ok := ctx.Conn().(Connection); ok {
		return connection.GetArrivalTime()
	}
	return ctx.Time()
}

// TakeEarlyPut returns the put that was started for the request, or nil.
func TakeEarlyPut(ctx *fasthttp.RequestCtx) *gateway.EarlyPut {
	if connection, ok := ctx.Conn().(Connection); ok {
		return connection.TakeEarlyPut()
	}
	return nil
}

// DrainOnClose lets a client that is still sending read the response before its connection closes.
func DrainOnClose(ctx *fasthttp.RequestCtx) {
	if connection, ok := ctx.Conn().(Connection); ok {
		connection.DrainOnClose()
	}
}

// PrepareConnection is called between a handler and the sending of its response.
func PrepareConnection(ctx *fasthttp.RequestCtx) {
	// A handler may have refused the request without reading its body.
	length := ctx.Request.Header.ContentLength()
	if ctx.Response.StatusCode() >= fasthttp.StatusBadRequest && (length > prefetchedBodyBytes || length == ChunkedLength) {
		ctx.SetConnectionClose()
		DrainOnClose(ctx)
	}
	if connection, ok := ctx.Conn().(Connection); ok {
		connection.TakePrefetch() // an unused one must not serve a later request
	}
}
