package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/clustermap"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/wire"
)

const (
	maxAdminBodyBytes  = 64 << 10
	diagnosticsTimeout = 2 * time.Minute
)

func (s *server) authenticateAdmin(ctx *fasthttp.RequestCtx) error {
	grant, err := s.gateway.AuthenticateOperator(httpio.GetBearerToken(&ctx.Request.Header), ctx.Time())
	if err != nil {
		return err
	}
	return gateway.CheckAdmin(grant)
}

func (s *server) serveAdmin(ctx *fasthttp.RequestCtx, path []byte) error {
	if err := s.authenticateAdmin(ctx); err != nil {
		return err
	}
	switch string(path) {
	case "/v1/admin/locate":
		return s.serveLocate(ctx)
	case scrapeTargetsPath:
		return s.serveScrapeTargets(ctx)
	}
	query, err := httpio.ParseQuery(ctx)
	if err := cmp.Or(err, httpio.CheckParameters(query, "force")); err != nil {
		return err
	}
	content, err := httpio.ReadBody(ctx, maxAdminBodyBytes)
	if err != nil {
		return err
	}
	response, err := s.gateway.CallAdmin(&wire.AdminRequest{
		Method: string(ctx.Method()), Target: string(ctx.RequestURI()), Body: content, Token: string(httpio.GetBearerToken(&ctx.Request.Header)),
	}, httpio.GetArrivalTime(ctx))
	if err != nil {
		return err
	}
	httpio.SetFailureStatus(ctx, int(response.Status))
	ctx.Response.SetBodyRaw(response.Body)
	return nil
}

func (s *server) serveLocate(ctx *fasthttp.RequestCtx) error {
	if !ctx.IsGet() {
		return httpio.RefuseMethod(ctx, "GET")
	}
	// This route reads a key, so an operator's token needs the same confirmation as a tenant's.
	if _, err := s.gateway.Authenticate(httpio.GetBearerToken(&ctx.Request.Header), ctx.Time()); err != nil {
		return err
	}
	query, err := httpio.ParseQuery(ctx)
	if err != nil {
		return err
	}
	tenant, err := s.gateway.FindTenant(query.Get("tenant"))
	if err != nil {
		return err
	}
	// The operator's request is not subject to the tenant's rate limit.
	operation, err := s.gateway.Begin(clustermap.Account{ID: tenant.ID, Name: tenant.Name}, ctx.Time())
	if err != nil {
		return err
	}
	defer operation.Close()
	hash, holders, err := operation.Locate([]byte(query.Get("key")))
	if err != nil {
		return err
	}
	location := admin.Location{Hash: hash.String(), Copies: []admin.Copy{}}
	for _, holder := range holders {
		location.Copies = append(location.Copies, admin.Copy{Node: holder.Name, Domain: holder.Domain})
	}
	return httpio.WriteJSON(ctx, http.StatusOK, location)
}

// serveDiagnostics serves the metrics and profiles of this gateway, or of the node that ?node= names.
func (s *server) serveDiagnostics(ctx *fasthttp.RequestCtx) error {
	if err := s.authenticateAdmin(ctx); err != nil {
		return err
	}
	callCtx, cancel := context.WithTimeout(context.Background(), diagnosticsTimeout)
	defer cancel()
	response, err := s.gateway.GetNodeDiagnostics(callCtx, string(ctx.QueryArgs().Peek("node")), string(ctx.RequestURI()))
	if err != nil {
		return err
	}
	ctx.SetStatusCode(int(response.Status))
	ctx.SetContentType(response.ContentType)
	ctx.Response.SetBodyRaw(response.Body)
	return nil
}
