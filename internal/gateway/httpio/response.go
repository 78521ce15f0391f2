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
func SetFailureStatus(ctx *httpserver.Exchange, status int) {
	ctx.SetStatusCode(status)
	ctx.SetContentType(JSONContentType)
	switch status {
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		ctx.Response.Header.Set("Retry-After", "1")
	case http.StatusUnauthorized:
		ctx.Response.Header.Set("WWW-Authenticate", "Bearer")
	}
}

// WriteJSON sets the response to content.
func WriteJSON(ctx *httpserver.Exchange, status int, content any) error {
	ctx.SetStatusCode(status)
	ctx.SetContentType(JSONContentType)
	return json.NewEncoder(ctx).Encode(content)
}

// RefuseMethod returns the error for a method that is not in the list allowed.
func RefuseMethod(ctx *httpserver.Exchange, allowed string) error {
	ctx.Response.Header.Set("Allow", allowed)
	return apierror.Errorf(apierror.KindMethodUnsupported, "method_not_allowed", "method is %.20q; expected %s", ctx.Method(), allowed)
}
