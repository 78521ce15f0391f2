package control

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestAcknowledgedDamageSurvivesARestartOfTheRootGroup(t *testing.T) {
	c := startCluster(t, 3)
	members := []*node.Base{c.startStorage(0), c.startStorage(1), c.startStorage(2)}
	c.waitForStatus(func(status api.Status) bool {
		return status.PlacementGroups == api.PlacementGroups{Total: 256} && status.FeatureLevel >= release.FeatureLevel2
	})
	reporter := c.startClient("reporter", credentials.RoleGateway, 0)
	current, err := reporter.Router.Register(c.newContext(), reporter.NewRegistration(0))
	require.NoError(t, err)
	for _, member := range members {
		member.Close() // The leader starts no pass while the member is silent.
	}
	c.waitUntil(func() bool {
		_, err := reporter.Router.SendHeartbeat(c.newContext(), &wire.HeartbeatRequest{
			Incarnation: reporter.Incarnation, DamagedPrefixes: []uint32{current.PlacementGroups[0].Prefix}, DamagedNodeIds: []uint32{members[2].Identity.NodeID},
		})
		return err == nil
	})
	c.waitUntil(func() bool {
		response, err := reporter.Router.SendHeartbeat(c.newContext(), &wire.HeartbeatRequest{Incarnation: reporter.Incarnation})
		return err == nil && !response.IsDamageUncommitted
	})
	c.stop(c.members...)
	c.start(c.members...)
	c.waitUntilHealthy()
	require.NotZero(t, callAdmin[api.Status](c, http.StatusOK, http.MethodGet, "/status", "").PlacementGroups.Degraded)
}
