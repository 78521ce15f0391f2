package httpapi

import (
	"bytes"
	"net/http"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/encoding/batch"
	"github.com/corvane/certkv/internal/encoding/progress"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/gateway/statuspage"
	"github.com/corvane/certkv/internal/gateway/workerskv"
)

// ServeRequest implements httpserver.Handler.
func (s *server) ServeRequest(ctx *httpserver.Exchange) {
	operation := s.gateway.Begin(ctx.Task, ctx, ctx.StartedAt)
	ctx.Holder, ctx.IsTimingRequested = operation, len(ctx.Request.Header.Peek("X-Server-Timing")) > 0
	if err := s.route(ctx, operation, ctx.Target.Path); err != nil {
		writeError(ctx, err)
	}
}

func (s *server) route(ctx *httpserver.Exchange, operation *gateway.Operation, path []byte) error {
	if bytes.HasPrefix(path, []byte(workerskv.PathPrefix)) {
		workerskv.Serve(ctx, operation, path)
		return nil
	}
	if err := workerskv.RefuseSDK(ctx); err != nil {
		return err
	}
	if bytes.HasPrefix(path, []byte(keyPathPrefix)) {
		return serveTenant(ctx, operation, path)
	}
	switch string(path) {
	case listPath, keyQueryPath, usagePath:
		return serveTenant(ctx, operation, path)
	case batch.Path:
		serveBatch(ctx, operation)
		return nil
	case "/healthz":
		if s.gateway.Maps.Get().HasFeatureLevel(release.FeatureLevel2) {
			ctx.AddField(progress.Header, []byte("1"))
		}
		return httpio.WriteJSON(ctx, http.StatusOK, map[string]string{"status": "ok"})
	case "/readyz":
		if s.isStopping.Load() {
			return apierror.Errorf(apierror.KindUnavailable, "shutting_down", "the gateway is shutting down")
		}
		if err := s.gateway.CheckReadiness(); err != nil {
			return err
		}
		return httpio.WriteJSON(ctx, http.StatusOK, map[string]string{"status": "ready"})
	case "/metrics":
		return s.serveDiagnostics(ctx, operation, metricsRoute)
	}
	switch {
	case statuspage.HasPath(path):
		return statuspage.Serve(ctx, path)
	case bytes.HasPrefix(path, []byte("/v1/admin/")):
		return s.serveAdmin(ctx, operation, path)
	case bytes.HasPrefix(path, []byte("/debug/pprof/")):
		return s.serveDiagnostics(ctx, operation, profileRoute)
	}
	// 404 is reserved for absent keys, so that a wrong base URL cannot look like one.
	return apierror.Invalidf("path_unknown", "path %.200q is not part of the API", path)
}
