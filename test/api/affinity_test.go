package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/affinity"
)

func TestGatewayIssuesAffinityOnRequest(t *testing.T) {
	tenant := createNamespace(t)
	requestRange := func(token string) affinity.Range {
		received := requireStatus(t, 200, newRequest(t, token, "GET", "/v1/keys", "", affinity.RequestHeader, "1"))
		parsed, _ := affinity.ParseRange(received.header.Get(affinity.ResponseHeader))
		return parsed
	}
	require.Eventually(t, func() bool { return requestRange(tenant.Token).Width > 0 }, waitTimeout, pollInterval)
	require.NotEqual(t, affinity.AllGateways, requestRange(tenant.Token))
	require.Empty(t, requireStatus(t, 200, newRequest(t, tenant.Token, "GET", "/v1/keys", "")).header.Get(affinity.ResponseHeader))

	callAdmin(t, 200, "PATCH", "/tenants/"+tenant.Name, `{"requests_per_second": 1000}`)
	require.Eventually(t, func() bool { return requestRange(tenant.Token) == affinity.AllGateways }, waitTimeout, pollInterval)
	callAdmin(t, 200, "PATCH", "/tenants/"+tenant.Name, `{"is_rate_limit_cluster_wide": true}`)
	require.Eventually(t, func() bool { return requestRange(tenant.Token) != affinity.AllGateways }, waitTimeout, pollInterval)
}
