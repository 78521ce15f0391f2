package control

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/pace"
)

func TestGenesisRefusesInvalidOptions(t *testing.T) {
	valid := newStoppedCluster(t, 3).genesis.GenesisOptions
	for expected, edit := range map[string]func(*GenesisOptions){
		"2 failure domains":            func(o *GenesisOptions) { o.ControlNodes = o.ControlNodes[:2] },
		"distinct control node":        func(o *GenesisOptions) { o.ControlNodes = slices.Repeat(o.ControlNodes, 2) },
		"admin_token_hash":             func(o *GenesisOptions) { o.AdminTokenHash = clustermap.TokenHash{} },
		"index_group_count is -1":      func(o *GenesisOptions) { o.IndexGroupCount = -1 },
		"placement_group_count is 100": func(o *GenesisOptions) { o.PlacementGroupCount = 100 },
		"storage_node_count is 2":      func(o *GenesisOptions) { o.StorageNodeCount = 2 },
		"repair_delay is -1s":          func(o *GenesisOptions) { o.RepairDelay = -time.Second },
	} {
		options := valid
		edit(&options)
		_, err := NewGenesis(options)
		require.ErrorContains(t, err, expected)
	}
	require.Equal(t, []int{256, 256, 16384, 16384}, []int{
		selectPlacementGroupCount(0), selectPlacementGroupCount(6), selectPlacementGroupCount(600), selectPlacementGroupCount(1000),
	})
}

func TestOnlyAClusterOfSeveralCellsStartsWithSeveralIndexGroups(t *testing.T) {
	for nodeCount, expectedCount := range map[int]int{3: 1, 6: 1, 12: 6, 30: 15} {
		nodes := make([]GenesisNode, nodeCount)
		for index := range nodes {
			nodes[index].Identity.Domain = fmt.Sprint(index % 6)
		}
		require.Equal(t, expectedCount, chooseIndexGroupCount(nodes), "node_count=%d", nodeCount)
	}
}

func TestDirectoryBelongsToOneCluster(t *testing.T) {
	first, second := newStoppedCluster(t, 3), newStoppedCluster(t, 3)
	member := first.members[0]
	require.ErrorContains(t, InitializeDirectory(member.directory, member.config.Credentials, second.genesis), "not a first control node")
	require.NoError(t, InitializeDirectory(member.directory, member.config.Credentials, first.genesis))
	require.ErrorContains(t, InitializeDirectory(member.directory, member.config.Credentials, first.genesis), "expected an empty directory")
	require.ErrorContains(t, Run(t.Context(), second.members[0].config, Options{DataDirectory: member.directory}), "belongs to cluster")
}

// startStorage starts a node that holds no bodies, and so finishes every order at once.
func (c *testCluster) startStorage(domain int) *node.Base {
	base := c.startClient(fmt.Sprint("storage-", domain), credentials.RoleStorage, domain)
	server, err := base.Listen()
	require.NoError(c.t, err)
	serveEmptyCommits(server, base)
	server.Serve()
	return c.registerStorage(base)
}

// registerStorage starts the heartbeats of base.
func (c *testCluster) registerStorage(base *node.Base) *node.Base {
	_, err := base.Router.Register(c.newContext(), base.NewRegistration(1<<40))
	require.NoError(c.t, err)
	base.Go(func(ctx context.Context) {
		var response *wire.HeartbeatResponse
		for pace.Sleep(ctx, 100*time.Millisecond) {
			request := &wire.HeartbeatRequest{Incarnation: base.Incarnation, Storage: &wire.StorageStats{FreeBytes: 1 << 40}}
			for _, order := range response.GetOrders() {
				request.Reports = append(request.Reports, &wire.ReconcileReport{Prefix: order.Prefix, EpochFloor: base.Maps.Get().EpochFloor, IsComplete: true})
			}
			response, _ = base.Router.SendHeartbeat(ctx, request)
		}
	})
	return base
}

func TestStorageNodesArePlacedReconciledAndRemoved(t *testing.T) {
	c := startCluster(t, 3)
	removed := c.startStorage(0)
	c.startStorage(1)
	c.startStorage(2)
	c.waitForStatus(func(status api.Status) bool { return status.PlacementGroups == api.PlacementGroups{Total: 256} })

	require.Empty(t, removed.Maps.Get().Routes, "a storage node needs no routes")

	epoch := removed.Maps.Get().Epoch
	floor := callAdmin[api.ReconcileResult](c, http.StatusOK, http.MethodPost, "/reconcile", "").EpochFloor
	require.Greater(t, floor, epoch)
	for _, groupID := range removed.Maps.Get().ListIndexGroups() {
		request := &wire.ListReferencesRequest{GroupId: groupID, Prefixes: []uint32{1}}
		references, err := routing.CallLeader(c.newContext(), removed.Router, groupID, wire.ListReferences, request, time.Second)
		require.NoError(t, err)
		require.GreaterOrEqual(t, references.EpochFloor, floor)
	}

	require.Equal(t, 512, callAdmin[api.PlacementGroups](c, http.StatusOK, http.MethodPost, "/placement-groups/double", "").Total)
	c.startStorage(3)
	c.requireStatus(http.StatusNoContent, http.MethodDelete, "/nodes/storage-0?force=true", "")
	c.requireStatus(http.StatusNoContent, http.MethodDelete, "/nodes/storage-0", "") // a retry after a lost response
	c.requireStatus(http.StatusNotFound, http.MethodDelete, "/nodes/absent", "")
	c.waitForStatus(func(status api.Status) bool {
		return findNode(status, "storage-3").PlacementGroupCount == 512 && status.PlacementGroups == api.PlacementGroups{Total: 512}
	})
	for nodeID := range uint32(len(c.members)) {
		c.waitUntil(func() bool {
			_, err := wire.WatchMap.Call(c.newContext(), removed.Client, removed.Maps.Get().GetTarget(nodeID+1), &wire.WatchMapRequest{})
			return err != nil
		})
	}
}

func TestNodesReturnWithOldEmptyAndDamagedDirectories(t *testing.T) {
	c := startCluster(t, 3)
	backup := filepath.Join(t.TempDir(), "backup")
	c.stop(c.members[0])
	require.NoError(t, os.CopyFS(backup, os.DirFS(c.members[0].directory)))
	c.start(c.members[0])
	for index, damage := range []func(member *testMember){
		func(member *testMember) {
			c.wipe(member)
			require.NoError(t, os.Rename(backup, member.directory))
		},
		c.wipe,
		func(member *testMember) {
			require.NoError(t, os.WriteFile(filepath.Join(member.directory, savedMapName), make([]byte, 100), 0o600))
		},
	} {
		tenant := c.createTenant(fmt.Sprint("tenant-", index))
		c.waitUntilHealthy()
		epoch := c.gateway.Maps.Get().Epoch
		c.stop(c.members...)
		damage(c.members[index])
		c.start(c.members...)
		require.True(t, c.isGranted(tenant.Token))
		c.waitUntil(func() bool { return c.gateway.Maps.Get().Nodes[uint32(index+1)].RegisteredEpoch > epoch })
	}
	require.Equal(t, 3, c.waitUntilHealthy().TenantCount)
}

func TestDrainMovesEveryReplicaToANewNode(t *testing.T) {
	c := startCluster(t, 3)
	tenant := c.createTenant("shop")
	rootLeader := c.waitUntilHealthy().Groups[0].Leader
	domain := slices.IndexFunc(c.members, func(member *testMember) bool { return member.getName() == rootLeader })
	c.requireStatus(http.StatusConflict, http.MethodPost, "/nodes/"+rootLeader+"/drain", `{"enabled": true}`)
	c.requireStatus(http.StatusConflict, http.MethodDelete, "/nodes/"+rootLeader, "")
	added := c.addMember(domain, reserveAddress(t))
	c.start(added)
	c.waitUntilHealthy()
	c.requireStatus(http.StatusNoContent, http.MethodPost, "/nodes/"+rootLeader+"/drain", `{"enabled": true}`)
	c.waitForStatus(func(status api.Status) bool { return findNode(status, rootLeader).ReplicaCount == 0 })

	// A node without a replica of the root group still serves the directory.
	target, version := c.gateway.Maps.Get().GetTarget(uint32(domain+1)), c.readTenants().BuildDelta(0).Version
	c.createTenant("later")
	c.waitUntil(func() bool {
		response, err := wire.WatchTenants.Call(c.newContext(), c.gateway.Client, target, &wire.WatchTenantsRequest{KnownVersion: version, WaitMs: 1000})
		return err == nil && len(response.Delta.GetTenants()) == 1
	})
	c.requireStatus(http.StatusNoContent, http.MethodDelete, "/nodes/"+rootLeader, "")
	removed := c.members[domain]
	c.waitUntil(func() bool { return len(removed.result) > 0 })
	removed.stop = nil
	require.ErrorContains(t, <-removed.result, "was removed from the cluster")
	c.stop(c.members[(domain+1)%3])
	for _, group := range c.waitUntilHealthy().Groups {
		require.Contains(t, group.Voters, added.getName())
		require.NotContains(t, group.Voters, rootLeader)
	}
	require.True(t, c.isGranted(tenant.Token))
}

func TestClusterStartsAfterEveryControlNodeHasMoved(t *testing.T) {
	c := startCluster(t, 3)
	tenant := c.createTenant("shop")
	c.stop(c.members...)
	// One node takes the previous address of another.
	addresses := []string{c.members[1].config.ListenAddress, reserveAddress(t), reserveAddress(t)}
	for index, member := range c.members {
		member.config.ListenAddress, member.config.ControlAddresses = addresses[index], addresses
		member.config.AllowedMoveAddress = addresses[index]
	}
	c.start(c.members...)
	c.waitForStatus(func(status api.Status) bool {
		return !slices.ContainsFunc(c.members, func(member *testMember) bool {
			return findNode(status, member.getName()).Address != member.config.ListenAddress
		})
	})
	c.waitUntilHealthy()
	require.True(t, c.isGranted(tenant.Token))
}

func TestAddedGroupReceivesARangeAndALeader(t *testing.T) {
	c := startCluster(t, 3)
	tenant := c.createTenant("shop")
	added := callAdmin[api.Group](c, http.StatusCreated, http.MethodPost, "/groups", "")
	c.waitForStatus(func(status api.Status) bool {
		leaders := []string{status.Groups[1].Leader, status.Groups[2].Leader, status.Groups[3].Leader}
		slices.Sort(leaders)
		return slices.Equal(leaders, added.Voters)
	})
	c.requireStatus(http.StatusBadRequest, http.MethodPost, "/ranges/move", `{"tenant": "shop", "group_id": 9}`)
	c.requireStatus(http.StatusNoContent, http.MethodPost, "/ranges/move", fmt.Sprintf(`{"tenant": "shop", "start": "m", "group_id": %d}`, added.ID))
	expected := api.Range{Start: fmt.Sprintf("%016x6d", c.readTenants().FindByName(tenant.Name).Id), GroupID: added.ID}
	require.Contains(t, callAdmin[api.RangeList](c, http.StatusOK, http.MethodGet, "/ranges", "").Ranges, expected)
}

func TestClusterContinuesAfterAMajorityIsDeclaredLost(t *testing.T) {
	c := startCluster(t, 3)
	tenant := c.createTenant("shop")
	c.waitUntil(func() bool {
		response, err := wire.WatchTenants.Call(c.newContext(), c.gateway.Client, c.gateway.Maps.Get().GetTarget(3), &wire.WatchTenantsRequest{IsLinearizable: true})
		return err == nil && len(response.Delta.Tenants) == 1
	})
	c.waitUntil(func() bool { // The survivor must have joined every group.
		response, err := wire.GetTerms.Call(c.newContext(), c.gateway.Client, c.gateway.Maps.Get().GetTarget(3), &wire.Empty{})
		return err == nil && len(response.Replicas) == len(c.gateway.Maps.Get().Groups)
	})
	const preview, confirmed = `{"nodes": ["control-0", "control-1"]}`, `{"nodes": ["control-0", "control-1"], "confirm": true}`
	c.requireStatus(http.StatusConflict, http.MethodPost, "/groups/declare-lost", confirmed)
	c.wipe(c.members[0])
	c.wipe(c.members[1])
	c.waitForStatus(func(status api.Status) bool { return status.IsStale })

	response := callAdmin[api.DeclareLostResponse](c, http.StatusOK, http.MethodPost, "/groups/declare-lost", preview)
	require.False(t, response.IsApplied)
	require.Equal(t, api.AffectedGroup{ID: 1, Kind: api.GroupRoot, Lost: []string{"control-0", "control-1"}, Survivors: []string{"control-2"}, MayLoseWrites: true}, response.Groups[0])

	buildRequest := func(authority *credentials.Authority, token string, signedNodes ...string) string {
		signature, err := authority.SignLossDeclaration(token, signedNodes)
		require.NoError(t, err)
		encoded, err := json.Marshal(api.DeclareLostRequest{Nodes: []string{"control-0", "control-1"}, Confirm: true, Signature: signature})
		require.NoError(t, err)
		return string(encoded)
	}
	for _, refused := range []string{
		confirmed,
		buildRequest(newStoppedCluster(t, 3).authority, c.token, "control-0", "control-1"),
		buildRequest(c.authority, "another-token", "control-0", "control-1"),
		buildRequest(c.authority, c.token, "control-0"),
	} {
		c.requireStatus(http.StatusForbidden, http.MethodPost, "/groups/declare-lost", refused)
	}
	require.True(t, callAdmin[api.Status](c, http.StatusOK, http.MethodGet, "/status", "").IsStale)

	c.requireStatus(http.StatusOK, http.MethodPost, "/groups/declare-lost", buildRequest(c.authority, c.token, "control-0", "control-1"))
	require.True(t, c.waitUntilHealthy().Settings.IsCollectionPaused)
	require.True(t, c.isGranted(tenant.Token))
	c.waitUntil(func() bool { // A revocation is acknowledged once every group has settled without the lost voters.
		response, err := c.send(c.newRequest(http.MethodDelete, "/tenants/shop/tokens/"+tenant.TokenID, ""))
		return err == nil && (response.Status == http.StatusNoContent || response.Status == http.StatusNotFound)
	})
	c.start(c.addMember(0, reserveAddress(t)), c.addMember(1, reserveAddress(t)))
	c.waitForStatus(func(status api.Status) bool {
		return !slices.ContainsFunc(status.Groups, func(group api.Group) bool {
			return !slices.Equal(slices.Sorted(slices.Values(group.Voters)), []string{"control-2", "control-3", "control-4"}) || group.Leader == ""
		})
	})
}

// With 3 of 5 voters of the root group stopped, the other nodes of an index group confirm the restarted node.
func TestRestartedNodeConfirmsItsDirectoryWithoutTheRootGroup(t *testing.T) {
	c := startCluster(t, 9)
	groups := c.waitUntilHealthy().Groups
	isConfirmed := func(index int) bool {
		response, err := wire.WatchTenants.Call(c.newContext(), c.gateway.Client, c.gateway.Maps.Get().GetTarget(uint32(index+1)), &wire.WatchTenantsRequest{})
		return err == nil && len(response.Groups) > 0
	}
	for index := range c.members {
		c.waitUntil(func() bool { return isConfirmed(index) })
	}
	// The nodes outside the first index group are stopped first.
	rootVoters := slices.Clone(groups[0].Voters)
	slices.SortStableFunc(rootVoters, func(a, b string) int {
		return slices.Index(groups[1].Voters, a) - slices.Index(groups[1].Voters, b)
	})
	restarted := -1
	for index, member := range c.members {
		if slices.Contains(rootVoters[:3], member.getName()) {
			c.stop(member)
		} else if !slices.Contains(groups[1].Voters, member.getName()) {
			restarted = index
		}
	}
	c.stop(c.members[restarted])
	c.start(c.members[restarted])
	require.False(t, isConfirmed(restarted))
	c.waitUntil(func() bool { return isConfirmed(restarted) })
}

func TestRegistrationWithARenewedCertificateRevokesTheOldOne(t *testing.T) {
	c := startCluster(t, 3)
	old := c.registerStorage(c.startClient("storage", credentials.RoleStorage, 0))
	config := old.Config
	var err error
	config.Credentials, err = c.authority.Renew(old.Identity.Name)
	require.NoError(t, err)
	isAccepted := func(base *node.Base, nodeID uint32) bool {
		_, err := wire.WatchMap.Call(c.newContext(), base.Client, old.Maps.Get().GetTarget(nodeID), &wire.WatchMapRequest{})
		return err == nil
	}
	renewed, err := node.Start(config, credentials.RoleStorage)
	require.NoError(t, err)
	t.Cleanup(renewed.Close)
	require.True(t, isAccepted(old, 1))
	_, err = renewed.Router.Register(c.newContext(), renewed.NewRegistration(1<<40))
	require.NoError(t, err)
	for nodeID := uint32(1); nodeID <= 3; nodeID++ {
		c.waitUntil(func() bool { return !isAccepted(old, nodeID) })
		require.True(t, isAccepted(renewed, nodeID))
	}
}
