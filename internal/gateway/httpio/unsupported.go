package httpio

import (
	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpserver"
)

// DeadlineHeader carries the deadline of a native write.
const DeadlineHeader = "X-Write-Deadline"

// RefuseHeaders fails if the request has one of names. Ignoring it would apply a write that the sender meant to restrict.
func RefuseHeaders(ctx *httpserver.Exchange, names ...string) error {
	for _, name := range names {
		if values := ctx.Request.Header.PeekAll(name); len(values) > 0 {
			return apierror.Invalidf("header_unsupported", "%s is %.100q, but this route cannot apply it", name, values[0])
		}
	}
	return nil
}

// RefuseWriteOptions fails if a write of several keys has a header that applies to one.
func RefuseWriteOptions(ctx *httpserver.Exchange) error {
	return RefuseHeaders(ctx, fasthttp.HeaderIfMatch, fasthttp.HeaderIfNoneMatch, "Idempotency-Key", DeadlineHeader)
}

// RefuseBody fails unless the body is empty. alternative names the request that takes one.
func RefuseBody(ctx *httpserver.Exchange, alternative string) error {
	if _, err := ReadBody(ctx, 0); err != nil {
		return apierror.Invalidf("body_invalid", "the %s request has a body; expected none, or %s", ctx.Method(), alternative)
	}
	return nil
}
