package api_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/encoding/batch"
)

// specificationChecker sends requests, and validates them and their responses against api/openapi.yaml.
type specificationChecker struct {
	t      *testing.T
	router routers.Router
	// unchecked holds the ids of the operations that have not succeeded yet.
	unchecked map[string]bool
}

func loadSpecification(t *testing.T) *specificationChecker {
	t.Helper()
	document, err := openapi3.NewLoader().LoadFromFile("../../api/openapi.yaml")
	require.NoError(t, err)
	document.Servers = openapi3.Servers{{URL: description.Gateways[0]}}
	// Clients must tolerate new fields, but the description must name all present ones.
	for _, schema := range document.Components.Schemas {
		schema.Value.WithoutAdditionalProperties()
	}
	checker := &specificationChecker{t: t, unchecked: map[string]bool{}}
	checker.router, err = legacy.NewRouter(document) // also validates the document
	require.NoError(t, err)
	for _, item := range document.Paths.Map() {
		for _, operation := range item.Operations() {
			checker.unchecked[operation.OperationID] = true
		}
	}
	return checker
}

func (c *specificationChecker) check(expected int, token, method, target, content string, headers ...string) response {
	t := c.t
	t.Helper()
	request := newRequest(t, token, method, target, content, headers...)
	route, parameters, err := c.router.FindRoute(request)
	require.NoError(t, err, "%s %s", method, target)
	options := &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc, IncludeResponseStatus: true, SkipSettingDefaults: true}
	input := &openapi3filter.RequestValidationInput{Request: request, PathParams: parameters, Route: route, Options: options}
	require.NoError(t, openapi3filter.ValidateRequest(t.Context(), input), "%s %s", method, target)
	received := requireStatus(t, expected, request)
	if expected < http.StatusBadRequest {
		require.NotNil(t, route.Operation.Responses.Status(expected), "%s has no status %d", route.Operation.OperationID, expected)
		delete(c.unchecked, route.Operation.OperationID)
	}
	require.NoError(t, openapi3filter.ValidateResponse(t.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: input, Status: received.status, Header: received.header, Body: io.NopCloser(bytes.NewReader(received.body)), Options: options,
	}), "%s %s", method, target)
	return received
}

func (c *specificationChecker) checkAdmin(expected int, method, path, content string) response {
	c.t.Helper()
	return c.check(expected, description.AdminToken, method, "/v1/admin"+path, content, "Content-Type", "application/json")
}

func TestOpenAPIDescribesEveryResponse(t *testing.T) {
	c := loadSpecification(t)
	tenant := decodeJSON[admin.CreateTenantResponse](t, c.checkAdmin(201, "POST", "/tenants", `{"name": "openapi"}`))
	c.checkAdmin(200, "PATCH", "/tenants/openapi", `{"history": "1h"}`)
	c.checkKeys(tenant.Token)
	c.checkAdmin(200, "PATCH", "/tenants/openapi", `{"has_atomic_writes": true}`)
	for _, status := range []int{200, 412} {
		const write = `{"checks": [{"key": "b", "version": null}], "puts": [{"key": "b", "value": "1", "metadata": [1], "ttl": 60}], "deletes": ["c"]}`
		c.check(status, tenant.Token, "POST", "/v1/atomic", write, "Content-Type", "application/json")
	}
	c.check(200, tenant.Token, "POST", "/v1/keys/b?increment=-2&ttl=60", "")
	c.checkAdmin(200, "PATCH", "/tenants/openapi", `{"has_atomic_writes": false}`)
	c.check(200, tenant.Token, "GET", "/v1/versions?key=a", "")
	c.check(410, tenant.Token, "GET", "/v1/keys/a?as_of=1.5", "")
	c.checkCluster()
	c.checkTenants()
	c.checkNodes()
	require.Empty(t, c.unchecked)
}

func (c *specificationChecker) checkKeys(token string) {
	cursor := decodeJSON[changePage](c.t, c.check(200, token, "GET", "/v1/changes", "")).Cursor
	for _, target := range []string{"/v1/keys/a?", "/v1/key?key=..&"} {
		put := c.check(200, token, "PUT", target+"ttl=3600", "value", "Content-Type", "text/plain", "X-Metadata", `{"a": 1}`, "Idempotency-Key", "first")
		c.check(422, token, "PUT", target, "other", "Content-Type", "text/plain", "Idempotency-Key", "first")
		c.check(200, token, "GET", target, "")
		c.check(200, token, "HEAD", target, "")
		c.check(206, token, "GET", target, "", "Range", "bytes=1-2")
		c.check(304, token, "GET", target, "", "If-None-Match", put.header.Get("ETag"))
		c.check(200, token, "GET", "/v1/keys", "")
		c.check(412, token, "DELETE", target, "", "If-None-Match", "*")
		c.check(204, token, "DELETE", target, "")
		c.check(404, token, "GET", target, "")
		c.check(200, token, "PUT", target, "")
		c.check(200, token, "POST", target+"from_key=a", "")
		c.check(200, token, "PATCH", target+"ttl=3600", "")
	}
	c.check(200, token, "GET", "/v1/changes?wait=1&cursor="+cursor, "")
	c.check(200, token, "GET", "/v1/keys?limit=1", "")
	c.check(200, token, "GET", "/v1/keys?reverse=true&start=.&end=z&values=true", "")
	c.check(200, token, "GET", "/v1/keys?prefix=absent", "")
	openapi3filter.RegisterBodyDecoder(batch.ContentType, openapi3filter.FileBodyDecoder)
	c.check(200, token, "POST", batch.Path, encodeFrames("GET /v1/keys/a"), "Content-Type", batch.ContentType)
	c.check(101, token, "GET", "/v1/stream", "", "Connection", "Upgrade", "Upgrade", "certkv-stream/1")
	c.check(200, token, "GET", "/v1/keys?delimiter=.", "")
	c.check(200, token, "DELETE", "/v1/keys?prefix=absent", "")
	c.check(200, token, "POST", "/v1/keys", `{"delete": [{"key": "absent", "version": "1"}]}`, "Content-Type", "application/json")
	c.check(200, token, "POST", "/v1/tokens", `{"prefix": "a", "operations": ["read"]}`, "Content-Type", "application/json")
	c.check(200, token, "GET", "/v1/usage", "")
	c.check(401, "unknown", "GET", "/v1/usage", "")
	c.check(403, token, "GET", "/v1/admin/scrape-targets", "")
}

func (c *specificationChecker) checkCluster() {
	for _, path := range []string{"/healthz", "/readyz", "/metrics?node=storage-0", "/status", "/debug/pprof/heap?node=storage-0"} {
		c.check(200, description.AdminToken, "GET", path, "")
	}
	for _, path := range []string{"/status", "/missing", "/locate?tenant=openapi&key=a", "/scrape-targets", "/settings", "/usage", "/usage?limit=1", "/ranges"} {
		c.checkAdmin(200, "GET", path, "")
	}
	c.checkAdmin(200, "PATCH", "/settings", `{"tenant_retention": "48h"}`)
	c.checkAdmin(200, "POST", "/reconcile", "")
	c.checkAdmin(200, "POST", "/placement-groups/double", "")
	c.checkAdmin(200, "GET", "/catalog", "")
	c.checkAdmin(204, "POST", "/catalog/directory", `{"directory": ""}`)
	c.checkAdmin(400, "POST", "/catalog/directory", `{"directory": "////"}`)
	c.checkAdmin(204, "POST", "/catalog/generation", `{"generation": 0}`)
	c.checkAdmin(400, "POST", "/catalog/generation", `{"generation": 1024}`)
	c.checkAdmin(204, "POST", "/groups/confirm-time", fmt.Sprintf(`{"time": %q}`, time.Now().Format(time.RFC3339)))
	c.checkAdmin(409, "POST", "/groups/confirm-time", `{"time": "2001-01-01T00:00:00Z"}`)
	c.checkAdmin(201, "POST", "/groups", "")
	c.checkAdmin(204, "POST", "/ranges/move", fmt.Sprintf(`{"tenant": "openapi", "start": "a", "group_id": %d}`, c.findOtherGroup()))
}

// findOtherGroup returns an index group that does not own the tenant's keys.
func (c *specificationChecker) findOtherGroup() uint32 {
	tenant := decodeJSON[admin.Tenant](c.t, c.checkAdmin(200, "GET", "/tenants/openapi", ""))
	ranges := decodeJSON[admin.RangeList](c.t, c.checkAdmin(200, "GET", "/ranges", "")).Ranges
	if tenant.ID < ranges[1].Start {
		return ranges[1].GroupID
	}
	return ranges[0].GroupID
}

func (c *specificationChecker) checkTenants() {
	c.checkAdmin(409, "POST", "/tenants", `{"name": "openapi"}`)
	c.checkAdmin(200, "PATCH", "/tenants/openapi", `{"requests_per_second": 100, "quota_bytes": 1000, "allowed_origins": ["http://openapi.test"]}`)
	c.checkAdmin(204, "POST", "/token-secret/rotate", "")
	c.checkAdmin(200, "DELETE", "/tenants/openapi", "")
	c.checkAdmin(200, "GET", "/tenants", "")
	c.checkAdmin(200, "POST", "/tenants/openapi/restore", "")
	c.checkAdmin(201, "POST", "/tenants", `{"name": "openapi-purged"}`)
	purgePath := "/tenants/" + decodeJSON[admin.Tenant](c.t, c.checkAdmin(200, "DELETE", "/tenants/openapi-purged", "")).ID + "/purge"
	c.checkAdmin(409, "GET", purgePath, "")
	c.checkAdmin(202, "POST", purgePath, "")
	c.checkAdmin(200, "GET", purgePath, "")
	c.checkAdmin(200, "GET", "/tokens", "")
	for path, content := range map[string]string{"/tokens": "{}", "/tenants/openapi/tokens": `{"read_only": true}`} {
		token := decodeJSON[admin.Token](c.t, c.checkAdmin(201, "POST", path, content))
		c.checkAdmin(204, "DELETE", path+"/"+token.ID, "")
	}
}

// checkNodes leaves the cluster with the nodes that it had.
func (c *specificationChecker) checkNodes() {
	t := c.t
	c.checkAdmin(204, "POST", "/maintenance", `{"domain": "domain-0", "enabled": false}`)
	c.checkAdmin(204, "POST", "/nodes/storage-0/drain", `{"enabled": false}`)
	c.checkAdmin(204, "POST", "/allow-move", `{"nodes": ["storage-0"]}`)
	added, err := cluster.AddNode(t.Context(), credentials.RoleControl, "")
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		received, err := fetchResponse(newRequest(t, description.AdminToken, "GET", "/v1/admin/status", ""))
		return err == nil && bytes.Contains(received.body, []byte(added.Name))
	}, waitTimeout, pollInterval)
	require.NoError(t, cluster.StopNodes(t.Context(), added.Name))
	c.checkAdmin(200, "POST", "/groups/declare-lost", `{"nodes": ["`+added.Name+`"]}`)
	c.checkAdmin(204, "POST", "/groups/skip-witnesses", "")
	c.checkAdmin(200, "POST", "/groups/accept-rollback", `{"confirm": true}`)
	c.checkAdmin(204, "DELETE", "/nodes/"+added.Name+"?force=true", "")
	// Discovery reads the gateway's map, which follows the root group's with a delay.
	require.Eventually(t, func() bool {
		received, err := fetchResponse(newRequest(t, description.AdminToken, "GET", "/v1/admin/scrape-targets", ""))
		return err == nil && !bytes.Contains(received.body, []byte(added.Name))
	}, waitTimeout, pollInterval)
}
