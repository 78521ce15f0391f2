package api_test

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
)

func createEdgeToken(t *testing.T) admin.Token {
	t.Helper()
	return decodeJSON[admin.Token](t, callAdmin(t, 201, "POST", "/tokens", `{"edge": true}`))
}

func (n namespace) getID(t *testing.T) string {
	t.Helper()
	return decodeJSON[admin.Tenant](t, callAdmin(t, 200, "GET", "/tenants/"+n.Name, "")).ID
}

func waitForStatus(t *testing.T, expected int, buildRequest func() *http.Request) {
	t.Helper()
	require.Eventually(t, func() bool {
		received, err := fetchResponse(buildRequest())
		return err == nil && received.status == expected
	}, waitTimeout, 10*time.Millisecond, "expected status %d", expected)
}

func TestEdgeTokenOpensEveryTenantAndNothingElse(t *testing.T) {
	edge, first, second := createEdgeToken(t), createNamespace(t), createNamespace(t)
	require.True(t, edge.Edge && !edge.ReadOnly)
	requireStatus(t, 200, newRequest(t, edge.Token, "PUT", "/v1/keys/key", "value", "X-Tenant-Id", first.getID(t)))
	require.Equal(t, "value", string(first.callNative(t, 200, "GET", "/key", "").body))
	requireStatus(t, 404, newRequest(t, edge.Token, "GET", "/v1/keys/key", "", "X-Tenant-Id", second.getID(t)))
	requireStatus(t, 403, newRequest(t, edge.Token, "GET", "/v1/keys/key", ""))
	requireStatus(t, 401, newRequest(t, edge.Token, "GET", "/v1/keys/key", "", "X-Tenant-Id", "0"))
	requireStatus(t, 400, newRequest(t, edge.Token, "GET", "/v1/keys/key", "", "X-Tenant-Id", first.Name+"-"))
	requireStatus(t, 403, newRequest(t, second.Token, "GET", "/v1/keys/key", "", "X-Tenant-Id", first.getID(t)))
	const namespaces = "/client/v4/accounts/a/storage/kv/namespaces"
	for _, route := range [][2]string{
		{"GET", "/v1/admin/status"}, {"GET", "/v1/admin/tenants"}, {"POST", "/v1/admin/tokens"}, {"GET", "/v1/admin/catalog"},
		{"GET", "/v1/admin/locate?key=key&tenant=" + first.Name}, {"POST", "/v1/admin/groups/declare-lost"},
		{"GET", "/metrics"}, {"GET", "/debug/pprof/heap"}, {"GET", namespaces}, {"DELETE", namespaces + "/" + first.Name},
	} {
		requireStatus(t, 403, newRequest(t, edge.Token, route[0], route[1], "", "X-Tenant-Id", first.getID(t)))
	}
	callAdmin(t, 400, "POST", "/tenants/"+first.Name+"/tokens", `{"edge": true}`)
	callAdmin(t, 400, "POST", "/tokens", `{"edge": true, "read_only": true}`)

	buildGet := func(tenantID string) func() *http.Request {
		return func() *http.Request {
			return newRequest(t, edge.Token, "GET", "/v1/keys/key", "", "X-Tenant-Id", tenantID)
		}
	}
	secondID := second.getID(t)
	callAdmin(t, 200, "DELETE", "/tenants/"+second.Name, "")
	waitForStatus(t, 401, buildGet(secondID))
	callAdmin(t, 204, "DELETE", "/tokens/"+edge.ID, "")
	waitForStatus(t, 401, buildGet(first.getID(t)))
}

func TestEdgeTokenHasTheTenantsLimitsAndBill(t *testing.T) {
	edge, tenant := createEdgeToken(t), createNamespace(t)
	buildRequest := func(method string) func() *http.Request {
		return func() *http.Request {
			return newRequest(t, edge.Token, method, "/v1/keys/key", map[string]string{"PUT": "value"}[method], "X-Tenant-Id", tenant.getID(t))
		}
	}
	requireStatus(t, 200, buildRequest("PUT")())
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(decodeJSON[admin.UsagePage](t, callAdmin(t, 200, "GET", "/usage", "")).Tenants, func(usage admin.TenantUsage) bool {
			return usage.Name == tenant.Name && usage.Requests.WriteCount == 1
		})
	}, waitTimeout, pollInterval)
	callAdmin(t, 200, "PATCH", "/tenants/"+tenant.Name, `{"quota_bytes": 1}`)
	waitForStatus(t, 403, buildRequest("PUT"))
	callAdmin(t, 200, "PATCH", "/tenants/"+tenant.Name, `{"requests_per_second": 1}`)
	waitForStatus(t, 429, buildRequest("GET"))
}

func TestGetForAClientWithACache(t *testing.T) {
	tenant := createNamespace(t)
	tenant.callNative(t, 200, "PUT", "/key", "value")
	hash := tenant.callNative(t, 200, "GET", "/key", "").header.Get("X-Content-Hash")
	tenant.callNative(t, 200, "PUT", "/key?ttl=600", "value", "X-Metadata", "1", "Content-Type", "text/x-new")

	cached := tenant.callNative(t, 304, "GET", "/key", "", "X-Cached-Hash", hash, "X-Renew-Confirmation", "1")
	whole := tenant.callNative(t, 200, "GET", "/key", "", "X-Cached-Hash", fmt.Sprintf("%064d", 1))
	for _, name := range []string{"ETag", "Content-Type", "X-Metadata", "X-Expires-At", "X-Content-Hash", "X-Content-Size"} {
		require.NotEmpty(t, cached.header.Get(name), name)
		require.Equal(t, whole.header.Get(name), cached.header.Get(name), name)
	}
	requireMilliseconds := func(received response, name string, minimum, maximum int) {
		actual, err := strconv.Atoi(received.header.Get(name))
		require.NoError(t, err, name)
		require.True(t, minimum <= actual && actual <= maximum, "%s is %d; expected %d to %d", name, actual, minimum, maximum)
	}
	requireMilliseconds(cached, "X-Lifetime-Ms", 500_000, 600_000)
	requireMilliseconds(cached, "X-Confirmation-Ms", 0, 4000)
	requireMilliseconds(tenant.callNative(t, 404, "GET", "/absent", "", "X-Renew-Confirmation", "1"), "X-Confirmation-Ms", 0, 4000)
	require.Equal(t, tenant.getID(t), cached.header.Get("X-Tenant-Id"))
	require.Empty(t, whole.header.Get("X-Confirmation-Ms"))
	tenant.callNative(t, 200, "GET", "/key?cache_ttl=60", "")
	tenant.callNative(t, 400, "GET", "/key?cache_ttl=-1", "")
	tenant.callNative(t, 400, "GET", "/key", "", "X-Cached-Hash", "short")
}
