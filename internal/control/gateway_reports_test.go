package control

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// startReportingGateway sends reportCount reports to member, each after the response to the previous one.
func (c *testCluster) startReportingGateway(name string, member *testMember, reportCount int) {
	base := c.startClient(name, credentials.RoleGateway, 0)
	current, err := base.Router.Register(c.newContext(), base.NewRegistration(0))
	require.NoError(c.t, err)
	target, request := current.GetTarget(member.config.Credentials.Identity.NodeID), &wire.ReportCommitsRequest{WaitMs: 1 << 30, MapEpoch: current.Epoch}
	base.Go(func(ctx context.Context) {
		for ; reportCount > 0 && ctx.Err() == nil; reportCount-- {
			_, _ = wire.ReportCommits.Call(ctx, base.Client, target, request)
		}
	})
}

func TestDeclarationNeedsTheNamesOfSilentNodesThatCouldAcknowledgeWrites(t *testing.T) {
	c := startCluster(t, 3)
	survivor := c.members[2]
	c.startReportingGateway("answering", survivor, 1000)
	c.startReportingGateway("partitioned", survivor, 1)
	for domain := range 3 {
		base := c.startStorage(domain)
		if domain > 0 {
			base.Close()
		}
	}
	c.waitUntil(func() bool {
		current := c.gateway.Maps.Get()
		response, err := wire.WatchMap.Call(c.newContext(), c.gateway.Client, current.GetTarget(3), &wire.WatchMapRequest{IsLinearizable: true})
		terms, termsErr := wire.GetTerms.Call(c.newContext(), c.gateway.Client, current.GetTarget(3), &wire.Empty{})
		return err == nil && response.HasRootContact && termsErr == nil && len(terms.Replicas) == len(current.Groups)
	})
	c.stop(c.members[:2]...)
	c.waitForStatus(func(status api.Status) bool { return status.IsStale })

	lostNames := []string{"control-0", "control-1"}
	signature, err := c.authority.SignLossDeclaration(c.token, lostNames)
	require.NoError(t, err)
	declare := func(stoppedNames ...string) *wire.AdminResponse {
		body, err := json.Marshal(api.DeclareLostRequest{Nodes: lostNames, StoppedNodes: stoppedNames, Confirm: true, Signature: signature})
		require.NoError(t, err)
		response, err := c.send(c.newRequest(http.MethodPost, "/groups/declare-lost", string(body)))
		require.NoError(t, err)
		return response
	}
	const command = `certkv group declare-lost control-0 control-1 --stopped partitioned,storage-1,storage-2"`
	for _, stoppedNames := range [][]string{nil, {"partitioned"}, {"storage-1", "storage-2"}, {"partitioned", "storage-1"}} {
		c.waitUntil(func() bool { // A stall can make further nodes silent.
			response := declare(stoppedNames...)
			require.EqualValues(t, http.StatusConflict, response.Status, "%s", response.Body)
			return strings.Contains(string(response.Body), command)
		})
	}
	require.EqualValues(t, http.StatusNotFound, declare("absent").Status)
	require.EqualValues(t, http.StatusBadRequest, declare("control-0").Status)
	c.waitUntil(func() bool { return declare("partitioned", "storage-1", "storage-2").Status == http.StatusOK })
	require.True(t, c.waitUntilHealthy().Settings.IsCollectionPaused)
}
