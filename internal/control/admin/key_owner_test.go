package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestOnlyAnActiveTenantsMissingKeysHaveItsName(t *testing.T) {
	require.Equal(t, "shop", formatKeyOwner(10, &wire.Tenant{Name: "shop", State: wire.TenantState_TENANT_STATE_ACTIVE}))
	require.Equal(t, "000000000000000a", formatKeyOwner(10, &wire.Tenant{Name: "shop", State: wire.TenantState_TENANT_STATE_DELETED}))
	require.Equal(t, "000000000000000a", formatKeyOwner(10, nil))
}
