package httpapi

import (
	"bytes"
	"cmp"
	"net/http"
	"net/url"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/encoding/atomicjson"
	"github.com/corvane/certkv/internal/encoding/attribute"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/gateway/inflight"
)

const (
	keyPathPrefix = "/v1/keys/"
	listPath      = "/v1/keys"
	// keyQueryPath takes the key as a parameter, for keys such as ".." that URL parsers rewrite in a path.
	keyQueryPath = "/v1/key"
	usagePath    = "/v1/usage"
	changesPath  = "/v1/changes"
	tokensPath   = "/v1/tokens"
)

// authenticateTenant lets an edge or admin token act for the tenant that X-Tenant-Id names.
func authenticateTenant(exchange *httpserver.Exchange, operation *gateway.Operation) (clustermap.Grant, error) {
	if exchange.IsBatched() {
		if err := cmp.Or(httpio.RefuseHeader(exchange, "Authorization"), httpio.RefuseHeader(exchange, "X-Tenant-Id")); err != nil {
			return clustermap.Grant{}, err
		}
		return operation.AcceptGrant(exchange.GetBatchGrant())
	}
	return operation.AuthenticateTenant(httpio.GetBearerToken(exchange), exchange.GetField("X-Tenant-Id"))
}

// tenantRequest is what the end of a response needs of its request.
type tenantRequest struct {
	operation           *gateway.Operation
	kind                inflight.RequestKind
	isDeadlineRequested bool
	confirmationEnd     time.Time // zero unless the client asks for it
}

// serveTenant writes its own errors, so that it can record the status.
func serveTenant(exchange *httpserver.Exchange, operation *gateway.Operation, path []byte) {
	request := tenantRequest{operation: operation, kind: inflight.KindWrite}
	if (string(path) == listPath || string(path) == changesPath || string(path) == versionsPath) && exchange.IsGet() {
		request.kind = inflight.KindList
	} else if exchange.IsGet() || exchange.IsHead() {
		request.kind = inflight.KindRead
		// A batch is authenticated before its operations start.
		if len(exchange.GetField(attribute.RenewConfirmationHeader)) > 0 && !exchange.IsBatched() {
			request.confirmationEnd = operation.GetConfirmationEnd()
		}
	}
	grant, err := authenticateTenant(exchange, operation)
	if err == nil {
		request.isDeadlineRequested = isDeadlineRequested(&exchange.RequestHeader)
		if !request.confirmationEnd.IsZero() {
			request.confirmationEnd = operation.LimitToTokenLifetime(request.confirmationEnd)
			addTenantField(exchange, grant.Tenant.ID)
		}
		err = request.runOperation(exchange, grant, path)
	}
	if !exchange.IsSuspended() {
		request.finishResponse(exchange, err)
	}
}

func (r *tenantRequest) finishResponse(exchange *httpserver.Exchange, err error) {
	err = r.operation.AttributeToTimeout(err)
	r.issueDeadline(exchange, err)
	if err != nil {
		writeError(exchange, err)
	}
	httpio.RecordOutcome(exchange, r.operation, r.kind, err)
}

// runOperation parses the request, admits it, and calls its handler.
func (r *tenantRequest) runOperation(exchange *httpserver.Exchange, grant clustermap.Grant, path []byte) error {
	operation := r.operation
	key, query, inputErr := parseTarget(exchange, path)
	// An invalid request counts against the tenant's rate limit too, so inputErr waits for that check.
	if err := httpio.StartAdmission(exchange, operation, grant.Tenant, key); err != nil {
		return err
	}
	if inputErr != nil {
		return inputErr
	}
	if hasKey(path) && (exchange.IsGet() || exchange.IsHead()) {
		return startGet(exchange, r, key, query) // A get finishes its admission without a task.
	}
	if err := operation.FinishAdmission(); err != nil {
		return err
	}
	switch string(path) {
	case listPath:
		return serveKeys(exchange, operation, query)
	case changesPath:
		return r.serveChanges(exchange, query)
	case tokensPath:
		r.kind = inflight.KindRead
		return serveCreateToken(exchange, operation)
	case atomicjson.Path:
		return serveAtomicWrite(exchange, operation)
	case versionsPath:
		return serveVersions(exchange, operation, query)
	case usagePath:
		return serveUsage(exchange, operation, grant.Tenant, query)
	}
	switch {
	case exchange.IsPut():
		return servePut(exchange, operation, key, query)
	case exchange.IsDelete():
		return serveDelete(exchange, operation, key)
	case query.Has("increment"):
		return serveIncrement(exchange, operation, key, query)
	}
	return serveWriteWithoutValue(exchange, operation, key, query)
}

func serveKeys(exchange *httpserver.Exchange, operation *gateway.Operation, query url.Values) error {
	switch {
	case exchange.IsGet():
		return serveList(exchange, operation, query)
	case exchange.IsPost():
		return serveDeleteVersions(exchange, operation)
	}
	return serveDeletePrefix(exchange, operation, query)
}

func hasKey(path []byte) bool {
	return string(path) == keyQueryPath || bytes.HasPrefix(path, []byte(keyPathPrefix))
}

// parseTarget checks the request against its route. Even with an error, it returns the key if that is valid.
func parseTarget(exchange *httpserver.Exchange, path []byte) (key []byte, query url.Values, err error) {
	query, err = getTenantRoute(path).CheckRequest(exchange)
	key, keyErr := parseKey(path, query)
	if exchange.IsPost() && hasKey(path) {
		err = checkPost(exchange, query, err)
	}
	return key, query, cmp.Or(err, keyErr)
}

// parseKey returns nil for a tenant's route that has no key.
func parseKey(path []byte, query url.Values) ([]byte, error) {
	switch {
	case !hasKey(path):
		return nil, nil
	case string(path) == keyQueryPath:
		return []byte(query.Get("key")), nil
	}
	return httpio.DecodeKey(path[len(keyPathPrefix):])
}

func serveUsage(exchange *httpserver.Exchange, operation *gateway.Operation, tenant clustermap.Account, query url.Values) error {
	usage, err := operation.Reader.GetUsage()
	if err != nil {
		return err
	}
	content := map[string]any{
		"key_count": usage.KeyCount, "value_bytes": usage.ValueBytes, "quota_bytes": tenant.QuotaBytes, "requests_per_second": tenant.RequestsPerSecond,
	}
	if usage.HistoryBytes > 0 {
		content["history_bytes"] = usage.HistoryBytes
	}
	if query.Get("requests") == "true" { // Only these need the root group.
		totals, err := operation.Reader.GetRequestTotals()
		if err != nil {
			return err
		}
		content["requests"], content["byte_hours"] = totals.DescribeRequests(), totals.ByteHours
	}
	if err := operation.CheckRevocation(httpio.GetBearerToken(exchange)); err != nil {
		return err
	}
	return httpio.WriteJSON(exchange, http.StatusOK, content)
}
