package control

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/clustermap"
	"github.com/corvane/certkv/internal/credentials"
	"github.com/corvane/certkv/internal/node"
	"github.com/corvane/certkv/internal/routing"
	"github.com/corvane/certkv/internal/wire"
)

func TestPurgeOfRestoredTenantIsNotConfirmed(t *testing.T) {
	c := startCluster(t, 3)
	c.createTenant("shop")
	tenantID, err := strconv.ParseUint(callAdmin[api.Tenant](c, http.StatusOK, http.MethodDelete, "/tenants/shop", "").ID, 16, 64)
	require.NoError(t, err)
	c.requireStatus(http.StatusOK, http.MethodPost, "/tenants/shop/restore", "")
	caller, request := c.startClient("caller", credentials.RoleControl, 0), &wire.ConfirmPurgeRequest{TenantId: tenantID}
	_, err = routing.CallLeader(c.newContext(), caller.Router, clustermap.RootGroupID, wire.ConfirmPurge, request, time.Second)
	require.ErrorContains(t, err, "is not purging tenant")
}

// A root group cannot tell its restart from a restore of its disks.
func TestPurgeWaitsForConfirmedHistory(t *testing.T) {
	c := startCluster(t, 3)
	storageNodes := []*node.Base{c.startStorage(0), c.startStorage(1), c.startStorage(2)}
	c.waitForStatus(func(status api.Status) bool { return status.PlacementGroups.Total > 0 })
	c.createTenant("shop")
	tenantID := c.readTenants().FindByName("shop").Id
	c.requireStatus(http.StatusOK, http.MethodDelete, "/tenants/shop", "")
	for _, base := range storageNodes {
		base.Close()
	}
	c.stop(c.members...)
	c.start(c.members...)
	c.requireStatus(http.StatusOK, http.MethodPatch, "/settings", `{"tenant_retention": "100ms"}`)
	c.waitUntil(func() bool {
		return c.readTenants().FindByID(tenantID).GetState() == wire.TenantState_TENANT_STATE_PURGING
	})
	caller, request := c.startClient("caller", credentials.RoleControl, 0), &wire.ConfirmPurgeRequest{TenantId: tenantID}
	current, err := caller.Maps.WaitForEpoch(c.newContext(), 1)
	require.NoError(t, err)
	nodeIDs := current.OrderReplicaNodes(clustermap.RootGroupID, 0)
	_, _, err = routing.CallAny(c.newContext(), caller.Client, current, nodeIDs, wire.ConfirmPurge, request, readBarrierTimeout)
	require.ErrorContains(t, err, "have not confirmed the history")
}
