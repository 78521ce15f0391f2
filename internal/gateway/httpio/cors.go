package httpio

import (
	"net/http"

	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpserver"
)

// A browser sends no Authorization header with a preflight, so its tenant may be unknown. It then passes if any tenant
// allows the origin. That permits nothing by itself, because a gateway accepts no cookie or other ambient credential.
// The request that follows names its tenant, whose list decides.

// preflightMaxAge is in seconds. Chromium's limit is the same.
const preflightMaxAge = "7200"

func newOriginError(origin []byte) error {
	return apierror.Errorf(apierror.KindForbidden, "origin_forbidden", "Origin is %.200q, which is not among the tenant's allowed_origins", origin)
}

// shareResponse lets the page of origin read the response and all of its fields.
func shareResponse(exchange *httpserver.Exchange, origin []byte) {
	exchange.SetField("Access-Control-Allow-Origin", string(origin))
	exchange.SetField("Access-Control-Expose-Headers", "*")
	exchange.SetField("Vary", "Origin")
}

// IsPreflight reports whether a browser asks whether it may send a request.
func IsPreflight(exchange *httpserver.Exchange) bool {
	return string(exchange.Method) == http.MethodOptions && len(exchange.GetField("Access-Control-Request-Method")) > 0
}

// ServePreflight answers alike for every path.
func ServePreflight(exchange *httpserver.Exchange, operation *gateway.Operation) error {
	if token := GetBearerToken(exchange); token != nil {
		_, _ = operation.Authenticate(token) // The request itself reports a refusal, which the page can then read.
	}
	origin := exchange.GetField("Origin")
	if !operation.IsOriginAllowed(origin) {
		return newOriginError(origin)
	}
	shareResponse(exchange, origin)
	exchange.SetStatus(http.StatusNoContent)
	exchange.SetField("Access-Control-Allow-Methods", "GET, HEAD, PUT, POST, PATCH, DELETE")
	exchange.SetField("Access-Control-Allow-Headers", string(exchange.GetField("Access-Control-Request-Headers")))
	exchange.SetField("Access-Control-Max-Age", preflightMaxAge)
	return nil
}

// applyOrigin follows the authentication. The browser withholds the response from any other origin, but a write would
// have its effect, so one with a scoped token is refused.
func applyOrigin(exchange *httpserver.Exchange, operation *gateway.Operation) error {
	switch origin := exchange.GetField("Origin"); {
	case len(origin) == 0 || !operation.IsAuthenticated():
	case operation.IsOriginAllowed(origin):
		shareResponse(exchange, origin)
	case operation.HasScopedToken() && !exchange.IsGet() && !exchange.IsHead():
		return newOriginError(origin)
	}
	return nil
}

// ShareRefusal follows the handler. It lets a page read a refusal that has preceded Route.CheckRequest, such as that of
// an expired token.
func ShareRefusal(exchange *httpserver.Exchange, operation *gateway.Operation) {
	if exchange.GetStatus() < http.StatusBadRequest {
		return
	}
	if origin := exchange.GetField("Origin"); len(origin) > 0 && operation.IsOriginAllowed(origin) {
		shareResponse(exchange, origin)
	}
}
