package httpapi

import (
	"cmp"
	"net/http"
	"net/url"
	"strconv"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/tenants"
)

const (
	keyPathPrefix = "/v1/keys/"
	listPath      = "/v1/keys"
	// keyQueryPath takes the key as a parameter, for keys such as ".." that URL parsers rewrite in a path.
	keyQueryPath = "/v1/key"
	usagePath    = "/v1/usage"
)

// authenticateTenant lets an admin token act for the tenant that X-Tenant-Id names. Backups and restores do that, so
// the tenant's rate limit and quota do not apply.
func authenticateTenant(ctx *httpserver.Exchange, operation *gateway.Operation) (clustermap.Grant, error) {
	if ctx.IsBatched() {
		if err := cmp.Or(httpio.RefuseHeader(ctx, "Authorization"), httpio.RefuseHeader(ctx, "X-Tenant-Id")); err != nil {
			return clustermap.Grant{}, err
		}
		return operation.AcceptGrant(ctx.GetBatchGrant())
	}
	grant, err := operation.Authenticate(httpio.GetBearerToken(ctx))
	idText := ctx.Request.Header.Peek("X-Tenant-Id")
	switch {
	case err != nil || len(idText) == 0 && !grant.IsAdmin():
		return grant, err
	case len(idText) == 0:
		return grant, apierror.Errorf(apierror.KindForbidden, "tenant_token_required", "token %s is an admin token; expected a tenant's token", grant.TokenID)
	}
	tenantID, parseErr := strconv.ParseUint(string(idText), 16, 64)
	if err := tenants.CheckAdmin(grant); err != nil || parseErr != nil {
		return grant, cmp.Or(err, apierror.Invalidf("tenant_id_invalid", "X-Tenant-Id is %.100q; expected 16 hexadecimal digits", idText))
	}
	tenant, err := operation.FindTenantByID(tenantID)
	grant.Tenant = clustermap.Account{ID: tenant.ID, Name: tenant.Name}
	return grant, err
}

// tenantRequest is what the end of a response needs of its request.
type tenantRequest struct {
	operation           *gateway.Operation
	kind                inflight.RequestKind
	isDeadlineRequested bool
}

// serveTenant writes its own errors, so that it can record the status.
func serveTenant(ctx *httpserver.Exchange, operation *gateway.Operation, path []byte) error {
	request := tenantRequest{operation: operation, kind: inflight.KindWrite}
	if string(path) == listPath && ctx.IsGet() {
		request.kind = inflight.KindList
	} else if ctx.IsGet() || ctx.IsHead() {
		request.kind = inflight.KindRead
	}
	grant, err := authenticateTenant(ctx, operation)
	if err == nil {
		request.isDeadlineRequested = isDeadlineRequested(&ctx.Request.Header)
		err = request.runOperation(ctx, grant, path)
	}
	if !ctx.IsSuspended() {
		request.finishResponse(ctx, err)
	}
	return nil
}

func (r *tenantRequest) finishResponse(ctx *httpserver.Exchange, err error) {
	r.issueDeadline(ctx, err)
	if err != nil {
		writeError(ctx, err)
	}
	httpio.RecordOutcome(ctx, r.operation, r.kind, err)
}

func (r *tenantRequest) runOperation(ctx *httpserver.Exchange, grant clustermap.Grant, path []byte) error {
	operation := r.operation
	if err := httpio.AdmitRequest(ctx, operation, grant.Tenant); err != nil {
		return err
	}
	query, err := getTenantRoute(path).CheckRequest(ctx)
	if ctx.IsPost() && string(path) != listPath && string(path) != usagePath {
		err = cmp.Or(checkPostIsCopy(ctx), err)
	}
	if err != nil {
		return err
	}
	switch string(path) {
	case listPath:
		return serveKeys(ctx, operation, query)
	case usagePath:
		return serveUsage(ctx, operation, grant.Tenant)
	}
	key, err := parseKey(path, query)
	if err != nil {
		return err
	}
	switch {
	case ctx.IsGet() || ctx.IsHead():
		return startGet(ctx, r, key)
	case ctx.IsPut():
		return servePut(ctx, operation, key, query)
	case ctx.IsDelete():
		return serveDelete(ctx, operation, key)
	}
	return serveWriteWithoutValue(ctx, operation, key, query)
}

func serveKeys(ctx *httpserver.Exchange, operation *gateway.Operation, query url.Values) error {
	switch {
	case ctx.IsGet():
		return serveList(ctx, operation, query)
	case ctx.IsPost():
		return serveDeleteVersions(ctx, operation)
	}
	return serveDeletePrefix(ctx, operation, query)
}

// parseKey takes keyQueryPath or a path with keyPathPrefix.
func parseKey(path []byte, query url.Values) ([]byte, error) {
	if string(path) == keyQueryPath {
		return []byte(query.Get("key")), nil
	}
	return httpio.DecodeKey(path[len(keyPathPrefix):])
}

func serveUsage(ctx *httpserver.Exchange, operation *gateway.Operation, tenant clustermap.Account) error {
	keyCount, valueBytes, err := operation.Reader.GetUsage()
	if err != nil {
		return err
	}
	return httpio.WriteJSON(ctx, http.StatusOK, map[string]uint64{
		"key_count": keyCount, "value_bytes": valueBytes, "quota_bytes": tenant.QuotaBytes, "requests_per_second": uint64(tenant.RequestsPerSecond),
	})
}
