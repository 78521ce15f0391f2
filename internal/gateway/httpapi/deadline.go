package httpapi

import (
	"errors"

	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/httpserver"
)

// parseWriteOptions adds the deadline, which only the native API issues.
func parseWriteOptions(headers *fasthttp.RequestHeader) (gateway.WriteOptions, error) {
	options, err := httpio.ParseWriteOptions(headers)
	options.Deadline = headers.Peek(httpio.DeadlineHeader)
	return options, err
}

func isRenewalRequested(headers *fasthttp.RequestHeader) bool {
	return len(headers.Peek("X-Renew-Deadline")) > 0
}

// renewDeadline adds a new deadline to the response, if the request asks for one or failed for lack of one.
func (r *tenantRequest) renewDeadline(ctx *httpserver.Exchange, err error) {
	isRefused := errors.Is(err, gateway.ErrDeadlineRequired) || errors.Is(err, gateway.ErrDeadlineExpired)
	if isRefused || r.isRenewalRequested {
		ctx.Response.Header.SetBytesV(httpio.DeadlineHeader, r.gateway.IssueDeadline(r.tenantID))
	}
}
