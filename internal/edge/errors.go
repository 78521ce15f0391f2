package edge

import (
	"errors"
	"net/http"

	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/transport"
)

// describeFailure keeps the API's promise that only 504 leaves the outcome of a write open. A status that is not from
// a gateway says nothing about the key, and becomes 503.
func describeFailure(err error) (status int, failure *apierror.Error) {
	if errors.Is(err, transport.ErrOutcomeUnknown) {
		return http.StatusGatewayTimeout, &apierror.Error{Kind: apierror.KindOutcomeUnknown, Code: "outcome_unknown", Message: err.Error()}
	}
	if refusal, isRefusal := errors.AsType[*transport.Error](err); isRefusal && refusal.Code != "" {
		return refusal.StatusCode, &apierror.Error{Code: refusal.Code, Message: refusal.Message}
	}
	failure = apierror.Classify(err)
	return httpio.GetStatus(failure), failure
}

func setFailureStatus(exchange *fasthttp.RequestCtx, status int) {
	exchange.SetStatusCode(status)
	if status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests {
		exchange.Response.Header.Set("Retry-After", "1")
	}
}
