package tenants

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestEntriesOfDeletedTenantsAreForgotten(t *testing.T) {
	var table Table[int]
	tenants := clustermap.NewTenants()
	require.NoError(t, tenants.Apply(&wire.TenantDelta{Version: 1, Tenants: []*wire.Tenant{
		{Id: 1, ModifiedVersion: 1}, {Id: 2, ModifiedVersion: 1, State: wire.TenantState_TENANT_STATE_DELETED},
	}}))
	active, deleted, purged := table.Get(1), table.Get(2), table.Get(3)
	table.forgetDeletedTenants(tenants)
	require.Same(t, active, table.Get(1))
	require.NotSame(t, deleted, table.Get(2))
	require.NotSame(t, purged, table.Get(3))
}
