package control

import (
	"net/http"
	"strings"
	"testing"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func (c *testCluster) waitForMetric(sample string) {
	c.t.Helper()
	c.waitUntil(func() bool {
		for _, member := range c.members {
			if member.stop == nil {
				continue
			}
			target := c.gateway.Maps.Get().GetTarget(member.config.Credentials.Identity.NodeID)
			response, _ := wire.GetDiagnostics.Call(c.newContext(), c.gateway.Client, target, &wire.DiagnosticsRequest{Target: "/metrics"})
			if strings.Contains(string(response.GetBody()), "\n"+sample+"\n") {
				return true
			}
		}
		return false
	})
}

func TestTooFewVotersAreAProblemInTheStatusAndTheMetrics(t *testing.T) {
	c := startCluster(t, 3)
	hasProblem := func(status api.Status) bool {
		return strings.Contains(strings.Join(status.Health.Reasons, "\n"), "voters in fewer than 3 domains")
	}
	c.waitUntilHealthy()
	removed := c.members[2]
	c.stop(removed)
	c.waitForStatus(func(status api.Status) bool { return !findNode(status, removed.getName()).IsReporting })
	c.waitUntilHealthy()
	c.requireStatus(http.StatusNoContent, http.MethodDelete, "/nodes/"+removed.getName()+"?force=true", "")
	c.waitForStatus(hasProblem)
	c.waitForMetric("certkv_cluster_problems 1")

	c.start(c.addMember(2, reserveAddress(t)))
	c.waitForStatus(func(status api.Status) bool { return !hasProblem(status) })
	c.waitForMetric("certkv_cluster_problems 0")
}
