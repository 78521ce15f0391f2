package control

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
)

func TestEpochsOfTenantChangesCrossIntoTheNextGenerationWithoutEffect(t *testing.T) {
	const groupID, remainingEpochCount = 2, 100
	c := startCluster(t, 3)
	for index := range 3 {
		c.runStorageNode(c.newConfig(fmt.Sprint("storage-", index), credentials.RoleStorage, index, reserveAddress(t)), t.TempDir())
	}
	c.waitUntil(func() bool { return len(c.gateway.Maps.Get().PlacementGroups) > 0 })
	// An accepted rollback continues one generation after the epoch of its evidence.
	witness := c.startClient("witness", credentials.RoleGateway, 0)
	registration := witness.NewRegistration(0)
	registration.HistoryPoint = &wire.HistoryPoint{BranchId: 1, Epoch: 1<<wire.RecoveryGenerationEpochShift - remainingEpochCount}
	_, err := witness.Router.Register(c.newContext(), registration)
	require.NoError(t, err)
	c.requireResponse(http.StatusOK, c.signRequest(c.newRequest(http.MethodPost, "/groups/accept-rollback", `{"confirm": true}`)))
	isSettled := func(status api.Status) bool { return len(status.Problems) == 0 && status.PlacementGroups.Degraded == 0 }
	status := c.waitForStatus(func(status api.Status) bool { return len(status.Problems) == 0 })
	require.EqualValues(t, 1, wire.GetRecoveryGeneration(status.Epoch))
	c.requireStatus(http.StatusOK, http.MethodPatch, "/settings", `{"is_collection_paused": false}`)

	var token string
	for index := range remainingEpochCount {
		token = c.createTenant(fmt.Sprint("tenant-", index)).Token
	}
	c.waitUntil(func() bool {
		response, err := c.send(c.newRequest(http.MethodPost, "/reconcile", ""))
		return err == nil && response.Status == http.StatusOK
	})
	status = c.waitForStatus(isSettled)
	require.EqualValues(t, 2, wire.GetRecoveryGeneration(status.EpochFloor))
	require.Equal(t, remainingEpochCount, status.TenantCount)
	require.False(t, status.Settings.IsCollectionPaused)
	require.True(t, c.isGranted(token))
	write := &wire.Write{Key: wire.AppendIndexKey(nil, 1, []byte("key")), RequestId: make([]byte, state.RequestIDSize)}
	c.waitUntil(func() bool {
		request := &wire.CommitRequest{GroupId: groupID, Writes: []*wire.Write{write}}
		_, err := routing.CallLeader(c.newContext(), c.gateway.Router, groupID, wire.Commit, request, testTimeout)
		return err == nil
	})
}
