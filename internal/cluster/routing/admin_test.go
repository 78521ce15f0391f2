package routing

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestWorkTimeoutExtendsTheWaitButNotTheStartOfAChange(t *testing.T) {
	const startTimeout = 100 * time.Millisecond
	router := startRouter(t, func(server *rpc.Server, _ uint32) {
		wire.CallAdmin.Handle(server, func(_ context.Context, _ *rpc.Incoming, request *wire.AdminRequest) (*wire.AdminResponse, error) {
			if !request.IsTimeRequest {
				time.Sleep(2 * startTimeout)
			}
			return &wire.AdminResponse{Time: request.Deadline}, nil
		})
		wire.WatchMap.Handle(server, func(context.Context, *rpc.Incoming, *wire.WatchMapRequest) (*wire.WatchMapResponse, error) {
			return &wire.WatchMapResponse{}, nil
		})
	})
	call := router.NewAdminCall()
	call.WorkTimeout = testTimeout
	response, err := call.Attempt(&wire.AdminRequest{Method: "POST"}, time.Now().Add(startTimeout))
	require.NoError(t, err)
	require.LessOrEqual(t, response.Time.UptimeMs, startTimeout.Milliseconds())
}
