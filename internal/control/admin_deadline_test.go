package control

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestDelayedAndRepeatedDeletionsSpareARecreatedTenant(t *testing.T) {
	c := startCluster(t, 3)
	c.createTenant("shop")
	deletion := c.newRequest(http.MethodDelete, "/tenants/shop", "")
	call := c.gateway.Router.NewAdminCall()
	c.waitUntil(func() bool {
		response, err := call.Attempt(deletion, time.Now().Add(testTimeout))
		return err == nil && response.Status == http.StatusOK
	})
	recreated := c.createTenant("shop")

	_, err := c.send(deletion)
	require.NoError(t, err)
	require.True(t, c.isGranted(recreated.Token), "after a repeated attempt")

	now := node.GetProcessTime()
	for _, deadline := range []*wire.ProcessTime{
		{ProcessId: now.ProcessId, UptimeMs: now.UptimeMs - 1},
		{ProcessId: now.ProcessId + 1, UptimeMs: now.UptimeMs + time.Hour.Milliseconds()},
	} {
		delayed := c.newRequest(http.MethodDelete, "/tenants/shop", "")
		delayed.Deadline = deadline
		_, err := wire.CallAdmin.Call(c.newContext(), c.gateway.Client, c.gateway.Router.GetLeader(clustermap.RootGroupID), delayed)
		require.ErrorContains(t, err, "the attempt has expired")
		require.True(t, c.isGranted(recreated.Token), "after an attempt with deadline=%v", deadline)
	}
}

// The leader's own uptime stands still while its virtual machine is paused.
func TestAdminAttemptExpiresByTheUptimeOfAnotherVoter(t *testing.T) {
	c := startCluster(t, 3)
	tenant := c.createTenant("shop")
	leader, now := c.gateway.Router.GetLeader(clustermap.RootGroupID), node.GetProcessTime()
	deletion := c.newRequest(http.MethodDelete, "/tenants/shop", "")
	deletion.Deadline = &wire.ProcessTime{ProcessId: now.ProcessId, UptimeMs: now.UptimeMs + time.Hour.Milliseconds()}
	for nodeID := range c.gateway.Maps.Get().Nodes {
		expired := &wire.ProcessTime{ProcessId: now.ProcessId, UptimeMs: now.UptimeMs - 1}
		deletion.VoterDeadlines = append(deletion.VoterDeadlines, &wire.VoterTime{NodeId: nodeID, Time: expired})
	}
	_, err := wire.CallAdmin.Call(c.newContext(), c.gateway.Client, leader, deletion)
	require.ErrorContains(t, err, "the attempt has expired")
	require.True(t, c.isGranted(tenant.Token))
}
