package admin

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/eventloop/eventlooptest"
)

func TestStatusFindsALeaderBehindASlowLink(t *testing.T) {
	const groupID, leaderID = clustermap.RootGroupID + 1, 2
	authority, err := credentials.NewAuthority(nil)
	require.NoError(t, err)
	var issued *credentials.Node
	loop, delta := eventlooptest.StartLoop(t), &wire.MapDelta{Epoch: 1, Groups: []*wire.Group{{Id: groupID, ReplicaIds: []uint64{1, 2, 3}}}}
	for nodeID := uint32(1); nodeID <= 3; nodeID++ {
		issued, err = authority.Issue(fmt.Sprint("control-", nodeID), credentials.RoleControl, "domain")
		require.NoError(t, err)
		server, err := rpc.Listen(loop, "127.0.0.1:0", issued, nil, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		wire.GetGroupStats.Handle(server, func(context.Context, *rpc.Incoming, *wire.GetGroupStatsRequest) (*wire.GetGroupStatsResponse, error) {
			if nodeID != leaderID {
				return nil, rpc.Errorf(rpc.CodeUnavailable, "node_id=%d does not lead", nodeID)
			}
			time.Sleep(400 * time.Millisecond)
			return &wire.GetGroupStatsResponse{KeyCount: 7}, nil
		})
		server.Serve()
		t.Cleanup(server.Close)
		delta.Nodes = append(delta.Nodes, &wire.Node{Id: nodeID, Role: wire.Role_ROLE_CONTROL, Address: server.Address()})
	}
	router := routing.NewRouter(rpc.NewClient(loop, issued, nil, nil), clustermap.NewHolder(), nil)
	t.Cleanup(router.Client.Close)
	require.NoError(t, router.Maps.Apply(delta))
	c := &call{Request: new(http.Request).WithContext(t.Context()), router: router}

	require.Eventually(t, func() bool { return c.fetchGroupStats([]uint32{groupID})[0].GetKeyCount() == 7 }, 30*time.Second, time.Millisecond)
	require.EqualValues(t, leaderID, router.GetLeader(groupID).NodeID)
}
