package control

import (
	"testing"

	api "github.com/corvane/certkv/client/admin"
)

// The other two voters need the moved node's report, and their maps have only its previous address.
func TestMovedNodeRejoinsWithoutRootLeader(t *testing.T) {
	c := startCluster(t, 3)
	c.waitUntilHealthy()
	c.stop(c.members...)
	moved := c.members[2]
	moved.config.ListenAddress = reserveAddress(t)
	c.start(c.members...)
	c.waitForStatus(func(status api.Status) bool {
		return findNode(status, moved.getName()).Address == moved.config.ListenAddress
	})
	c.waitUntilHealthy()
}
