package control

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestInvalidRequestsNameTheirCauseAndChangeNothing(t *testing.T) {
	c := startCluster(t, 3)
	tenant := c.createTenant("shop")
	before := callAdmin[api.Settings](c, http.StatusOK, http.MethodGet, "/settings", "")
	for _, test := range []struct {
		status                      int
		method, path, body, message string
	}{
		{409, "POST", "/tenants", `{"name": "shop"}`, `"shop" already exists`},
		{400, "POST", "/tenants", `{"name": "a/b"}`, `name is "a/b"`},
		{400, "POST", "/tenants", ``, `name is ""`},
		{400, "POST", "/tenants", `{"name": "a", "quota": 1}`, `"quota"`},
		{400, "POST", "/tenants", `{"name": "a"} {}`, "more data"},
		{400, "PATCH", "/tenants/shop", `{"quota_bytes": -1}`, "quota_bytes"},
		{404, "DELETE", "/tenants/absent", ``, `"absent"`},
		{404, "DELETE", "/tenants/shop/tokens/absent", ``, `"absent"`},
		{409, "DELETE", "/tokens/initial", ``, "last admin token"},
		{400, "PATCH", "/settings", `{"is_collection_paused": true, "reconcile_interval": "0s"}`, "reconcile_interval is 0s"},
		{400, "PATCH", "/settings", `{"repair_delay": "soon"}`, `"soon"`},
		{404, "POST", "/nodes/absent/drain", ``, `"absent"`},
		{400, "POST", "/maintenance", `{"enabled": true}`, "exactly one"},
		{404, "POST", "/maintenance", `{"domain": "absent"}`, `"absent"`},
		{409, "POST", "/placement-groups/double", ``, "count is 0"},
		{400, "POST", "/ranges/move", `{"start": "xyz"}`, `"xyz"`},
		{404, "POST", "/groups/declare-lost", `{"nodes": ["absent"]}`, `"absent"`},
		{405, "PUT", "/settings", ``, "expected GET or PATCH"},
		{404, "GET", "/tenants/../status", ``, "not part of the admin API"},
	} {
		failure := callAdmin[api.ErrorResponse](c, test.status, test.method, test.path, test.body)
		require.Contains(t, failure.Error.Message, test.message)
	}
	status := c.waitUntilHealthy()
	require.Equal(t, before, status.Settings)
	require.Equal(t, 1, status.TenantCount)
	for token, expectedStatus := range map[string]int{"": http.StatusUnauthorized, "wrong": http.StatusUnauthorized, tenant.Token: http.StatusForbidden} {
		c.token = token
		c.requireStatus(expectedStatus, http.MethodGet, "/status", "")
	}
}

func TestConcurrentAndRepeatedCreationsTakeEffectOnce(t *testing.T) {
	const tenantCount = 500
	c := startCluster(t, 3)
	var callers errgroup.Group
	for index := range tenantCount {
		request := c.newRequest(http.MethodPost, "/tenants", fmt.Sprintf(`{"name": "tenant-%d"}`, index))
		callers.Go(func() error {
			first, firstErr := c.send(request)
			second, secondErr := c.send(request)
			if first.GetStatus() != http.StatusCreated || !first.EqualVT(second) {
				return fmt.Errorf("answers are %v (%w) and %v (%w), expected the same 201", first, firstErr, second, secondErr)
			}
			return nil
		})
	}
	require.NoError(t, callers.Wait())
	require.Len(t, callAdmin[api.TenantList](c, http.StatusOK, http.MethodGet, "/tenants", "").Tenants, tenantCount)
}

func TestTokensRotate(t *testing.T) {
	c := startCluster(t, 3)
	tenant := c.createTenant("shop")
	added := callAdmin[api.Token](c, http.StatusCreated, http.MethodPost, "/tenants/shop/tokens", `{"read_only": true}`)
	c.requireStatus(http.StatusNoContent, http.MethodDelete, "/tenants/shop/tokens/"+tenant.TokenID, "")
	require.False(t, c.isGranted(tenant.Token))
	require.True(t, c.isGranted(added.Token))
	added.Token = ""
	require.Equal(t, []api.Token{added}, callAdmin[api.Tenant](c, http.StatusOK, http.MethodGet, "/tenants/shop", "").Tokens)

	admin := callAdmin[api.Token](c, http.StatusCreated, http.MethodPost, "/tokens", "")
	c.requireStatus(http.StatusNoContent, http.MethodDelete, "/tokens/initial", "")
	c.requireStatus(http.StatusUnauthorized, http.MethodGet, "/tokens", "")
	c.token = admin.Token
	require.Len(t, callAdmin[api.TokenList](c, http.StatusOK, http.MethodGet, "/tokens", "").Tokens, 1)
}

func TestDeletedTenantIsRestoredOrPurged(t *testing.T) {
	c := startCluster(t, 3)
	tenant := c.createTenant("shop")
	tenantID := c.readTenants().FindByName("shop").Id
	c.requireStatus(http.StatusOK, http.MethodPatch, "/tenants/shop", `{"requests_per_second": 10, "quota_bytes": 1000}`)
	deleted := callAdmin[api.Tenant](c, http.StatusOK, http.MethodDelete, "/tenants/shop", "")
	require.InDelta(t, 24, time.Duration(deleted.RetentionRemaining).Hours(), 0.1)
	require.False(t, c.isGranted(tenant.Token))
	require.EqualValues(t, 1000, callAdmin[api.Tenant](c, http.StatusOK, http.MethodPost, "/tenants/shop/restore", "").QuotaBytes)
	require.True(t, c.isGranted(tenant.Token))

	initial := c.gateway.Maps.Get()
	for index, groupID := range initial.ListIndexGroups() {
		move := fmt.Sprintf(`{"tenant": "shop", "start": "%da", "end": "%db", "group_id": %d}`, index, index, groupID)
		c.requireStatus(http.StatusNoContent, http.MethodPost, "/ranges/move", move)
	}
	c.waitUntil(func() bool { return len(c.gateway.Maps.Get().Routes) > len(initial.Routes) })
	c.requireStatus(http.StatusOK, http.MethodDelete, "/tenants/shop", "")
	c.requireStatus(http.StatusOK, http.MethodPatch, "/settings", `{"tenant_retention": "100ms"}`)
	c.waitUntil(func() bool { return c.readTenants().FindByID(tenantID) == nil })
	c.waitUntil(func() bool { return len(c.gateway.Maps.Get().Routes) == len(initial.Routes) })
	c.requireStatus(http.StatusNotFound, http.MethodPost, "/tenants/shop/restore", "")
	for domain := range 3 {
		c.startStorage(domain) // The index serves tenants once storage nodes have confirmed the history.
	}
	key := wire.AppendIndexKey(nil, tenantID, []byte("key"))
	write := &wire.Write{Key: key, RequestId: make([]byte, 16), DeadlineMs: time.Now().Add(testTimeout).UnixMilli()}
	request := &wire.CommitRequest{GroupId: c.gateway.Maps.Get().FindIndexGroup(key), Writes: []*wire.Write{write}}
	response, err := routing.CallLeader(c.newContext(), c.gateway.Router, request.GroupId, wire.Commit, request, time.Second)
	require.NoError(t, err)
	require.Equal(t, wire.WriteStatus_WRITE_STATUS_TENANT_DELETED, response.Results[0].Status)
	c.createTenant("shop")
	require.NotEqual(t, tenantID, c.readTenants().FindByName("shop").Id)
}

func TestOnlyTheRootLeaderExportsClusterMetrics(t *testing.T) {
	c := startCluster(t, 3)
	c.waitUntil(func() bool {
		var metrics strings.Builder
		for nodeID := range uint32(len(c.members)) {
			response, _ := wire.GetDiagnostics.Call(c.newContext(), c.gateway.Client, c.gateway.Maps.Get().GetTarget(nodeID+1), &wire.DiagnosticsRequest{Target: "/metrics"})
			metrics.Write(response.GetBody())
		}
		return strings.Count(metrics.String(), `certkv_cluster_nodes{role="control",state="up"} 3`) == 1 &&
			strings.Count(metrics.String(), "certkv_root_is_leader 0") == 2 && strings.Contains(metrics.String(), "certkv_cluster_leaderless_groups 0")
	})
}
