package routing

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestCallLeaderMakesNoAttemptAtSkippedNodes(t *testing.T) {
	var skippedCallCount, survivorCallCount atomic.Int64
	router := startRouter(t, func(server *rpc.Server, nodeID uint32) {
		wire.Register.Handle(server, func(context.Context, *rpc.Incoming, *wire.RegisterRequest) (*wire.RegisterResponse, error) {
			if nodeID != 3 {
				skippedCallCount.Add(1)
			} else if survivorCallCount.Add(1) > 2 {
				return &wire.RegisterResponse{}, nil
			}
			return nil, rpc.NewNotLeaderError(clustermap.RootGroupID, 0)
		})
	})
	setLeaderGuess(router, 1)
	_, err := CallLeader(newTestContext(t), router, clustermap.RootGroupID, wire.Register, &wire.RegisterRequest{}, testTimeout, 1, 2)
	require.NoError(t, err)
	require.Zero(t, skippedCallCount.Load())
}
