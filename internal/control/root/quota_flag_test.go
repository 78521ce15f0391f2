package root

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/release"
)

func TestRaisedQuotaClearsTheFlagWithoutAMeasurement(t *testing.T) {
	f := newFixture(t)
	f.getState().Header.FeatureLevel = release.FeatureLevel2
	f.createTenant(1, "shop")
	f.apply(&Command_UpdateTenant{&UpdateTenant{TenantId: 1, QuotaBytes: new(uint64(10)), ValueBytes: new(uint64(10))}})
	require.True(t, f.tenants.FindByID(1).IsOverQuota)
	f.apply(&Command_UpdateTenant{&UpdateTenant{TenantId: 1, QuotaBytes: new(uint64(11))}})
	require.False(t, f.tenants.FindByID(1).IsOverQuota)
}
