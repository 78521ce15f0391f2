// Package workerskv serves Cloudflare's Workers KV REST API as a translation onto the gateway's operations.
// A namespace is a tenant, and its id is the tenant's name.
package workerskv

import (
	"bytes"
	"net/http"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/internal/clustermap"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/httpio"
)

// PathPrefix starts every path of this API.
const PathPrefix = "/client/v4/"

// request is an authenticated request. On the routes of a namespace's keys, it is also admitted.
type request struct {
	*fasthttp.RequestCtx
	gateway *gateway.Gateway
	route   route
	token   []byte
	grant   clustermap.Grant

	tenant    clustermap.Account
	operation *gateway.Operation
}

// Serve answers a request whose path, as the client sent it, starts with PathPrefix.
func Serve(core *gateway.Gateway, ctx *fasthttp.RequestCtx, path []byte) {
	r := request{RequestCtx: ctx, gateway: core}
	if err := r.serve(path); err != nil {
		writeFailure(ctx, err, nil)
	}
	if r.route.isKeyRoute() {
		core.RecordRequest(r.getKind(), ctx.Response.StatusCode(), time.Since(ctx.Time()))
	}
}

func (r *request) serve(path []byte) (err error) {
	if r.route, err = parseRoute(path); err != nil {
		return err
	}
	r.token = getToken(r.RequestCtx)
	if r.grant, err = r.gateway.Authenticate(r.token, r.Time()); err != nil {
		return err
	}
	switch r.route.resource {
	case resourceNamespaces:
		return r.serveNamespaces()
	case resourceNamespace:
		return r.serveNamespace()
	}
	if r.tenant, err = r.findTenant(); err != nil {
		return err
	}
	if r.operation, err = httpio.BeginOperation(r.gateway, r.RequestCtx, r.tenant); err != nil {
		return err
	}
	defer httpio.CloseAfterResponse(r.RequestCtx, r.operation)
	return r.serveKeyRoute()
}

func (r *request) serveKeyRoute() error {
	resource := r.route.resource
	switch {
	case resource == resourceValue && r.IsGet():
		return r.getValue()
	case resource == resourceValue && r.IsPut():
		return r.putValue()
	case resource == resourceValue && r.IsDelete():
		return r.deleteValue()
	case resource == resourceMetadata && r.IsGet():
		return r.getMetadata()
	case resource == resourceKeys && r.IsGet():
		return r.listKeys()
	case resource == resourceBulk && r.IsPut():
		return r.putMany()
	case resource == resourceBulk && r.IsDelete(), resource == resourceBulkDelete && r.IsPost():
		return r.deleteMany()
	case resource == resourceBulkGet && r.IsPost():
		return r.getMany()
	}
	return r.refuseMethod()
}

func (r *request) refuseMethod() error {
	return httpio.RefuseMethod(r.RequestCtx, allowedMethods[r.route.resource])
}

func (r *request) getKind() gateway.RequestKind {
	switch {
	case r.route.resource == resourceKeys:
		return gateway.KindList
	case r.IsGet() || r.route.resource == resourceBulkGet:
		return gateway.KindRead
	}
	return gateway.KindWrite
}

// FindReadKey returns the encoded key that a GET of path reads, or nil, and whether it reads the key's value.
func FindReadKey(path []byte) (encodedKey []byte, isValue bool) {
	parsed, _ := parseRoute(path)
	return parsed.encodedKey, parsed.resource == resourceValue
}

// getToken also takes the headers of Cloudflare's older key authentication.
func getToken(ctx *fasthttp.RequestCtx) []byte {
	token := httpio.GetBearerToken(&ctx.Request.Header)
	for _, name := range [...]string{"X-Auth-Key", "X-Auth-User-Service-Key"} {
		if len(token) == 0 {
			token = ctx.Request.Header.Peek(name)
		}
	}
	return token
}

// findTenant returns the tenant that the path names, if the token may use it.
func (r *request) findTenant() (clustermap.Account, error) {
	name := r.route.namespace
	if own := r.grant.Tenant; !r.grant.IsAdmin() {
		if !bytes.Equal(name, []byte(own.Name)) {
			return clustermap.Account{}, gateway.Errorf(http.StatusForbidden, "namespace_forbidden", "namespace is %.100q, but token %s belongs to namespace %q", name, r.grant.TokenID, own.Name)
		}
		return own, nil
	}
	tenant, err := r.gateway.FindTenant(string(name))
	// Clients take a 404 on a key's route for an absent key.
	if err != nil && r.route.isKeyRoute() && gateway.Classify(err).Status == http.StatusNotFound {
		err = gateway.Invalidf("tenant_not_found", "namespace %.100q does not exist", name)
	}
	return tenant, err
}
