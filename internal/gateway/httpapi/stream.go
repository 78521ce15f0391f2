package httpapi

import (
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/httpserver"
)

// serveStream only opens the stream. Its token permits nothing else: it keeps strangers from holding the gateway's
// memory. The server passes each of the stream's requests to ServeRequest, with a token of its own.
func serveStream(exchange *httpserver.Exchange, operation *gateway.Operation) error {
	grant, err := operation.Authenticate(httpio.GetBearerToken(exchange))
	if err != nil {
		return err
	}
	if _, err := streamRoute.CheckRequest(exchange); err != nil {
		return err
	}
	if err := exchange.SetStream(grant.Tenant.ID); err != nil {
		return apierror.Invalidf("upgrade_invalid", "%v", err)
	}
	return nil
}
