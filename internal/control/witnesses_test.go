package control

import (
	"net/http"
	"strings"
	"testing"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestReportedCommitThatAGroupLacksIsARollback(t *testing.T) {
	c := startCluster(t, 3)
	const groupID = 2
	c.waitUntil(func() bool { return c.gateway.Maps.Get().Groups[groupID].GetHistoryStartEpoch() != 0 })
	current := c.gateway.Maps.Get()
	request := &wire.ReportCommitsRequest{Positions: map[uint32]*wire.CommitPosition{
		groupID: {Term: 2, Index: 1 << 20, HistoryStartEpoch: current.Groups[groupID].HistoryStartEpoch},
	}}
	hasRollback := func(status api.Status) bool {
		for _, member := range c.members {
			_ = wire.ReportCommits.Send(c.gateway.Client, current.GetTarget(member.config.Credentials.Identity.NodeID), request)
		}
		return strings.Contains(strings.Join(status.ListProblems(), "\n"), "index group 2 has lost committed entries")
	}
	c.waitForStatus(hasRollback)
	c.waitUntil(func() bool {
		return callAdmin[api.AcceptRollbackResponse](c, http.StatusOK, http.MethodPost, "/groups/accept-rollback", `{"confirm": true}`).IsApplied
	})
	c.waitUntil(func() bool { return !hasRollback(c.waitUntilHealthy()) })
}
