package control

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestPurgeOfRestoredTenantIsNotConfirmed(t *testing.T) {
	c := startCluster(t, 3)
	c.createTenant("shop")
	tenantID, err := strconv.ParseUint(callAdmin[api.Tenant](c, http.StatusOK, http.MethodDelete, "/tenants/shop", "").ID, 16, 64)
	require.NoError(t, err)
	c.requireStatus(http.StatusOK, http.MethodPost, "/tenants/shop/restore", "")
	caller, request := c.startClient("caller", credentials.RoleControl, 0), &wire.ConfirmPurgeRequest{TenantId: tenantID}
	_, err = routing.CallLeader(c.newContext(), caller.Router, clustermap.RootGroupID, wire.ConfirmPurge, request, time.Second)
	require.ErrorContains(t, err, "is not purging the tenant")
	require.Equal(t, rpc.CodeInvalid, rpc.Classify(err).Code)
}

// A root group cannot tell its restart from a restore of its disks.
func TestPurgeWaitsForConfirmedHistory(t *testing.T) {
	c := startCluster(t, 3)
	storageNodes := []*node.Base{c.startStorage(0), c.startStorage(1), c.startStorage(2)}
	c.waitForStatus(func(status api.Status) bool { return status.PlacementGroups.Total > 0 })
	c.createTenant("shop")
	c.requireStatus(http.StatusOK, http.MethodDelete, "/tenants/shop", "")
	c.electLeaderWithoutStorageNodes(storageNodes) // After the restart, settings cannot change.
	c.requireStatus(http.StatusOK, http.MethodPatch, "/settings", `{"tenant_retention": "100ms"}`)
	c.stop(c.members...)
	c.start(c.members...)
	c.requireStatus(http.StatusOK, http.MethodGet, "/settings", "")
	time.Sleep(3 * tenantCheckInterval)
	c.requireStatus(http.StatusOK, http.MethodGet, "/tenants/shop", "") // A tenant is not found once its purge has started.
}

// A root group may be restored to a state in which the purge has started.
func TestStartedPurgeIsNotConfirmedWithoutTrustedHistory(t *testing.T) {
	checkWith := func(history *wire.History) error {
		current := &clustermap.Map{History: history, PlacementGroups: []*wire.PlacementGroup{{}}}
		return checkPurge(current, &wire.Tenant{State: wire.TenantState_TENANT_STATE_PURGING})
	}
	require.NoError(t, checkWith(&wire.History{IsConfirmed: true}))
	require.ErrorContains(t, checkWith(&wire.History{}), "have not confirmed the history")
	require.ErrorContains(t, checkWith(&wire.History{IsConfirmed: true, Mismatch: &wire.HistoryMismatch{}}), "have not confirmed the history")
}
