package httpapi

import (
	"errors"

	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/gateway/writepath"
)

// parseWriteOptions adds the deadline, which only the native API issues.
func parseWriteOptions(headers *httpserver.RequestHeader) (writepath.Options, error) {
	options, err := httpio.ParseWriteOptions(headers)
	options.Deadline = headers.GetField(httpio.DeadlineHeader)
	return options, err
}

func isDeadlineRequested(headers *httpserver.RequestHeader) bool {
	return len(headers.GetField("X-Renew-Deadline")) > 0
}

// issueDeadline adds a new deadline to the response, if the request asks for one or failed for lack of one.
func (r *tenantRequest) issueDeadline(exchange *httpserver.Exchange, err error) {
	isRefused := errors.Is(err, writepath.ErrDeadlineRequired) || errors.Is(err, writepath.ErrDeadlineExpired)
	if isRefused || r.isDeadlineRequested {
		exchange.AddField(httpio.DeadlineHeader, r.operation.IssueDeadline())
	}
}
