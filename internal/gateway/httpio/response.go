package httpio

import (
	"encoding/json"
	"net/http"

	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpserver"
)

// JSONContentType is the type of every response that is not a value.
const JSONContentType = "application/json"

// SetFailureStatus sets the status of a JSON response, with the headers that the status requires.
func SetFailureStatus(exchange *httpserver.Exchange, status int) {
	exchange.SetStatus(status)
	exchange.SetContentType(JSONContentType)
	switch status {
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		exchange.SetField("Retry-After", "1")
	case http.StatusUnauthorized:
		exchange.SetField("WWW-Authenticate", "Bearer")
	}
}

// WriteJSON sets the response to content.
func WriteJSON(exchange *httpserver.Exchange, status int, content any) error {
	exchange.SetStatus(status)
	exchange.SetContentType(JSONContentType)
	encoded, err := json.Marshal(content)
	exchange.SetBody(append(encoded, '\n'))
	return err
}

// RefuseMethod returns the error for a method that is not in the list allowed.
func RefuseMethod(exchange *httpserver.Exchange, allowed string) error {
	exchange.SetField("Allow", allowed)
	return apierror.Errorf(apierror.KindMethodUnsupported, "method_not_allowed", "method is %.20q; expected %s", exchange.Method, allowed)
}
