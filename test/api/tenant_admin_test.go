package api_test

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cli/localcluster"
)

func TestSettingsOfACreatedTenantHoldFromItsFirstRequest(t *testing.T) {
	name := createNamespace(t).Name + "-configured"
	for _, field := range []string{`"history": "1ms"`, `"allowed_origins": ["example.com"]`, `"quota_bytes": -1`} {
		callAdmin(t, 400, "POST", "/tenants", `{"name": "`+name+`", `+field+`}`)
	}
	created := decodeJSON[admin.CreateTenantResponse](t, callAdmin(t, 201, "POST", "/tenants", `{"name": "`+name+`", "requests_per_second": 500,
		"is_rate_limit_cluster_wide": true, "quota_bytes": 9000, "history": "1h", "has_atomic_writes": true, "allowed_origins": ["https://a.example"]}`))
	for range 2 {
		requireStatus(t, 200, newRequest(t, created.Token, "POST", "/v1/atomic", `{"puts": [{"key": "a", "value": "1"}, {"key": "z", "value": "2"}]}`))
	}
	versions := requireStatus(t, 200, newRequest(t, created.Token, "GET", "/v1/versions?key=a", ""))
	require.Len(t, decodeJSON[struct{ Versions []any }](t, versions).Versions, 2)
	tenant := decodeJSON[admin.Tenant](t, callAdmin(t, 200, "GET", "/tenants/"+name, ""))
	require.Equal(t, admin.Tenant{
		ID: tenant.ID, Name: name, State: admin.TenantActive, Tokens: tenant.Tokens, Usage: tenant.Usage, RequestsPerSecond: 500, IsRateLimitClusterWide: true,
		QuotaBytes: 9000, History: admin.Duration(time.Hour), HasAtomicWrites: true, AllowedOrigins: []string{"https://a.example"},
	}, tenant)
}

func TestTenantPagesKeepTheTenantsOfANameTogether(t *testing.T) {
	prefix := createNamespace(t).Name + "-page"
	callAdmin(t, 201, "POST", "/tenants", `{"name": "`+prefix+`1"}`)
	callAdmin(t, 200, "DELETE", "/tenants/"+prefix+"1", "")
	for _, suffix := range []string{"3", "2", "1"} {
		callAdmin(t, 201, "POST", "/tenants", `{"name": "`+prefix+suffix+`"}`)
	}
	listNames := func(query string) (names []string, cursor string) {
		page := decodeJSON[admin.TenantList](t, callAdmin(t, 200, "GET", "/tenants"+query, ""))
		for _, tenant := range page.Tenants {
			names = append(names, tenant.Name)
		}
		return names, page.Cursor
	}
	names, cursor := listNames("?limit=1&cursor=" + prefix)
	require.Equal(t, []string{prefix + "1", prefix + "1"}, names)
	names, _ = listNames("?limit=2&cursor=" + cursor)
	require.Equal(t, []string{prefix + "2", prefix + "3"}, names)
	names, cursor = listNames("")
	require.Subset(t, names, []string{prefix + "1", prefix + "3"})
	require.Empty(t, cursor)
	for _, query := range []string{"limit=0", "limit=10001", "cursor=%20"} {
		callAdmin(t, 400, "GET", "/tenants?"+query, "")
	}
}

func TestTokenNamesAppearInListsAndTheAuditLog(t *testing.T) {
	name := createNamespace(t).Name + "-named"
	callAdmin(t, 201, "POST", "/tenants", `{"name": "`+name+`", "token_name": "first"}`)
	callAdmin(t, 201, "POST", "/tenants/"+name+"/tokens", `{"name": "zweites Gerät"}`)
	for _, invalid := range []string{`a\nb`, strings.Repeat("a", 65)} {
		callAdmin(t, 400, "POST", "/tokens", `{"name": "`+invalid+`"}`)
	}
	tenant := decodeJSON[admin.Tenant](t, callAdmin(t, 200, "GET", "/tenants/"+name, ""))
	require.Equal(t, []string{"first", "zweites Gerät"}, []string{tenant.Tokens[0].Name, tenant.Tokens[1].Name})

	token := decodeJSON[admin.Token](t, callAdmin(t, 201, "POST", "/tokens", `{"name": "nightly backup"}`))
	require.Contains(t, string(callAdmin(t, 200, "GET", "/tokens", "").body), `"name":"nightly backup"`)
	requireStatus(t, 404, newRequest(t, token.Token, "GET", "/v1/keys/k", "", "X-Tenant-Id", tenant.ID))
	requireStatus(t, 204, newRequest(t, token.Token, "DELETE", "/v1/admin/tokens/"+token.ID, ""))
	requireLogRecord(t, `admin token used on tenant data.*`+name+`.*"token_name":"nightly backup"`)
	requireLogRecord(t, `admin action.*"token_name":"nightly backup".*DELETE`)
}

func requireLogRecord(t *testing.T, pattern string) {
	t.Helper()
	expected := regexp.MustCompile(pattern)
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(description.Nodes, func(node localcluster.Node) bool {
			content, _ := os.ReadFile(node.LogFile)
			return expected.Match(content)
		})
	}, waitTimeout, pollInterval, "no log has %s", pattern)
}
