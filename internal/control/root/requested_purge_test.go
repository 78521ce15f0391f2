package root

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestRequestedPurgeEndsOnlyTheRetention(t *testing.T) {
	f := newFixture(t)
	purge := &Command_SetTenantState{&SetTenantState{TenantId: 1, State: wire.TenantState_TENANT_STATE_PURGING, EndsRetention: true}}
	setPaused := func(isPaused bool) { f.apply(&Command_UpdateSettings{&UpdateSettings{IsCollectionPaused: &isPaused}}) }
	f.createTenant(1, "shop")
	f.createTenant(2, "blog")
	f.setTenantState(1, wire.TenantState_TENANT_STATE_DELETED)
	f.setTenantState(2, wire.TenantState_TENANT_STATE_DELETED)
	f.requireRefused(ReasonConflict, purge) // below feature level 3

	f.branchID, f.featureLevel = 1, release.FeatureLevel3
	setPaused(true)
	f.apply(&Command_ConfirmHistory{&wire.Empty{}})
	f.requireRefused(ReasonConflict, purge)
	setPaused(false)
	f.setTenantState(1, wire.TenantState_TENANT_STATE_ACTIVE)
	f.requireRefused(ReasonConflict, purge)

	f.setTenantState(1, wire.TenantState_TENANT_STATE_DELETED)
	f.apply(purge)
	f.requireRefused(ReasonConflict, newStateChange(1, wire.TenantState_TENANT_STATE_ACTIVE))
	due := f.getState().ListDueForPurge(f.clockMs)
	require.Len(t, due, 1)
	require.EqualValues(t, 1, due[0].Id)
}
