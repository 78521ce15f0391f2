package indexclient

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/eventloop/eventlooptest"
)

func TestGatewayFetchesTheMapOfAControlNodeWithALaterGeneration(t *testing.T) {
	const laterEpoch = 1 << wire.RecoveryGenerationEpochShift
	authority, err := credentials.NewAuthority(nil)
	require.NoError(t, err)
	survivor, err := authority.Issue("survivor", credentials.RoleControl, "domain")
	require.NoError(t, err)
	logger := slog.New(slog.DiscardHandler)
	server, err := rpc.Listen(eventlooptest.StartLoop(t), "127.0.0.1:0", survivor, nil, logger)
	require.NoError(t, err)
	wire.ReportCommits.Handle(server, func(context.Context, *rpc.Incoming, *wire.ReportCommitsRequest) (*wire.MapEpoch, error) {
		return &wire.MapEpoch{Epoch: laterEpoch}, nil
	})
	wire.WatchMap.Handle(server, func(ctx context.Context, _ *rpc.Incoming, request *wire.WatchMapRequest) (*wire.WatchMapResponse, error) {
		if request.WaitMs > 0 { // It stands for the lost voter that the gateway follows.
			<-ctx.Done()
			return nil, ctx.Err()
		}
		delta, err := (&wire.MapDelta{Epoch: laterEpoch}).MarshalVT()
		return &wire.WatchMapResponse{Delta: delta}, err
	})
	server.Serve()
	t.Cleanup(server.Close)

	issued, err := authority.Issue("gateway", credentials.RoleGateway, "domain")
	require.NoError(t, err)
	base, err := node.Start(node.Config{Credentials: issued, ListenAddress: "127.0.0.1:0", ControlAddresses: []string{server.Address()}, Logger: logger}, credentials.RoleGateway)
	require.NoError(t, err)
	t.Cleanup(base.Close)
	require.NoError(t, base.Maps.Apply(&wire.MapDelta{
		Epoch: 1, Settings: &wire.Settings{FeatureLevel: release.FeatureLevel2},
		Nodes: []*wire.Node{{Id: survivor.Identity.NodeID, Role: wire.Role_ROLE_CONTROL, Address: server.Address()}},
	}))
	base.Repeat(CommitReportInterval, (&Client{Base: base}).ReportCommits)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err = base.Maps.WaitForEpoch(ctx, laterEpoch)
	require.NoError(t, err)
}
