package httpio

import (
	"errors"
	"strconv"
	"time"

	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpserver"
)

// TimeoutHeader has the milliseconds after which the client no longer waits for the response.
const TimeoutHeader = "X-Timeout-Ms"

// ApplyTimeout passes the request's TimeoutHeader, if it has one, to operation.
func ApplyTimeout(exchange *httpserver.Exchange, operation *gateway.Operation) error {
	text := exchange.GetField(TimeoutHeader)
	if len(text) == 0 {
		return nil
	}
	milliseconds, err := strconv.ParseUint(string(text), 10, 32) // A larger number yields the maximum.
	if errors.Is(err, strconv.ErrSyntax) {
		return apierror.Invalidf("timeout_invalid", "%s is %.100q; expected a whole number of milliseconds", TimeoutHeader, text)
	}
	operation.SetTimeout(time.Duration(milliseconds) * time.Millisecond)
	return nil
}
