package control

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/cluster/witness"
	"github.com/corvane/certkv/internal/storage/historyfile"
)

func TestStorageNodesSaveALaterEpochAfterEachTenantChange(t *testing.T) {
	c := startCluster(t, 3)
	directories := []string{t.TempDir(), t.TempDir(), t.TempDir()}
	for index, directory := range directories {
		c.runStorageNode(c.newConfig(fmt.Sprint("storage-", index), credentials.RoleStorage, index, reserveAddress(t)), directory)
	}
	c.waitUntil(func() bool { return len(c.gateway.Maps.Get().PlacementGroups) > 0 })
	isWitnessed := func(change func()) bool {
		previousEpoch, savedCount := callAdmin[api.Status](c, http.StatusOK, http.MethodGet, "/status", "").Epoch, 0
		change()
		for _, directory := range directories {
			if historyfile.Load(vfs.Default, directory, slog.New(slog.DiscardHandler)).GetPoint().GetEpoch() > previousEpoch {
				savedCount++
			}
		}
		return savedCount >= witness.Quorum
	}
	// A stall can outlast the wait for the witnesses, so the round is repeated. Other epochs cannot fall into each of its changes.
	roundCount := 0
	c.waitUntil(func() bool {
		roundCount++
		name, token := fmt.Sprint("tenant-", roundCount), api.Token{}
		path := "/tenants/" + name
		return isWitnessed(func() { c.createTenant(name) }) &&
			isWitnessed(func() { token = callAdmin[api.Token](c, http.StatusCreated, http.MethodPost, path+"/tokens", "") }) &&
			isWitnessed(func() { c.requireStatus(http.StatusNoContent, http.MethodDelete, path+"/tokens/"+token.ID, "") }) &&
			isWitnessed(func() { c.requireStatus(http.StatusOK, http.MethodPatch, path, `{"requests_per_second": 5}`) }) &&
			isWitnessed(func() { c.requireStatus(http.StatusOK, http.MethodDelete, path, "") }) &&
			isWitnessed(func() { c.requireStatus(http.StatusOK, http.MethodPost, path+"/restore", "") })
	})
}

func TestTenantChangeIsAcknowledgedAfterSlowWitnessesAnswer(t *testing.T) {
	c := startCluster(t, 3)
	savedEpochs := make([]atomic.Uint64, 3)
	for index := range savedEpochs {
		base := c.startClient(fmt.Sprint("storage-", index), credentials.RoleStorage, index)
		server, err := base.Listen()
		require.NoError(t, err)
		wire.SaveHistoryPoint.Handle(server, func(_ context.Context, _ *rpc.Incoming, request *wire.MapEpoch) (*wire.Empty, error) {
			time.Sleep(200 * time.Millisecond)
			savedEpochs[index].Store(request.Epoch)
			return &wire.Empty{}, nil
		})
		serveEmptyCommits(server, base)
		server.Serve()
		base.Go(func(ctx context.Context) {
			base.Router.KeepRegistered(ctx, base.NewRegistration(1<<30), func(request *wire.HeartbeatRequest) func() {
				request.Storage = &wire.StorageStats{FreeBytes: 1 << 30}
				return func() {}
			})
		})
	}
	c.waitUntil(func() bool { return len(c.gateway.Maps.Get().PlacementGroups) > 0 })
	tenantCount := 0
	c.waitUntil(func() bool {
		previousEpoch, savedCount := callAdmin[api.Status](c, http.StatusOK, http.MethodGet, "/status", "").Epoch, 0
		tenantCount++
		c.createTenant(fmt.Sprint("tenant-", tenantCount))
		for index := range savedEpochs {
			if savedEpochs[index].Load() > previousEpoch {
				savedCount++
			}
		}
		return savedCount >= witness.Quorum
	})
}

// electLeaderWithoutStorageNodes leaves a verified root leader whose history is unconfirmed. It returns the stopped one.
func (c *testCluster) electLeaderWithoutStorageNodes(storageNodes []*node.Base) *testMember {
	c.waitUntilVerified()
	for _, base := range storageNodes {
		base.Close()
	}
	leaderName := c.waitForStatus(func(status api.Status) bool { return status.Groups[0].Leader != "" }).Groups[0].Leader
	leader := c.members[slices.IndexFunc(c.members, func(member *testMember) bool { return member.getName() == leaderName })]
	c.stop(leader)
	return leader
}

// A root group cannot tell its restart from a restore of its disks.
func TestTenantChangeNeedsAConfirmedHistoryOrAVerifiedLeader(t *testing.T) {
	c := startCluster(t, 3)
	storageNodes := []*node.Base{c.startStorage(0), c.startStorage(1), c.startStorage(2)}
	c.waitForStatus(func(status api.Status) bool { return status.PlacementGroups.Total > 0 })
	c.createTenant("confirmed")
	leader := c.electLeaderWithoutStorageNodes(storageNodes)
	c.createTenant("verified")

	c.stop(slices.DeleteFunc(slices.Clone(c.members), func(member *testMember) bool { return member == leader })...)
	c.start(c.members...)
	c.waitUntil(func() bool {
		request := c.newRequest(http.MethodPost, "/tenants", `{"name": "unconfirmed"}`)
		c.requireStatus(http.StatusNotFound, http.MethodGet, "/tenants/unconfirmed", "") // It also finds the leader.
		_, err := wire.CallAdmin.Call(c.newContext(), c.gateway.Client, c.gateway.Router.GetLeader(clustermap.RootGroupID), request)
		require.Error(t, err)
		return strings.Contains(err.Error(), "have not confirmed")
	})
	c.requireStatus(http.StatusNotFound, http.MethodGet, "/tenants/unconfirmed", "")
}

func TestUnconfirmedHistoryAllowsOnlyRecoveryUntilAStorageNodeStarts(t *testing.T) {
	c := startCluster(t, 3)
	storageNodes := []*node.Base{c.startStorage(0), c.startStorage(1), c.startStorage(2)}
	c.waitForStatus(func(status api.Status) bool { return status.PlacementGroups.Total > 0 })
	token := callAdmin[api.Token](c, http.StatusCreated, http.MethodPost, "/tokens", "")
	for _, base := range storageNodes {
		base.Close()
	}
	c.stop(c.members...)
	c.start(c.members...)

	pause := c.newRequest(http.MethodPatch, "/settings", `{"is_collection_paused": true}`)
	maintenance := c.newRequest(http.MethodPost, "/maintenance", `{"node": "storage-0"}`)
	otherToken, otherBody := c.signRequest(pause.CloneVT()), c.signRequest(maintenance.CloneVT())
	otherToken.Token, otherBody.Body = token.Token, []byte(`{"node": "storage-1"}`)
	for _, request := range []*wire.AdminRequest{pause, maintenance, otherToken, otherBody} {
		require.Contains(t, string(c.requireResponse(http.StatusForbidden, request).Body), api.CodeSignatureRequired)
	}
	c.requireResponse(http.StatusOK, c.signRequest(pause))
	c.requireResponse(http.StatusNoContent, c.signRequest(maintenance))
	const repetitionCount = 50 // Restarts and suspicions take fewer epochs.
	previousEpoch := c.waitUntilHealthy().Epoch
	for range repetitionCount {
		c.requireResponse(http.StatusNoContent, c.signRequest(c.newRequest(http.MethodPost, "/allow-move", `{"all": true}`)))
	}
	require.Less(t, c.waitUntilHealthy().Epoch, previousEpoch+repetitionCount)
	for _, request := range []*wire.AdminRequest{
		c.newRequest(http.MethodDelete, "/tokens/"+token.ID, ""),
		c.newRequest(http.MethodPatch, "/settings", `{"tenant_retention": "1h"}`),
		c.newRequest(http.MethodPatch, "/settings", `{"tenant_retention": "1h", "is_collection_paused": true}`),
		c.newRequest(http.MethodPatch, "/settings", `{"is_collection_paused": false}`),
		c.newRequest(http.MethodPatch, "/settings", `{"is_collection_paused": true}`),
		c.newRequest(http.MethodPost, "/maintenance", `{"node": "storage-0"}`),
		c.newRequest(http.MethodPost, "/maintenance", `{"node": "storage-0", "enabled": false}`),
		c.newRequest(http.MethodDelete, "/nodes/storage-1?force=true", ""),
		c.newRequest(http.MethodPost, "/placement-groups/double", ""),
		c.newRequest(http.MethodPost, "/reconcile", ""),
		c.newRequest(http.MethodPost, "/groups/confirm-time", `{"time": "2027-01-31T23:59:00Z"}`),
	} {
		c.waitUntil(func() bool {
			c.waitUntilHealthy() // It also finds the leader.
			response, err := wire.CallAdmin.Call(c.newContext(), c.gateway.Client, c.gateway.Router.GetLeader(clustermap.RootGroupID), request)
			require.Error(t, err, "%s %s %s: status=%d", request.Method, request.Target, request.Body, response.GetStatus())
			return strings.Contains(err.Error(), "have not confirmed")
		})
	}

	c.startStorage(3) // A new node suffices if all others are lost, once an operator has given up their evidence.
	c.requireResponse(http.StatusNoContent, c.signRequest(c.newRequest(http.MethodPost, "/groups/skip-witnesses", "")))
	c.requireStatus(http.StatusOK, http.MethodPatch, "/settings", `{"tenant_retention": "1h"}`)
	c.waitUntil(func() bool {
		_, err := c.send(c.newRequest(http.MethodDelete, "/tokens/"+token.ID, ""))
		return err == nil && !c.isGranted(token.Token)
	})
}

// Restored disks know the tokens that were revoked since.
func TestRollbackOfTheRootGroupIsAcceptedOnlyWithASignature(t *testing.T) {
	c := startCluster(t, 3)
	storageNode := c.startClient("storage", credentials.RoleStorage, 0)
	registration := storageNode.NewRegistration(1 << 30)
	registration.HistoryPoint = &wire.HistoryPoint{Epoch: 1000, BranchId: 1}
	_, err := storageNode.Router.Register(c.newContext(), registration)
	require.NoError(t, err)
	require.NotEmpty(t, callAdmin[api.AcceptRollbackResponse](c, http.StatusOK, http.MethodPost, "/groups/accept-rollback", "").Rollbacks)

	request := c.newRequest(http.MethodPost, "/groups/accept-rollback", `{"confirm": true}`)
	c.requireResponse(http.StatusForbidden, request)
	c.requireStatus(http.StatusConflict, http.MethodPost, "/groups/confirm-time", `{"time": "2027-01-31T23:59:00Z"}`)
	c.requireResponse(http.StatusOK, c.signRequest(request))
	c.waitUntil(func() bool { return wire.GetRecoveryGeneration(c.gateway.Maps.Get().Epoch) > 0 })
}
