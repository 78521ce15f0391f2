package tenants

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

func TestKnownNameIsConfirmedBeforeUse(t *testing.T) {
	d := &Directory{tenants: clustermap.NewTenants(), confirmNames: func(*eventloop.Task, time.Time) error { return errUnconfirmed }}
	require.NoError(t, d.tenants.Apply(&wire.TenantDelta{Version: 1, Tenants: []*wire.Tenant{{Id: 1, Name: "name", ModifiedVersion: 1}}}))
	_, err := d.FindByName(nil, "name", time.Time{})
	require.ErrorIs(t, err, errUnconfirmed)

	d.confirmNames = func(*eventloop.Task, time.Time) error {
		return d.tenants.Apply(&wire.TenantDelta{BaseVersion: 1, Version: 3, Tenants: []*wire.Tenant{
			{Id: 1, Name: "name", ModifiedVersion: 2, State: wire.TenantState_TENANT_STATE_DELETED},
			{Id: 2, Name: "name", ModifiedVersion: 3},
		}})
	}
	tenant, err := d.FindByName(nil, "name", time.Time{})
	require.NoError(t, err)
	require.EqualValues(t, 2, tenant.ID)
}
