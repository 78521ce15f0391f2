package root

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func newCreation(tenantID uint64, name string) *Command_CreateTenant {
	return &Command_CreateTenant{&wire.Tenant{Id: tenantID, Name: name, Tokens: []*wire.Token{newToken(name)}}}
}

func newStateChange(tenantID uint64, state wire.TenantState) *Command_SetTenantState {
	return &Command_SetTenantState{&SetTenantState{TenantId: tenantID, State: state, GroupIds: []uint32{2}}}
}

func (f *fixture) createTenant(tenantID uint64, name string) { f.apply(newCreation(tenantID, name)) }

func (f *fixture) setTenantState(tenantID uint64, state wire.TenantState) {
	f.apply(newStateChange(tenantID, state))
}

func (f *fixture) isGranted(token string) bool {
	_, ok := f.tenants.FindGrant(clustermap.HashToken([]byte(token)))
	return ok
}

func TestTenantNamesAreUniqueWithinAnEntry(t *testing.T) {
	f := newFixture(t)
	results := f.applyEntry(&Command{Kind: newCreation(1, "shop")}, &Command{Kind: newCreation(2, "shop")})
	require.NoError(t, results[0])
	require.ErrorContains(t, results[1], "already exists")
	f.requireRefused(ReasonConflict, newCreation(1, "other"))
}

func TestDeletedTenantIsRetainedThenPurged(t *testing.T) {
	f := newFixture(t)
	f.createTenant(1, "shop")
	f.requireRefused(ReasonConflict, newStateChange(1, wire.TenantState_TENANT_STATE_PURGING))
	f.setTenantState(1, wire.TenantState_TENANT_STATE_DELETED)
	require.False(t, f.isGranted("shop"))
	f.setTenantState(1, wire.TenantState_TENANT_STATE_ACTIVE)
	require.True(t, f.isGranted("shop"))

	f.clockMs = 5000
	f.setTenantState(1, wire.TenantState_TENANT_STATE_DELETED)
	f.createTenant(2, "shop")
	f.requireRefused(ReasonConflict, newStateChange(1, wire.TenantState_TENANT_STATE_ACTIVE))
	f.clockMs += testRetentionMs - 1
	f.requireRefused(ReasonConflict, newStateChange(1, wire.TenantState_TENANT_STATE_PURGING))
	f.clockMs++
	f.setTenantState(1, wire.TenantState_TENANT_STATE_PURGING)
	require.Nil(t, f.getState().Tenants.FindDeleted("shop"))
	f.requireRefused(ReasonConflict, newStateChange(1, wire.TenantState_TENANT_STATE_ACTIVE))
	f.requireRefused(ReasonConflict, &Command_SetTenantState{&SetTenantState{TenantId: 1, State: wire.TenantState_TENANT_STATE_PURGED}})
	f.setTenantState(1, wire.TenantState_TENANT_STATE_PURGED)
	require.Nil(t, f.tenants.FindByID(1))
	f.requireRefused(ReasonNotFound, newStateChange(1, wire.TenantState_TENANT_STATE_ACTIVE))
	require.Empty(t, f.getState().Tenants.ListMonitored())
	require.EqualValues(t, 2, f.tenants.FindByName("shop").Id)
}

func (f *fixture) createWithAssignedID(name string) (tenantID uint64) {
	creation := newCreation(0, name)
	creation.CreateTenant.Nonce = 0xabcdef0123456789
	f.apply(creation)
	return f.getState().Tenants.FindByName(name).Id
}

func (f *fixture) purgeTenant(tenantID uint64) {
	f.setTenantState(tenantID, wire.TenantState_TENANT_STATE_DELETED)
	f.clockMs += testRetentionMs
	f.setTenantState(tenantID, wire.TenantState_TENANT_STATE_PURGING)
	f.setTenantState(tenantID, wire.TenantState_TENANT_STATE_PURGED)
}

func TestChurnLeavesNoTenantRecordsAndReusesNoID(t *testing.T) {
	f := newFixture(t)
	f.createWithAssignedID("kept")
	for serial := uint64(2); serial <= 200; serial++ {
		tenantID := f.createWithAssignedID("temporary")
		require.Equal(t, 0xabcdef0000000000+serial, tenantID)
		f.requireRefused(ReasonConflict, newCreation(0, "temporary"))
		f.purgeTenant(tenantID)
		require.NoError(t, f.machine.Restore(f.store))
	}
	require.Equal(t, 1, f.tenants.GetSize().TenantCount)
	iterator, err := f.store.DB.NewIter(&pebble.IterOptions{LowerBound: []byte{kindTenant}})
	require.NoError(t, err)
	require.True(t, iterator.First())
	require.False(t, iterator.Next(), "the database has a second tenant record")
	require.NoError(t, iterator.Close())
}

func TestFollowerThatMissedAPurgeLearnsItFromARestoredReplica(t *testing.T) {
	f := newFixture(t)
	tenantID := f.createWithAssignedID("shop")
	paused := f.tenants
	f.tenants = clustermap.NewTenants()
	f.purgeTenant(tenantID)
	require.NoError(t, f.machine.Restore(f.store))
	f.tenants = paused
	require.True(t, f.isGranted("shop"))
	f.requireReproducible()
	require.False(t, f.isGranted("shop"))
	require.True(t, f.isGranted("admin"))
}

func TestLossReplacesFollowersDirectoriesAndSkipsSerialNumbers(t *testing.T) {
	survivor, lost := newFixture(t), newFixture(t)
	tenantID := survivor.createWithAssignedID("shop")
	lost.createWithAssignedID("shop")
	var lastLostID uint64
	for _, name := range []string{"a", "b", "c", "d"} {
		lastLostID = lost.createWithAssignedID(name)
	}
	survivor.purgeTenant(tenantID) // under versions that the lost entries had too

	survivor.tenants = lost.tenants
	survivor.apply(&Command_RecordLoss{&RecordLoss{NodeIds: []uint32{1, 2}}})
	require.False(t, survivor.isGranted("shop"))
	require.False(t, survivor.isGranted("a"))
	require.Greater(t, survivor.createWithAssignedID("blog"), lastLostID)
}

func TestSerialNumberDoesNotOverflow(t *testing.T) {
	f := newFixture(t)
	f.getState().Header.LastTenantSerial = wire.MaxTenantSerial - 1
	f.createWithAssignedID("last")
	f.requireRefused(ReasonConflict, newCreation(0, "excess"))
}

func TestQuotaFlagFollowsUsageAndQuota(t *testing.T) {
	f := newFixture(t)
	f.createTenant(1, "shop")
	for _, step := range []struct {
		update   *UpdateTenant
		expected bool
	}{
		{&UpdateTenant{QuotaBytes: new(uint64(100)), ValueBytes: new(uint64(99))}, false},
		{&UpdateTenant{ValueBytes: new(uint64(100))}, true},
		{&UpdateTenant{RequestsPerSecond: new(uint32(5))}, true},
		{&UpdateTenant{QuotaBytes: new(uint64(0))}, false},
	} {
		step.update.TenantId = 1
		f.apply(&Command_UpdateTenant{step.update})
		require.Equal(t, step.expected, f.tenants.FindByID(1).IsOverQuota, "after %v", step.update)
	}
}

func TestLastAdminTokenCannotBeRevoked(t *testing.T) {
	f := newFixture(t)
	f.requireRefused(ReasonConflict, &Command_RevokeToken{&RevokeToken{TokenId: "admin"}})
	f.apply(&Command_AddToken{&AddToken{Token: newToken("second")}})
	f.apply(&Command_RevokeToken{&RevokeToken{TokenId: "admin"}})
	f.requireRefused(ReasonNotFound, &Command_RevokeToken{&RevokeToken{TokenId: "admin"}})
	require.False(t, f.isGranted("admin"))
	require.True(t, f.isGranted("second"))
}
