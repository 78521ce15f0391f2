package tenants

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/eventloop/eventlooptest"
)

// The root group is down. Group 2 confirms the directory, and group 3 does not, as after a change of its voters.
func TestGroupThatConfirmsNothingMustHaveALeader(t *testing.T) {
	authority, err := credentials.NewAuthority(nil)
	require.NoError(t, err)
	control, err := authority.Issue("control", credentials.RoleControl, "domain")
	require.NoError(t, err)
	logger, voters := slog.New(slog.DiscardHandler), []uint64{1}
	server, err := rpc.Listen(eventlooptest.StartLoop(t), "127.0.0.1:0", control, nil, logger)
	require.NoError(t, err)
	wire.WatchTenants.Handle(server, func(_ context.Context, _ *rpc.Incoming, request *wire.WatchTenantsRequest) (*wire.WatchTenantsResponse, error) {
		if request.IsLinearizable || request.KnownVersion > 0 && request.WaitMs > 0 {
			return nil, rpc.Errorf(rpc.CodeUnavailable, "the root group has no leader")
		}
		return &wire.WatchTenantsResponse{Delta: &wire.TenantDelta{Version: 1}, Groups: []*wire.GroupVoters{{GroupId: 2, Voters: voters}}}, nil
	})
	var hasLeader atomic.Bool
	wire.Lookup.Handle(server, func(_ context.Context, _ *rpc.Incoming, request *wire.LookupRequest) (*wire.LookupResponse, error) {
		if request.GroupId == 3 && !hasLeader.Load() {
			return nil, rpc.NewNotLeaderError(request.GroupId, 0)
		}
		return &wire.LookupResponse{}, nil
	})
	server.Serve()
	t.Cleanup(server.Close)

	issued, err := authority.Issue("gateway", credentials.RoleGateway, "domain")
	require.NoError(t, err)
	base, err := node.Start(node.Config{Credentials: issued, ListenAddress: "127.0.0.1:0", ControlAddresses: []string{server.Address()}, Logger: logger}, credentials.RoleGateway)
	require.NoError(t, err)
	t.Cleanup(base.Close)
	require.NoError(t, base.Maps.Apply(&wire.MapDelta{
		Epoch: 1, Nodes: []*wire.Node{{Id: 1, Role: wire.Role_ROLE_CONTROL, Address: server.Address()}},
		Groups: []*wire.Group{{Id: 2, ReplicaIds: voters, Voters: voters}, {Id: 3, ReplicaIds: voters, Voters: voters}},
	}))
	d := Start(base)
	require.Eventually(t, func() bool { return d.confirmedAt.isWithin(maxConfirmationAge, time.Now()) }, time.Minute, 10*time.Millisecond)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	d.probeIndexGroups(ctx)
	require.ErrorIs(t, d.CheckContact(time.Now()), errUnconfirmed)

	hasLeader.Store(true)
	require.Eventually(t, func() bool { return d.CheckContact(time.Now()) == nil }, time.Minute, 10*time.Millisecond)
}
