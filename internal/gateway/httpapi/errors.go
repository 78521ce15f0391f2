package httpapi

import (
	"encoding/json"
	"errors"
	"net"
	"os"
	"strings"

	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/limits"
)

// ServeError implements httpserver.Handler.
func (*server) ServeError(exchange *httpserver.Exchange, err error) {
	if netErr, ok := errors.AsType[net.Error](err); ok && netErr.Timeout() {
		writeError(exchange, inflight.NewUploadError(0, os.ErrDeadlineExceeded))
		return
	}
	if _, ok := errors.AsType[*fasthttp.ErrSmallBuffer](err); ok {
		writeError(exchange, apierror.Invalidf("headers_too_long", "the request line and headers exceed the limit of %d bytes; the limit of a key is %d", httpserver.MaxHeaderBytes, limits.MaxKeySize))
		return
	}
	if errors.Is(err, httpserver.ErrTooManyFields) {
		writeError(exchange, apierror.Invalidf("headers_too_long", "%v", err))
		return
	}
	cause, _, _ := strings.Cut(err.Error(), ": buffer size=") // what follows quotes the request, with its token
	writeError(exchange, apierror.Invalidf("request_malformed", "the request cannot be read: %.200s", cause))
}

// errorCodeHeader lets a client tell a gateway's 404 or 503 from a proxy's, which says nothing about the key.
const errorCodeHeader = "X-Certkv-Error"

// These errors can be most of the responses, so each is encoded once.
var (
	notFoundBody   = encodeError(apierror.ErrNotFound)
	errNotStarted  = apierror.Classify(admission.ErrNotStarted)
	notStartedBody = encodeError(errNotStarted)
)

func encodeError(failure *apierror.Error) []byte {
	encoded, _ := json.Marshal(map[string]*apierror.Error{"error": failure}) // strings always encode
	return encoded
}

func writeError(exchange *httpserver.Exchange, err error) {
	failure := apierror.Classify(err)
	httpio.SetFailureStatus(exchange, httpio.GetStatus(failure))
	exchange.SetField(errorCodeHeader, failure.Code)
	if errors.Is(err, apierror.ErrResultStored) {
		exchange.SetField("X-Result-Stored", "1")
	}
	if checks, ok := errors.AsType[*failedChecksError](err); ok {
		encoded, _ := json.Marshal(checks) // Its keys were decoded from JSON.
		exchange.SetBody(encoded)
		return
	}
	switch failure {
	case apierror.ErrNotFound:
		exchange.SetBody(notFoundBody)
	case errNotStarted:
		exchange.SetBody(notStartedBody)
	default:
		exchange.SetBody(encodeError(failure))
	}
}
