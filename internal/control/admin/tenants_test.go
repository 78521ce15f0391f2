package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

func TestDelayedAttemptsDoNotRecreateAPurgedTenantsIDOrTokens(t *testing.T) {
	leader := &localLeader{state: root.NewState()}
	leader.state.Map.Settings = &wire.Settings{}
	sendRequests := func() *wire.Tenant {
		for range 2 {
			require.NoError(t, leader.callEndpoint(createTenant, "first", "", `{"name": "shop"}`))
			require.NoError(t, leader.callEndpoint(createToken, "second", "shop", ""))
		}
		return leader.state.Tenants.FindByName("shop")
	}
	purged := sendRequests()
	require.Len(t, purged.Tokens, 2)
	require.ErrorContains(t, leader.callEndpoint(createTenant, "third", "", `{"name": "shop"}`), "already exists")
	setState := func(state wire.TenantState) {
		change := &root.SetTenantState{TenantId: purged.Id, State: state}
		require.NoError(t, leader.Propose(t.Context(), &root.Command{Kind: &root.Command_SetTenantState{SetTenantState: change}}))
	}
	setState(wire.TenantState_TENANT_STATE_DELETED)
	require.ErrorContains(t, leader.callEndpoint(createTenant, "first", "", `{"name": "shop"}`), "and then deleted")
	setState(wire.TenantState_TENANT_STATE_PURGING)
	setState(wire.TenantState_TENANT_STATE_PURGED)

	leader.state.Results = root.NewState().Results // as after their expiry
	require.Equal(t, wire.GetTenantSerial(purged.Id)+1, wire.GetTenantSerial(sendRequests().Id))
	for _, token := range purged.Tokens {
		_, isGranted := leader.state.Tenants.FindGrant(clustermap.TokenHash(token.Hash))
		require.False(t, isGranted, "token %s", token.Id)
	}
}

func TestTokenNamesAndNewSettingsNeedFeatureLevel3(t *testing.T) {
	leader := &localLeader{state: root.NewState()}
	leader.state.Map.Settings = &wire.Settings{FeatureLevel: release.FeatureLevel2}
	for _, field := range []string{`"token_name": "a"`, `"history": "1h"`, `"has_atomic_writes": true`, `"is_rate_limit_cluster_wide": true`, `"allowed_origins": ["*"]`} {
		require.ErrorContains(t, leader.callEndpoint(createTenant, field, "", `{"name": "shop", `+field+`}`), "level 3")
	}
	require.NoError(t, leader.callEndpoint(createTenant, "limits", "", `{"name": "shop", "quota_bytes": 1, "requests_per_second": 1}`))
	for _, tenantName := range []string{"", "shop"} {
		require.ErrorContains(t, leader.callEndpoint(createToken, "token", tenantName, `{"name": "a"}`), "level 3")
	}
}
