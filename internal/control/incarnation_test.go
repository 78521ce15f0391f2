package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	api "github.com/corvane/certkv/client/admin"
)

// No group has a quorum until the empty node has overtaken the generation that its peers remember.
func TestMovedClusterStartsWithOneEmptyDirectory(t *testing.T) {
	c := startCluster(t, 3)
	tenant := c.createTenant("shop")
	for _, isWiped := range []bool{false, true} {
		c.stop(c.members...)
		if isWiped {
			c.members[2].directory = t.TempDir()
		}
		// The gateway finds the cluster through the first node.
		addresses := []string{c.members[0].config.ListenAddress, reserveAddress(t), reserveAddress(t)}
		for index, member := range c.members {
			member.config.ListenAddress, member.config.ControlAddresses = addresses[index], addresses
			member.config.AllowedMoveAddress = addresses[index]
		}
		c.start(c.members...)
		for index, member := range c.members {
			c.waitForStatus(func(status api.Status) bool { return findNode(status, member.getName()).Address == addresses[index] })
		}
		c.waitUntilHealthy()
	}
	require.True(t, c.isGranted(tenant.Token))
}
