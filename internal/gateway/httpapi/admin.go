package httpapi

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/encoding/progress"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/httpserver"
)

const (
	maxAdminBodyBytes  = 64 << 10
	diagnosticsTimeout = 2 * time.Minute
	// maxDelegatedBodyBytes are read before any authentication, so they cost no more than a request's headers.
	maxDelegatedBodyBytes = 16 << 10
)

var monitoringPaths = []string{"/metrics", "/v1/admin/status", "/v1/admin/usage", scrapeTargetsPath}

// checkDelegatedDeclaration accepts the authority's signature in place of a confirmed token. The replica that checks the
// token has not rejoined, and may lack its revocation.
func (s *server) checkDelegatedDeclaration(exchange *httpserver.Exchange, operation *gateway.Operation, content []byte) error {
	var request admin.DeclareLostRequest
	if json.Unmarshal(content, &request) == nil &&
		s.gateway.Credentials.VerifyLossDeclaration(string(httpio.GetBearerToken(exchange)), request.Nodes, request.Signature) {
		return nil
	}
	return authenticateAdmin(exchange, operation)
}

// authenticateAdmin also accepts a monitoring token on the paths that it opens.
func authenticateAdmin(exchange *httpserver.Exchange, operation *gateway.Operation) error {
	return operation.AuthorizeOperator(httpio.GetBearerToken(exchange), slices.Contains(monitoringPaths, string(exchange.Target.Path)))
}

func (s *server) serveAdmin(exchange *httpserver.Exchange, operation *gateway.Operation, path []byte) error {
	maxBodyBytes := maxAdminBodyBytes
	isDelegated := string(path) == "/v1/admin/groups/declare-lost" && operation.CanDelegateAuthentication(httpio.GetBearerToken(exchange))
	if isDelegated {
		maxBodyBytes = maxDelegatedBodyBytes
	} else if err := authenticateAdmin(exchange, operation); err != nil {
		return err
	}
	switch string(path) {
	case "/v1/admin/locate":
		return serveLocate(exchange, operation)
	case scrapeTargetsPath:
		return s.serveScrapeTargets(exchange, operation)
	}
	if _, err := getForwardedInput(string(exchange.Method), string(path)).CheckRequest(exchange); err != nil {
		return err
	}
	content, err := httpio.ReadBody(exchange, maxBodyBytes)
	if err == nil && isDelegated {
		err = s.checkDelegatedDeclaration(exchange, operation, content)
	}
	if err != nil {
		return err
	}
	response, err := callAdmin(exchange, operation, &wire.AdminRequest{
		Method: string(exchange.Method), Target: string(exchange.URI), Body: content, Token: string(httpio.GetBearerToken(exchange)),
	})
	if err != nil {
		return err
	}
	httpio.SetFailureStatus(exchange, int(response.Status))
	if len(response.AllowedMethods) > 0 {
		exchange.SetField("Allow", strings.Join(response.AllowedMethods, ", "))
	}
	var document struct{ Error apierror.Error }
	if response.Status >= http.StatusBadRequest && json.Unmarshal(response.Body, &document) == nil {
		exchange.SetField(errorCodeHeader, document.Error.Code)
	}
	exchange.SetBody(response.Body)
	return nil
}

func callAdmin(exchange *httpserver.Exchange, operation *gateway.Operation, request *wire.AdminRequest) (response *wire.AdminResponse, err error) {
	if !exchange.IsPost() || len(exchange.GetField(progress.Header)) == 0 {
		return operation.CallAdmin(request)
	}
	exchange.RunWithProgress(func() { response, err = operation.CallAdmin(request) })
	return response, err
}

func serveLocate(exchange *httpserver.Exchange, operation *gateway.Operation) error {
	// This route reads a key, so an operator's token needs the same confirmation as a tenant's.
	if _, err := operation.Authenticate(httpio.GetBearerToken(exchange)); err != nil {
		return err
	}
	query, err := locateRoute.CheckRequest(exchange)
	if err != nil {
		return err
	}
	tenant, err := operation.SelectTenantByName([]byte(query.Get("tenant")))
	if err != nil {
		return err
	}
	// The operator's request is not subject to the tenant's rate limit.
	if err := operation.Admit(clustermap.Account{ID: tenant.ID, Name: tenant.Name}, nil, admission.ReadCost); err != nil {
		return err
	}
	hash, holders, err := operation.Locate([]byte(query.Get("key")), query.Get("first") == "true")
	if err != nil {
		return err
	}
	location := admin.Location{Hash: hash.String(), Copies: []admin.Copy{}, UnresponsiveNodes: []string{}}
	for _, node := range holders.Unresponsive {
		location.UnresponsiveNodes = append(location.UnresponsiveNodes, node.Name)
	}
	for _, holder := range holders.Verified {
		location.Copies = append(location.Copies, admin.Copy{Node: holder.Name, Domain: holder.Domain})
	}
	return httpio.WriteJSON(exchange, http.StatusOK, location)
}

// serveDiagnostics serves the metrics and profiles of this gateway, or of the node that ?node= names.
func (s *server) serveDiagnostics(exchange *httpserver.Exchange, operation *gateway.Operation, route httpio.Route) error {
	if err := authenticateAdmin(exchange, operation); err != nil {
		return err
	}
	query, err := route.CheckRequest(exchange)
	if err != nil {
		return err
	}
	exchange.Task.Detach()
	callCtx, cancel := context.WithTimeout(context.Background(), diagnosticsTimeout)
	defer cancel()
	response, err := s.gateway.GetNodeDiagnostics(callCtx, query.Get("node"), string(exchange.URI))
	if err != nil {
		return err
	}
	if err := operation.CheckRevocation(httpio.GetBearerToken(exchange)); err != nil {
		return err
	}
	exchange.SetStatus(int(response.Status))
	exchange.SetContentType(response.ContentType)
	exchange.SetBody(response.Body)
	return nil
}
