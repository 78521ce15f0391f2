package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cli/discovery"
)

func checkPurgeCommand(t *testing.T, sh shell) {
	const valueSize = 100_000
	countLargeCopies := func() (copyCount uint64) {
		for _, node := range runJSON[admin.Status](sh, "status").Nodes {
			copyCount += node.BodyBytes / valueSize
		}
		return copyCount
	}
	createTenant := func(name string) (owner shell, tenantID string) {
		owner = sh.withVariable(discovery.TokenVariable, runJSON[admin.CreateTenantResponse](sh, "tenant", "create", name).Token)
		return owner, runJSON[admin.Tenant](sh, "tenant", "show", name).ID
	}
	owner, purgedID := createTenant("purged")
	owner.run("put", "k", strings.Repeat("v", valueSize))
	waitUntil(t, "the status counts 3 copies", func() bool { return countLargeCopies() == 3 })
	sh.requireFailure(1, "is active", "tenant", "purge", purgedID)
	sh.run("tenant", "delete", "purged")
	sh.requireFailure(1, "16 hexadecimal digits", "tenant", "purge", "purged")
	sh.requireFailure(3, "no tenant has or had", "tenant", "purge", "00000000000fffff", "--wait")
	sh.run("settings", "--pause-collection")
	sh.requireFailure(1, "collection is paused", "tenant", "purge", purgedID)
	sh.run("settings", "--pause-collection=false")

	_, laterID := createTenant("purged")
	sh.run("tenant", "delete", "purged")
	sh.requireFailure(1, "would then select the tenant "+purgedID, "tenant", "purge", laterID)

	successor, _ := createTenant("purged")
	successor.run("put", "k", "kept")
	require.Contains(t, sh.run("tenant", "purge", purgedID, "--wait"), "is purged")
	waitUntil(t, "the status counts no copy", func() bool { return countLargeCopies() == 0 }) // No other reconciliation is due.
	sh.requireFailure(3, "does not exist", "tenant", "restore", purgedID)
	sh.run("tenant", "purge", purgedID)
	require.Contains(t, sh.run("tenant", "purge", "f"+purgedID[1:]), "started no purge")
	require.Equal(t, "kept", successor.run("get", "k"))
	successor.run("delete", "k")
}
