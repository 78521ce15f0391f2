package conformance

import (
	"fmt"
	"net/http"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
)

func (c client) sendAdmin(method, target, body string) response {
	c.t.Helper()
	return c.selectToken(c.cluster.Admin.Token).sendRequest(method, "/v1/admin/"+target, body)
}

func (c client) getStatus() (status admin.Status) {
	c.sendAdmin(http.MethodGet, "status", "").requireStatus(http.StatusOK).decodeJSON(&status)
	return status
}

// waitForStatus repeats send until it gets status, and returns that response.
func (c client) waitForStatus(status int, send func() response) response {
	c.t.Helper()
	deadline := time.Now().Add(connectionTimeout)
	for {
		if reply := send(); reply.status == status || time.Now().After(deadline) {
			return reply.requireStatus(status)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func checkAuthentication(c client) {
	c.putKey("key", "original").requireHead()
	for _, token := range []string{"", "wrong", c.token + "x", c.token[:len(c.token)-1]} {
		other := c.selectToken(token)
		for _, refusal := range []response{
			other.getKey("key"), other.getKey("absent"), other.putKey("key", "changed"), other.deleteKey("key"),
			other.sendRequest(http.MethodGet, "/v1/keys", ""), other.sendRequest(http.MethodGet, "/v1/admin/status", ""),
		} {
			refusal.requireError(http.StatusUnauthorized)
			require.NotContains(c.t, refusal.body, c.token[:len(c.token)-1])
		}
	}
	for _, refusal := range []response{
		c.sendRequest(http.MethodGet, "/v1/admin/status", ""),
		c.sendRequest(http.MethodGet, "/v1/admin/locate?tenant="+c.tenant+"&key=key", ""),
		c.sendRequest(http.MethodPost, "/v1/admin/tenants", `{"name": "refused"}`),
		c.selectToken(c.cluster.Admin.Token).getKey("key"),
	} {
		require.Contains(c.t, []int{http.StatusUnauthorized, http.StatusForbidden}, refusal.status)
	}

	var readOnly admin.Token
	c.sendAdmin(http.MethodPost, "tenants/"+c.tenant+"/tokens", `{"read_only": true}`).requireStatus(http.StatusCreated).decodeJSON(&readOnly)
	reader := c.selectToken(readOnly.Token).selectGateway(1)
	reader.putKey("key", "changed").requireError(http.StatusForbidden)
	reader.deleteKey("key").requireError(http.StatusForbidden)
	reader.getKey("key").requireValue("original")
	c.sendAdmin(http.MethodDelete, "tenants/"+c.tenant+"/tokens/"+readOnly.ID, "").requireStatus(http.StatusNoContent)
	c.waitForStatus(http.StatusUnauthorized, func() response { return reader.getKey("key") })
}

func checkTenantIsolation(c client) {
	c.putKeys("a", "b")
	cursor := *c.listPage("limit=1").Cursor
	for i := range 6 {
		// The token works at once, on a gateway that did not create it.
		other := c.createTenant(fmt.Sprintf("%s-%d", c.tenant, i)).selectGateway(1 + i%2)
		other.getKey("a").requireError(http.StatusNotFound)
		require.NotContains(c.t, other.sendRequest(http.MethodGet, "/v1/keys?cursor="+cursor, "").body, `"hash"`)
		other.putKey("a", "other").requireHead()
		other.deleteKey("b").requireStatus(http.StatusNoContent)
		require.Equal(c.t, []string{"a"}, other.scanKeys(""))
	}
	c.getKey("a").requireValue("value")
	require.Equal(c.t, []string{"a", "b"}, c.scanKeys(""))
}

func checkTenantLimits(c client) {
	lastKey := 0
	putNewKey := func() response {
		lastKey++
		return c.putKey(fmt.Sprint(lastKey), makeValue(1000))
	}
	for limit, status := range map[string]int{`{"requests_per_second": 1}`: http.StatusTooManyRequests, `{"quota_bytes": 500}`: http.StatusForbidden} {
		c.sendAdmin(http.MethodPatch, "tenants/"+c.tenant, limit).requireStatus(http.StatusOK)
		c.waitForStatus(status, putNewKey)
		refusedKey := fmt.Sprint(lastKey)
		c.sendAdmin(http.MethodPatch, "tenants/"+c.tenant, `{"requests_per_second": 0, "quota_bytes": 0}`).requireStatus(http.StatusOK)
		c.waitForStatus(http.StatusOK, putNewKey)
		c.waitForStatus(http.StatusNotFound, func() response { return c.getKey(refusedKey) })
	}
}

func checkAdminAPI(c client) {
	require.Equal(c.t, "GET, PATCH", c.sendAdmin(http.MethodPut, "settings", "").header.Get("Allow"))
	var created map[string]any
	c.sendAdmin(http.MethodPost, "tenants", `{"name": "shop"}`).requireStatus(http.StatusCreated).decodeJSON(&created)
	require.Equal(c.t, "shop", created["name"])
	require.NotEmpty(c.t, created["token"])
	require.NotContains(c.t, c.sendAdmin(http.MethodGet, "tenants", "").body, created["token"])
	c.sendAdmin(http.MethodPost, "tenants", `{"name": "shop"}`).requireError(http.StatusConflict, "shop")
	for _, body := range []string{`{"name": ""}`, `{"name": "a/b"}`, `{"name": 1}`, `{`} {
		c.sendAdmin(http.MethodPost, "tenants", body).requireError(http.StatusBadRequest)
	}

	c.putKey("a b/c", "located").requireHead()
	before := c.getStatus()
	c.sendAdmin(http.MethodPost, "reconcile", "").requireStatus(http.StatusOK)
	require.Greater(c.t, c.getStatus().EpochFloor, before.EpochFloor)
	var location admin.Location
	c.sendAdmin(http.MethodGet, "locate?tenant="+c.tenant+"&key=a%20b/c", "").requireStatus(http.StatusOK).decodeJSON(&location)
	require.Equal(c.t, formatHash("located"), location.Hash)
	domains := map[string]bool{}
	for _, located := range location.Copies {
		require.Equal(c.t, c.cluster.GetNode(located.Node).Domain, located.Domain)
		domains[located.Domain] = true
	}
	require.Len(c.t, domains, 3)
	c.sendAdmin(http.MethodGet, "locate?tenant="+c.tenant+"&key=absent", "").requireError(http.StatusNotFound)

	// The fields are read by name, so that a renamed JSON tag fails here.
	var status map[string]any
	c.sendAdmin(http.MethodGet, "status", "").decodeJSON(&status)
	requireFields := func(object any, names ...string) {
		for _, name := range names {
			require.Contains(c.t, object, name)
		}
	}
	requireFields(status, "epoch", "epoch_floor", "nodes", "groups", "placement_groups", "missing_body_count")
	requireFields(status["placement_groups"], "total", "degraded")
	requireFields(status["nodes"].([]any)[0], "name", "role", "domain", "state", "body_count", "body_bytes")
	requireFields(status["groups"].([]any)[0], "id", "kind", "leader", "voters", "key_count")
	for _, group := range before.Groups {
		require.Len(c.t, group.Voters, 5)
		require.Subset(c.t, c.cluster.ListNodes(), group.Voters)
	}
}
