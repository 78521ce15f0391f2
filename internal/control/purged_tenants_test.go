package control

import (
	"net/http"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestTenantWhosePurgeTheRootGroupHasLostIsDeletedAgain(t *testing.T) {
	const groupID = 2
	c := startCluster(t, 3)
	c.waitUntil(func() bool { return c.gateway.Maps.Get().HasFeatureLevel(release.FeatureLevel2) })
	getTenant := func(name string) api.Tenant {
		return callAdmin[api.Tenant](c, http.StatusOK, http.MethodGet, "/tenants/"+name, "")
	}
	c.createTenant("purged")
	c.createTenant("kept")
	tenantID, err := strconv.ParseUint(getTenant("purged").ID, 16, 64)
	require.NoError(t, err)

	// To the root group, a tombstone and a new generation are equivalent to its own accepted rollback.
	caller := c.startClient("caller", credentials.RoleControl, 0)
	c.waitUntil(func() bool {
		request := &wire.PurgeTenantRequest{GroupId: groupID, TenantId: tenantID}
		_, err := routing.CallLeader(c.newContext(), caller.Router, groupID, wire.PurgeTenant, request, testTimeout)
		return err == nil
	})
	c.waitUntil(func() bool {
		_, err := c.send(c.newRequest(http.MethodPost, "/catalog/generation", `{"generation": 1}`))
		return err == nil && wire.GetRecoveryGeneration(c.gateway.Maps.Get().Epoch) > 0
	})
	// A restore succeeds if the group stalls, and the tenant is then deleted again.
	c.waitUntil(func() bool {
		if getTenant("purged").State != api.TenantDeleted {
			return false
		}
		response, err := c.send(c.newRequest(http.MethodPost, "/tenants/purged/restore", ""))
		return err == nil && response.Status == http.StatusConflict
	})
	require.Equal(t, api.TenantActive, getTenant("kept").State)
	c.requireStatus(http.StatusOK, http.MethodDelete, "/tenants/kept", "")
	c.requireStatus(http.StatusOK, http.MethodPost, "/tenants/kept/restore", "")
}
