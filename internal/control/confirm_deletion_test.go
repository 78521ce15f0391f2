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
