package httpapi

import (
	"net/http"
	"net/url"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/internal/clustermap"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/httpio"
)

const (
	keyPathPrefix = "/v1/keys/"
	listPath      = "/v1/keys"
	// keyQueryPath takes the key as a parameter, for keys such as ".." that URL parsers rewrite in a path.
	keyQueryPath = "/v1/key"
	usagePath    = "/v1/usage"
)

func (s *server) authenticateTenant(ctx *fasthttp.RequestCtx, now time.Time) (clustermap.Grant, error) {
	grant, err := s.gateway.Authenticate(httpio.GetBearerToken(&ctx.Request.Header), now)
	if err == nil && grant.IsAdmin() {
		err = gateway.Errorf(http.StatusForbidden, "tenant_token_required", "token %s is an admin token; expected a tenant's token", grant.TokenID)
	}
	return grant, err
}

// serveTenant writes its own errors, so that it can record the status.
func (s *server) serveTenant(ctx *fasthttp.RequestCtx, path []byte) error {
	kind := gateway.KindWrite
	if string(path) == listPath {
		kind = gateway.KindList
	} else if ctx.IsGet() || ctx.IsHead() {
		kind = gateway.KindRead
	}
	grant, err := s.authenticateTenant(ctx, ctx.Time())
	if err == nil {
		err = s.runOperation(ctx, grant, path)
		s.renewDeadline(ctx, grant.Tenant.ID, err)
	}
	if err != nil {
		writeError(ctx, err)
	}
	s.gateway.RecordRequest(kind, ctx.Response.StatusCode(), time.Since(ctx.Time()))
	return nil
}

func (s *server) runOperation(ctx *fasthttp.RequestCtx, grant clustermap.Grant, path []byte) error {
	operation, err := httpio.BeginOperation(s.gateway, ctx, grant.Tenant)
	if err != nil {
		return err
	}
	defer httpio.CloseAfterResponse(ctx, operation)
	query, err := httpio.ParseQuery(ctx)
	if err != nil {
		return err
	}
	switch string(path) {
	case listPath:
		return serveList(ctx, operation, query)
	case usagePath:
		return serveUsage(ctx, operation, grant.Tenant)
	}
	key, err := parseKey(&ctx.Request.Header, path, query)
	if err != nil {
		return err
	}
	switch {
	case ctx.IsGet() || ctx.IsHead():
		return serveGet(ctx, operation, key)
	case ctx.IsPut():
		return servePut(ctx, operation, grant, key, query)
	case ctx.IsDelete():
		return serveDelete(ctx, operation, grant, key)
	}
	return httpio.RefuseMethod(ctx, "GET, HEAD, PUT, DELETE")
}

// parseKey takes keyQueryPath or a path with keyPathPrefix.
func parseKey(header *fasthttp.RequestHeader, path []byte, query url.Values) ([]byte, error) {
	if string(path) == keyQueryPath {
		return []byte(query.Get("key")), httpio.CheckParameters(query, "key", "ttl", "expires_at")
	}
	if err := httpio.CheckParameters(query, "ttl", "expires_at"); err != nil {
		return nil, err
	}
	return httpio.DecodeKey(header, path[len(keyPathPrefix):])
}

func serveUsage(ctx *fasthttp.RequestCtx, operation *gateway.Operation, tenant clustermap.Account) error {
	if !ctx.IsGet() {
		return httpio.RefuseMethod(ctx, "GET")
	}
	keyCount, valueBytes, err := operation.GetUsage()
	if err != nil {
		return err
	}
	return httpio.WriteJSON(ctx, http.StatusOK, map[string]uint64{
		"key_count": keyCount, "value_bytes": valueBytes, "quota_bytes": tenant.QuotaBytes, "requests_per_second": uint64(tenant.RequestsPerSecond),
	})
}
