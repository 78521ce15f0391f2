package control

import (
	"encoding/binary"
	"hash/crc32"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

// removeTenantRecords damages the root replica of a stopped member, and leaves its checksums valid.
func removeTenantRecords(t *testing.T, member *testMember, keepsChecksum bool) {
	const tenantKind = 8
	storePaths, err := filepath.Glob(filepath.Join(member.directory, "replicas/state/1-*"))
	require.NoError(t, err)
	database, err := pebble.Open(storePaths[0], &pebble.Options{DisableWAL: true})
	require.NoError(t, err)
	require.NoError(t, database.DeleteRange([]byte{tenantKind}, []byte{tenantKind + 1}, pebble.NoSync))
	if !keepsChecksum { // as in a store of format 1
		applied, closer, err := database.Get([]byte(consensus.AppliedKey))
		require.NoError(t, err)
		position := protocol.NewDecoder(applied).ReadPosition()
		require.NoError(t, closer.Close())
		require.NoError(t, database.Set([]byte(consensus.AppliedKey), protocol.AppendUints(nil, position.Term, position.Index), pebble.NoSync))
	}
	require.NoError(t, database.Flush())
	require.NoError(t, database.Close())
	writePageChecksums(t, storePaths[0])
}

// writePageChecksums keeps the store from counting as one of an earlier release, which is scrubbed at its start.
func writePageChecksums(t *testing.T, storePath string) {
	const pageBytes = 4096
	tablePaths, err := filepath.Glob(filepath.Join(storePath, "*.sst"))
	require.NoError(t, err)
	for _, path := range tablePaths {
		table, err := os.ReadFile(path)
		require.NoError(t, err)
		var checksums []byte
		for page := range slices.Chunk(table, pageBytes) {
			checksums = binary.BigEndian.AppendUint32(checksums, crc32.ChecksumIEEE(page))
		}
		content := append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(checksums)), checksums...)
		require.NoError(t, os.WriteFile(strings.TrimSuffix(path, ".sst")+".crc", content, 0o600))
	}
}

// As a leader, it would accept the tenant's name again, and assign other ids to all later tenants.
func TestRootReplicaThatLostATenantIsReplacedAtItsStart(t *testing.T) {
	c := startCluster(t, 3)
	c.createTenant("shop")
	c.waitUntilHealthy()
	member := c.members[0]
	passesReadBarrier := func() bool {
		target := c.gateway.Maps.Get().GetTarget(member.config.Credentials.Identity.NodeID)
		_, err := wire.WatchMap.Call(c.newContext(), c.gateway.Client, target, &wire.WatchMapRequest{IsLinearizable: true})
		return err == nil
	}
	c.waitUntil(passesReadBarrier)
	c.stop(member)
	removeTenantRecords(t, member, true)
	c.start(member)
	c.waitUntil(passesReadBarrier) // The status may still describe the stopped process.
	c.waitUntilHealthy()
	require.DirExists(t, filepath.Join(member.directory, "replicas", "damaged"))
}

func TestDivergedRootLeaderAnswersOnlyTheStatus(t *testing.T) {
	c := startCluster(t, 3)
	c.createTenant("shop")
	c.waitUntilHealthy()
	caller := c.startClient("caller", credentials.RoleControl, 0)
	target := c.gateway.Maps.Get().GetTarget(c.members[0].config.Credentials.Identity.NodeID)
	passesReadBarrier := func() bool {
		_, err := wire.WatchMap.Call(c.newContext(), c.gateway.Client, target, &wire.WatchMapRequest{IsLinearizable: true})
		return err == nil
	}
	c.waitUntil(passesReadBarrier) // The replica has applied the tenant.
	c.stop(c.members[0])
	removeTenantRecords(t, c.members[0], false)
	nodeID := c.members[0].config.Credentials.Identity.NodeID
	stoppedIncarnation := c.gateway.Maps.Get().Nodes[nodeID].GetIncarnation()
	c.start(c.members[0])
	c.waitUntil(passesReadBarrier) // The replica has rejoined.
	// A diverged leader refuses registrations, and a node sends no heartbeat before its own has been answered.
	c.waitUntil(func() bool { return c.gateway.Maps.Get().Nodes[nodeID].GetIncarnation() != stoppedIncarnation })
	c.waitForStatus(func(status api.Status) bool {
		return !slices.ContainsFunc(c.members, func(member *testMember) bool { return findNode(status, member.getName()).ReportAge == nil })
	})
	c.stop(c.members[2])
	current := c.gateway.Maps.Get()
	c.waitForStatus(func(status api.Status) bool {
		for _, member := range c.members[:2] {
			_ = wire.RequestScrub.Send(caller.Client, current.GetTarget(member.config.Credentials.Identity.NodeID), &wire.Empty{})
		}
		return strings.Count(strings.Join(status.ListProblems(), "\n"), "no majority decides") >= 2
	})
	leader := c.gateway.Router.GetLeader(clustermap.RootGroupID)
	_, err := wire.CallAdmin.Call(c.newContext(), c.gateway.Client, leader, c.newRequest(http.MethodGet, "/tenants/shop", ""))
	require.ErrorContains(t, err, "replicas of the root group differ")
	_, err = wire.WatchTenants.Call(c.newContext(), c.gateway.Client, leader, &wire.WatchTenantsRequest{IsLinearizable: true})
	require.ErrorContains(t, err, "replicas of the root group differ")

	c.start(c.members[2])
	c.requireStatus(http.StatusOK, http.MethodGet, "/tenants/shop", "")
}
