package httpapi

import (
	"bytes"
	"cmp"
	"net/http"

	"github.com/corvane/certkv/internal/encoding/atomicjson"
	"github.com/corvane/certkv/internal/encoding/batch"
	"github.com/corvane/certkv/internal/encoding/progress"
	"github.com/corvane/certkv/internal/encoding/stream"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/gateway/statuspage"
	"github.com/corvane/certkv/internal/gateway/workerskv"
)

// ServeRequest implements httpserver.Handler.
func (s *server) ServeRequest(exchange *httpserver.Exchange) {
	operation := httpio.BeginOperation(exchange, s.gateway)
	exchange.IsTimingRequested = len(exchange.GetField("X-Server-Timing")) > 0
	if err := s.route(exchange, operation, exchange.Target.Path); err != nil {
		writeError(exchange, err)
	}
	httpio.ShareRefusal(exchange, operation)
}

// GetAcceptRate implements httpserver.OverloadReporter.
func (s *server) GetAcceptRate() int { return s.gateway.GetAcceptRate() }

func (s *server) route(exchange *httpserver.Exchange, operation *gateway.Operation, path []byte) error {
	if err := httpio.MoveQueryToken(exchange); err != nil {
		return err
	} else if httpio.IsPreflight(exchange) {
		return httpio.ServePreflight(exchange, operation)
	}
	if bytes.HasPrefix(path, []byte(workerskv.PathPrefix)) {
		workerskv.Serve(exchange, operation, path)
		return nil
	}
	if err := cmp.Or(workerskv.RefuseSDK(exchange), httpio.ApplyTimeout(exchange, operation)); err != nil {
		return err
	}
	if bytes.HasPrefix(path, []byte(keyPathPrefix)) {
		serveTenant(exchange, operation, path)
		return nil
	}
	switch string(path) {
	case listPath, keyQueryPath, usagePath, changesPath, versionsPath, tokensPath, atomicjson.Path:
		serveTenant(exchange, operation, path)
		return nil
	case batch.Path:
		serveBatch(exchange, operation)
		return nil
	case stream.Path:
		return serveStream(exchange, operation)
	case "/healthz":
		exchange.AddField(progress.Header, []byte("1"))
		return httpio.WriteJSON(exchange, http.StatusOK, map[string]string{"status": "ok"})
	case "/readyz":
		if s.isStopping.Load() {
			return apierror.Errorf(apierror.KindUnavailable, "shutting_down", "the gateway is shutting down")
		}
		if err := s.gateway.CheckReadiness(); err != nil {
			return err
		}
		return httpio.WriteJSON(exchange, http.StatusOK, map[string]string{"status": "ready"})
	case "/metrics":
		return s.serveDiagnostics(exchange, operation, metricsRoute)
	}
	switch {
	case statuspage.HasPath(path):
		return statuspage.Serve(exchange, path)
	case bytes.HasPrefix(path, []byte("/v1/admin/")):
		return s.serveAdmin(exchange, operation, path)
	case bytes.HasPrefix(path, []byte("/debug/pprof/")):
		return s.serveDiagnostics(exchange, operation, profileRoute)
	}
	// 404 is reserved for absent keys, so that a wrong base URL cannot look like one.
	return apierror.Invalidf("path_unknown", "path %.200q is not part of the API", path)
}
