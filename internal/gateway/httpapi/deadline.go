package httpapi

import (
	"errors"

	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/gateway/writepath"
)

// parseWriteOptions adds the deadline, which only the native API issues.
func parseWriteOptions(headers *fasthttp.RequestHeader) (writepath.Options, error) {
	options, err := httpio.ParseWriteOptions(headers)
	options.Deadline = headers.Peek(httpio.DeadlineHeader)
	return options, err
}

func isDeadlineRequested(headers *fasthttp.RequestHeader) bool {
	return len(headers.Peek("X-Renew-Deadline")) > 0
}

// issueDeadline adds a new deadline to the response, if the request asks for one or failed for lack of one.
func (r *tenantRequest) issueDeadline(exchange *httpserver.Exchange, err error) {
	isRefused := errors.Is(err, writepath.ErrDeadlineRequired) || errors.Is(err, writepath.ErrDeadlineExpired)
	if isRefused || r.isDeadlineRequested {
		exchange.Response.Header.SetBytesV(httpio.DeadlineHeader, r.operation.IssueDeadline())
	}
}
