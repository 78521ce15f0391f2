package control

import (
	"encoding/json"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/control/root"
)

func TestDeclareLostRefusesToRemoveEveryHolderOfAGroup(t *testing.T) {
	t.Parallel()
	const groupID = 2
	// With two nodes in each domain, the root group and the index group share none.
	c := newStoppedCluster(t, 3)
	c.genesis.IndexGroupCount = 1
	for domain := range 3 {
		config := c.addMember(domain, reserveAddress(t)).config
		c.genesis.ControlNodes = append(c.genesis.ControlNodes, GenesisNode{config.Credentials.Identity, config.ListenAddress})
	}
	for _, member := range c.members {
		require.NoError(t, InitializeDirectory(member.directory, member.config.Credentials, c.genesis))
		c.start(member)
	}
	c.gateway = c.startClient("gateway", credentials.RoleGateway, 0)
	holders := c.waitUntilHealthy().Groups[1].Voters
	holderIDs := root.ListReplicaNodes(c.genesis.BuildMap().Groups[groupID].Voters)
	for _, nodeID := range holderIDs {
		c.stop(c.members[nodeID-1])
	}
	for _, name := range holders {
		c.requireStatus(http.StatusNoContent, http.MethodPost, "/nodes/"+name+"/drain", `{"enabled": true}`)
	}
	c.waitUntil(func() bool {
		target := root.ListReplicaNodes(c.gateway.Maps.Get().Groups[groupID].GetVoters())
		return len(target) > 0 && !slices.ContainsFunc(target, func(nodeID uint32) bool { return slices.Contains(holderIDs, nodeID) })
	})

	require.Subset(t, callAdmin[api.Status](c, http.StatusOK, http.MethodGet, "/status", "").Groups[1].Voters, holders)
	preview, err := json.Marshal(api.DeclareLostRequest{Nodes: holders})
	require.NoError(t, err)
	response, err := c.send(c.newRequest(http.MethodPost, "/groups/declare-lost", string(preview)))
	require.NoError(t, err)
	require.Contains(t, string(response.Body), "has no replica outside the nodes")
}
