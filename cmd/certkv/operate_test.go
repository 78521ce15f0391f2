package main

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cli/discovery"
)

func TestAdministrationOnRealCluster(t *testing.T) {
	sh := newShell(t)
	cluster := sh.startCluster(adminTestPort)
	sh.run("put", "a b+c", "value")
	checkTenantCommands(t, sh)
	checkPurgeCommand(t, sh)
	checkSettingsCommands(t, sh)
	checkTopologyCommands(t, sh)
	description := describeCluster(t, cluster)
	sh.withVariable(discovery.AdminTokenVariable, description.AdminToken).
		requireFailure(1, "cannot remove itself", "node", "remove", "gateway-1", "--endpoints", description.Gateways[1], "--retry-timeout", "2s")
	sh.run("node", "remove", "gateway-1", "--force")
	sh.run("cluster", "down")
	sh.run("cluster", "up", "--detach")
	for _, node := range describeCluster(t, cluster).Nodes {
		require.Equal(t, node.Name != "storage-0" && node.Name != "gateway-1", node.IsRunning(), node.Name)
	}
	require.Equal(t, "value", sh.run("get", "a b+c"))

	rotated := sh.withVariable(discovery.AdminTokenVariable, runJSON[admin.Token](sh, "admin-token", "create").Token)
	rotated.run("admin-token", "revoke", runJSON[admin.TokenList](rotated, "admin-token", "list").Tokens[0].ID)
	waitForRefusal(sh, "status")
	require.Contains(t, rotated.run("status"), "control-0")
}

func TestDeclareLostSignsWithTheAuthority(t *testing.T) {
	sh := newShell(t)
	description := describeCluster(t, sh.startCluster(declareLostTestPort))
	sh.run("put", "key", "value")
	sh.run("cluster", "stop-node", "control-0", "control-1")
	arguments := []string{"group", "declare-lost", "--yes", "control-0", "control-1"}
	remote := sh.withVariable(discovery.AdminTokenVariable, description.AdminToken).withVariable(discovery.EndpointsVariable, description.Gateways[0])
	remote.requireFailure(1, "--dir: open", append(arguments, "--dir", t.TempDir())...)
	waitUntil(t, "the token alone is refused", func() bool {
		_, errorOutput, exitStatus := remote.execute("", arguments...)
		require.NotZero(t, exitStatus)
		return strings.Contains(errorOutput, "authority.json")
	})
	require.True(t, runJSON[admin.DeclareLostResponse](sh, arguments...).IsApplied)
	sh.run("put", "key", "later")
}

func waitForRefusal(sh shell, arguments ...string) {
	waitUntil(sh.t, "the token is refused", func() bool {
		_, errorOutput, _ := sh.execute("", arguments...)
		return strings.Contains(errorOutput, "status 401")
	})
}

func checkTenantCommands(t *testing.T, sh shell) {
	owner := sh.withVariable(discovery.TokenVariable, runJSON[admin.CreateTenantResponse](sh, "tenant", "create", "shop").Token)
	sh.requireFailure(1, "already exists", "tenant", "create", "shop")
	owner.run("put", "k", "v")
	sh.requireFailure(3, "404", "get", "k")

	sh.run("tenant", "set", "shop", "--quota", "1MiB")
	updated := runJSON[admin.Tenant](sh, "tenant", "set", "shop", "--rate-limit", "500")
	require.Equal(t, []uint64{1 << 20, 500}, []uint64{updated.QuotaBytes, uint64(updated.RequestsPerSecond)})
	require.Regexp(t, `shop +active +1 +1.0 MiB +500/s`, sh.run("tenant", "list"))
	sh.run("tenant", "create", "shop-2", "--quota", "2MiB", "--rate-limit", "7")
	require.Contains(t, sh.run("tenant", "list", "--limit", "2"), "next page: --cursor shop\n")
	require.Regexp(t, `^NAME.*\nshop-2 +active +1 +2.0 MiB +7/s\n$`, sh.run("tenant", "list", "--cursor", "shop"))

	token := runJSON[admin.Token](sh, "tenant", "token", "create", "shop", "--read-only", "--name", "reports")
	reader := sh.withVariable(discovery.TokenVariable, token.Token)
	require.Equal(t, "v", reader.run("get", "k"))
	reader.requireFailure(1, "status 403", "delete", "k")
	require.Regexp(t, token.ID+" +read-only .* reports", sh.run("tenant", "token", "list", "shop"))
	sh.run("tenant", "token", "revoke", "shop", token.ID)
	waitForRefusal(reader, "get", "k")

	require.Contains(t, sh.run("tenant", "delete", "shop"), "purged in")
	waitForRefusal(owner, "get", "k")
	sh.run("tenant", "create", "shop")
	sh.requireFailure(1, "another tenant", "tenant", "restore", "shop")
	sh.run("tenant", "delete", "shop")
	sh.run("tenant", "restore", updated.ID)
	sh.run("tenant", "delete", "shop")
	sh.run("tenant", "restore", "shop")
	waitUntil(t, "the restored tenant has its key", func() bool {
		output, _, _ := owner.execute("", "get", "k")
		return output == "v"
	})
}

func checkSettingsCommands(t *testing.T, sh shell) {
	expected := runJSON[admin.Settings](sh, "settings")
	expected.RepairBytesPerSecond, expected.IsCollectionPaused = 50<<20, true
	require.Equal(t, expected, runJSON[admin.Settings](sh, "settings", "--repair-rate", "50MiB", "--pause-collection"))
	require.False(t, runJSON[admin.Settings](sh, "settings", "--pause-collection=false").IsCollectionPaused)

	sh.run("maintenance", "start", "--domain", "domain-1")
	require.Regexp(t, `storage-1 .*maintenance`, sh.run("status"))
	sh.run("cluster", "stop-node", "storage-1")
	waitUntil(t, "status --wait names the stopped node", func() bool {
		_, errorOutput, exitStatus := sh.execute("", "status", "--wait", "1ms")
		return exitStatus == 1 && strings.Contains(errorOutput, "node storage-1 is suspect")
	})
	sh.run("cluster", "start-node", "storage-1")
	require.Zero(t, runJSON[admin.Status](sh, "status", "--wait", testTimeout.String()).PlacementGroups.Degraded)
	sh.run("maintenance", "end", "--domain", "domain-1")
	require.NotContains(t, sh.run("status"), "maintenance")
}

func checkTopologyCommands(t *testing.T, sh shell) {
	require.Equal(t, 32, runJSON[admin.PlacementGroups](sh, "placement-groups", "double").Total)
	sh.requireFailure(1, "storage nodes remain in the domains [domain-1 domain-2]; expected 3", "node", "drain", "storage-0")
	sh.requireFailure(1, "add a control node first", "node", "drain", "control-0")
	require.Equal(t, "storage-3\n", sh.run("cluster", "add-node", "--role", "storage", "--domain", "domain-0"))
	waitUntil(t, "storage-3 has registered", func() bool { return strings.Contains(sh.run("status"), "storage-3") })
	sh.run("node", "drain", "storage-0", "--wait")
	sh.run("node", "remove", "storage-0")
	require.Zero(t, runJSON[admin.ReconcileResult](sh, "reconcile").MissingBodyCount)
	require.Empty(t, runJSON[admin.MissingList](sh, "missing").Keys)
	require.ElementsMatch(t, []admin.Copy{{Node: "storage-3", Domain: "domain-0"}, {Node: "storage-1", Domain: "domain-1"}, {Node: "storage-2", Domain: "domain-2"}},
		runJSON[admin.Location](sh, "locate", "a b+c").Copies)

	for _, keyRange := range runJSON[admin.RangeList](sh, "range", "list").Ranges {
		groupID := strconv.Itoa(int(keyRange.GroupID))
		sh.run("range", "move", "--tenant", "default", "--group", groupID)
		require.Regexp(t, `(?m)^`+groupID+` +index +\S+ +[12] `, sh.run("group", "list"))
	}
	sh.requireFailure(1, "control-1", "group", "declare-lost", "control-1")
}
