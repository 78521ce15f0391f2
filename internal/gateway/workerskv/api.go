// Package workerskv serves Cloudflare's Workers KV REST API as a translation onto the gateway's operations.
// A namespace is a tenant, and its id is the tenant's name.
package workerskv

import (
	"net/url"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/writepath"
)

// PathPrefix starts every path of this API.
const PathPrefix = "/client/v4/"

// request is an authenticated request. On the routes of a namespace's keys, it is also admitted.
type request struct {
	*httpserver.Exchange
	route    route
	query    url.Values
	token    []byte
	grant    clustermap.Grant
	attempt  writepath.ClientAttempt
	callHash uint64

	tenant    clustermap.Account
	operation *gateway.Operation
	// partialResult accompanies the error of a bulk write.
	partialResult any
}

// Serve answers a request whose path, as the client sent it, starts with PathPrefix.
func Serve(exchange *httpserver.Exchange, operation *gateway.Operation, path []byte) {
	r := request{Exchange: exchange, operation: operation}
	err := r.serve(path)
	if err != nil {
		r.recordFailure(err)
		writeFailure(exchange, r.convertRetryRefusal(err), r.partialResult)
	}
	if r.route.isKeyRoute() && !exchange.IsSuspended() {
		httpio.RecordOutcome(exchange, operation, r.getKind(), err)
	}
}

func (r *request) serve(path []byte) (err error) {
	if r.route, err = parseRoute(path); err != nil {
		return err
	}
	if err := httpio.ApplyTimeout(r.Exchange, r.operation); err != nil {
		return err
	}
	r.token = getToken(r.Exchange)
	r.attempt = r.identifyAttempt()
	if r.grant, err = r.operation.AuthenticateWithoutEdge(r.token); err != nil {
		return err
	}
	if err := r.checkConfinement(); err != nil {
		return err
	}
	if r.query, err = resourceInputs[r.route.resource].CheckRequest(r.Exchange); err != nil {
		return err
	}
	roundNumbers(r.query)
	switch r.route.resource {
	case resourceNamespaces:
		return r.serveNamespaces()
	case resourceNamespace:
		return r.serveNamespace()
	}
	if r.tenant, err = r.findTenant(); err != nil {
		return err
	}
	key, _ := httpio.DecodeKey(r.route.encodedKey) // The key's route reports an invalid one.
	if err := httpio.StartAdmission(r.Exchange, r.operation, r.tenant, key); err != nil {
		return err
	}
	if r.route.resource == resourceValue && r.IsGet() {
		return r.getValue()
	}
	if err := r.operation.FinishAdmission(); err != nil {
		return err
	}
	return r.serveKeyRoute()
}

func (r *request) serveKeyRoute() error {
	resource := r.route.resource
	switch {
	case resource == resourceValue && r.IsPut():
		return r.putValue()
	case resource == resourceValue:
		return r.deleteValue()
	case resource == resourceMetadata:
		return r.getMetadata()
	case resource == resourceKeys:
		return r.listKeys()
	case resource == resourceBulkGet:
		return r.getMany()
	case r.IsPut():
		return r.putMany()
	}
	return r.deleteMany()
}

func (r *request) getKind() inflight.RequestKind {
	switch {
	case r.route.resource == resourceKeys:
		return inflight.KindList
	case r.IsGet() || r.route.resource == resourceBulkGet:
		return inflight.KindRead
	}
	return inflight.KindWrite
}

// getToken also takes the headers of Cloudflare's older key authentication.
func getToken(exchange *httpserver.Exchange) []byte {
	token := httpio.GetBearerToken(exchange)
	for _, name := range [...]string{"X-Auth-Key", "X-Auth-User-Service-Key"} {
		if len(token) == 0 {
			token = exchange.GetField(name)
		}
	}
	return token
}

// findTenant returns the tenant that the path names, if the token may use it.
func (r *request) findTenant() (clustermap.Account, error) {
	name := r.route.namespace
	tenant, err := r.operation.SelectTenantByName(name)
	// Clients take a 404 on a key's route for an absent key.
	if err != nil && r.route.isKeyRoute() && apierror.Classify(err).Kind == apierror.KindNotFound {
		err = apierror.Invalidf("tenant_not_found", "namespace %.100q does not exist", name)
	}
	return tenant, err
}
