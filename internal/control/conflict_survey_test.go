package control

import (
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// stopAndCopyDirectories waits until every root replica has applied the last entry.
func (c *testCluster) stopAndCopyDirectories() (copies []string) {
	for _, member := range c.members {
		target := c.gateway.Maps.Get().GetTarget(member.config.Credentials.Identity.NodeID)
		c.waitUntil(func() bool {
			_, err := wire.WatchTenants.Call(c.newContext(), c.gateway.Client, target, &wire.WatchTenantsRequest{IsLinearizable: true})
			return err == nil
		})
	}
	c.stop(c.members...)
	for _, member := range c.members {
		directory := c.t.TempDir()
		require.NoError(c.t, os.CopyFS(directory, os.DirFS(member.directory)))
		copies = append(copies, directory)
	}
	return copies
}

func (c *testCluster) restartOnCopy(member *testMember, directory string) {
	c.wipe(member)
	require.NoError(c.t, os.CopyFS(member.directory, os.DirFS(directory)))
	c.start(member)
}

func TestHaltNamesBothHistoriesAndEndsWithTheNewestDisks(t *testing.T) {
	c := startCluster(t, 3)
	c.createTenant("common")
	backups := c.stopAndCopyDirectories()
	c.start(c.members...)
	c.createTenant("newest")
	newest := c.stopAndCopyDirectories()
	for index, member := range c.members {
		c.restartOnCopy(member, backups[index])
	}
	c.createTenant("restored")
	c.stopAndCopyDirectories()

	c.start(c.members[1:]...)
	c.restartOnCopy(c.members[0], newest[0])
	for _, names := range []string{"control-0", "control-1, control-2"} {
		pattern := regexp.MustCompile(`group 1 has halted[^)]*the history of ` + names + ` ends at index \d+ at 2\d{3}-`)
		c.waitForStatus(func(status api.Status) bool { return pattern.MatchString(strings.Join(status.ListProblems(), "\n")) })
	}
	c.restartOnCopy(c.members[1], newest[1])
	c.restartOnCopy(c.members[2], newest[2])
	c.requireStatus(http.StatusOK, http.MethodGet, "/tenants/newest", "")
	c.requireStatus(http.StatusNotFound, http.MethodGet, "/tenants/restored", "")
	status := callAdmin[api.Status](c, http.StatusOK, http.MethodGet, "/status", "")
	require.NotZero(t, wire.GetRecoveryGeneration(status.Epoch), "the resumed group must not reuse the numbers of the discarded history")
}
