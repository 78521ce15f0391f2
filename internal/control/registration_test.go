package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestDelayedRegistrationDoesNotReplaceSuccessor(t *testing.T) {
	c := startCluster(t, 3)
	for _, role := range []credentials.Role{credentials.RoleStorage, credentials.RoleGateway} {
		base := c.startClient("delayed-"+string(role), role, 0)
		first := base.NewRegistration(1 << 40)
		first.Incarnation++
		registered, err := base.Router.Register(c.newContext(), first)
		require.NoError(t, err)
		delayed := first.CloneVT()
		delayed.Incarnation, delayed.ReplacedEpoch = first.Incarnation+1, new(registered.Nodes[base.Identity.NodeID].RegisteredEpoch)
		registered, err = base.Router.Register(c.newContext(), base.NewRegistration(1<<40))
		require.NoError(t, err)

		response, err := routing.CallLeader(c.newContext(), base.Router, clustermap.RootGroupID, wire.Register, delayed, time.Minute)
		require.NoError(t, err)
		require.True(t, response.IsOutdated)
		require.Equal(t, registered.Nodes[base.Identity.NodeID].RegisteredEpoch, response.RegisteredEpoch)
	}
}
