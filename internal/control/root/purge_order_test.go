package root

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestNameSelectsNoEarlierTenantDuringAPurge(t *testing.T) {
	const lastID uint64 = 50
	f := newFixture(t)
	for tenantID := uint64(1); tenantID <= lastID; tenantID++ {
		f.clockMs++
		f.apply(&Command_CreateTenant{&wire.Tenant{Id: tenantID, Name: "shop"}})
		f.setTenantState(tenantID, wire.TenantState_TENANT_STATE_DELETED)
	}
	require.Empty(t, f.getState().ListDueForPurge(f.clockMs))
	f.clockMs += testRetentionMs
	for _, tenant := range f.getState().ListDueForPurge(f.clockMs) {
		require.Equal(t, lastID, f.getState().Tenants.FindDeleted("shop").Id)
		f.setTenantState(tenant.Id, wire.TenantState_TENANT_STATE_PURGING)
	}
	require.Nil(t, f.getState().Tenants.FindDeleted("shop"))
}
