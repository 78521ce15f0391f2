package control

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

func TestVoterOfThreeIsReplacedBeforeItsRemoval(t *testing.T) {
	c := startCluster(t, 3)
	stopped := c.members[2]
	successor, nodeID := c.addMember(2, reserveAddress(t)), stopped.config.Credentials.Identity.NodeID
	c.stop(stopped)
	c.start(successor)
	c.waitForStatus(func(status api.Status) bool {
		return findNode(status, successor.getName()).State == api.NodeUp && findNode(status, stopped.getName()).State != api.NodeUp
	})
	c.waitUntil(func() bool {
		response, err := c.send(c.newRequest(http.MethodDelete, "/nodes/"+stopped.getName(), ""))
		return err == nil && response.Status == http.StatusNoContent
	})
	c.waitUntil(func() bool { return c.gateway.Maps.Get().Nodes[nodeID].State == wire.NodeState_NODE_STATE_REMOVED })
	current := c.gateway.Maps.Get()
	for _, group := range current.Groups {
		require.Zero(t, root.FindReplica(group.ReplicaIds, nodeID))
		replicaID := root.FindReplica(group.Voters, successor.config.Credentials.Identity.NodeID)
		require.Less(t, root.GetReplicaEpoch(replicaID), current.Nodes[nodeID].ModifiedEpoch)
	}
}

func TestStatusNamesTheVoterThatARestartedOneAwaits(t *testing.T) {
	c := startCluster(t, 3)
	c.stop(c.members[1:]...)
	c.start(c.members[1])
	c.waitForStatus(func(status api.Status) bool {
		return slices.ContainsFunc(status.Problems, func(problem string) bool {
			return strings.Contains(problem, "wait for their voters ["+c.members[2].getName()+"]")
		})
	})
}
