package routing

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/eventloop/eventlooptest"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	testTimeout  = 30 * time.Second
	controlCount = 3
)

var testLogger = slog.New(slog.DiscardHandler)

// startRouter returns a router whose map has epoch 1 and a root group on nodes 1 to 3. register adds each node's methods.
func startRouter(t *testing.T, register func(server *rpc.Server, nodeID uint32)) *Router {
	t.Helper()
	authority, err := credentials.NewAuthority(nil)
	require.NoError(t, err)
	delta := &wire.MapDelta{Epoch: 1, Groups: []*wire.Group{{Id: clustermap.RootGroupID, ReplicaIds: []uint64{1, 2, 3}}}}
	for index := range controlCount {
		issued, err := authority.Issue(fmt.Sprint("control-", index), credentials.RoleControl, "domain")
		require.NoError(t, err)
		server, err := rpc.Listen(eventlooptest.StartLoop(t), "127.0.0.1:0", issued, nil, testLogger)
		require.NoError(t, err)
		register(server, issued.Identity.NodeID)
		server.Serve()
		t.Cleanup(server.Close)
		delta.Nodes = append(delta.Nodes, &wire.Node{Id: issued.Identity.NodeID, Role: wire.Role_ROLE_CONTROL, Address: server.Address()})
	}
	issued, err := authority.Issue("gateway", credentials.RoleGateway, "domain")
	require.NoError(t, err)
	router := NewRouter(rpc.NewClient(eventlooptest.StartLoop(t), issued, nil, nil), clustermap.NewHolder(), nil)
	t.Cleanup(router.Client.Close)
	require.NoError(t, router.Maps.Apply(delta))
	return router
}

func setLeaderGuess(router *Router, nodeID uint32) {
	router.leaders[clustermap.RootGroupID] = router.Maps.Get().GetTarget(nodeID)
}

func newTestContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

func runInBackground(t *testing.T, task func(context.Context)) {
	var running sync.WaitGroup
	running.Go(func() { task(t.Context()) })
	t.Cleanup(running.Wait)
}

func encodeMapResponse(epoch uint64, hasRootContact bool) (*wire.WatchMapResponse, error) {
	delta, err := (&wire.MapDelta{BaseEpoch: 1, Epoch: epoch}).MarshalVT()
	return &wire.WatchMapResponse{Delta: delta, HasRootContact: hasRootContact}, err
}

func TestFailureMovesTheGuessOnlyFromTheNodeThatFailed(t *testing.T) {
	router := startRouter(t, func(*rpc.Server, uint32) {})
	setLeaderGuess(router, 1)
	for _, step := range []struct {
		name                               string
		failedID, hintedID, expectedLeader uint32
		hasHint                            bool
	}{
		{"no hint", 1, 0, 2, false},
		{"late failure of an earlier guess", 1, 0, 2, false},
		{"hint", 2, 1, 1, true},
		{"hint at the failed node", 1, 1, 2, false},
		{"hint at an unknown node", 2, 99, 3, false},
		{"last replica", 3, 0, 1, false},
	} {
		_, hasHint := router.ReportFailure(clustermap.RootGroupID, router.Maps.Get().GetTarget(step.failedID), rpc.NewNotLeaderError(clustermap.RootGroupID, step.hintedID))
		require.Equal(t, step.hasHint, hasHint, step.name)
		require.Equal(t, step.expectedLeader, router.GetLeader(clustermap.RootGroupID).NodeID, step.name)
	}
}

func TestSeedsStandInForAMissingMap(t *testing.T) {
	require.Equal(t, rpc.Target{Address: "127.0.0.1:1"}, NewRouter(nil, clustermap.NewHolder(), []string{"127.0.0.1:1"}).GetLeader(clustermap.RootGroupID))
	require.Zero(t, NewRouter(nil, clustermap.NewHolder(), nil).GetLeader(clustermap.RootGroupID))
}

func TestCallLeaderPassesASilentNodeAndStopsAtARefusal(t *testing.T) {
	var refusalCount atomic.Int64
	router := startRouter(t, func(server *rpc.Server, nodeID uint32) {
		wire.Register.Handle(server, func(ctx context.Context, _ *rpc.Incoming, request *wire.RegisterRequest) (*wire.RegisterResponse, error) {
			switch {
			case nodeID == 1:
				<-ctx.Done()
				return nil, ctx.Err()
			case nodeID == 2:
				return nil, rpc.NewNotLeaderError(clustermap.RootGroupID, 3)
			case request.Incarnation == 0:
				refusalCount.Add(1)
				return nil, rpc.Errorf(rpc.CodeInvalid, "incarnation is 0")
			}
			return &wire.RegisterResponse{RegisteredEpoch: 7}, nil
		})
	})
	setLeaderGuess(router, 1)
	response, err := CallLeader(newTestContext(t), router, clustermap.RootGroupID, wire.Register, &wire.RegisterRequest{Incarnation: 1}, time.Second)
	require.NoError(t, err)
	require.EqualValues(t, 7, response.RegisteredEpoch)
	_, err = CallLeader(newTestContext(t), router, clustermap.RootGroupID, wire.Register, &wire.RegisterRequest{}, testTimeout)
	require.Equal(t, rpc.CodeInvalid, rpc.Classify(err).Code)
	require.EqualValues(t, 1, refusalCount.Load())
}

func TestFollowMapLeavesNodesWithoutRootContact(t *testing.T) {
	// The first node that is asked has a frozen map, the second fails, and the third has the new map.
	var mutex sync.Mutex
	ranks := map[uint32]int{}
	router := startRouter(t, func(server *rpc.Server, nodeID uint32) {
		wire.WatchMap.Handle(server, func(context.Context, *rpc.Incoming, *wire.WatchMapRequest) (*wire.WatchMapResponse, error) {
			mutex.Lock()
			defer mutex.Unlock()
			if ranks[nodeID] == 0 {
				ranks[nodeID] = len(ranks) + 1
			}
			switch ranks[nodeID] {
			case 1:
				return encodeMapResponse(1, false)
			case 2:
				return nil, rpc.Errorf(rpc.CodeUnavailable, "node is starting")
			}
			return encodeMapResponse(2, true)
		})
	})
	runInBackground(t, func(ctx context.Context) { router.FollowMap(ctx, testLogger) })
	_, err := router.Maps.WaitForEpoch(newTestContext(t), 2)
	require.NoError(t, err)
}

func TestWatcherLeavesANodeThatDeliveredAMapLate(t *testing.T) {
	const leaderID = 3
	watchedIDs, isDelivered := make(chan uint32), make(chan struct{})
	router := startRouter(t, func(server *rpc.Server, nodeID uint32) {
		wire.WatchMap.Handle(server, func(ctx context.Context, _ *rpc.Incoming, request *wire.WatchMapRequest) (*wire.WatchMapResponse, error) {
			if request.WaitMs > 0 {
				select {
				case watchedIDs <- nodeID:
					<-isDelivered
				case <-ctx.Done():
				}
			}
			return encodeMapResponse(2, true)
		})
	})
	setLeaderGuess(router, leaderID)
	runInBackground(t, func(ctx context.Context) { router.FollowMap(ctx, testLogger) })
	lateID := <-watchedIDs
	router.FetchOverdueMap(newTestContext(t), 2)
	_, err := router.Maps.WaitForEpoch(newTestContext(t), 2)
	close(isDelivered)
	require.NoError(t, err)
	require.NotEqual(t, lateID, <-watchedIDs)
}

func TestFailedTenantPollIsNoContact(t *testing.T) {
	var pollCount, contactCount atomic.Int64
	router := startRouter(t, func(server *rpc.Server, _ uint32) {
		wire.WatchTenants.Handle(server, func(ctx context.Context, _ *rpc.Incoming, request *wire.WatchTenantsRequest) (*wire.WatchTenantsResponse, error) {
			switch count := pollCount.Add(1); {
			case count == 1:
				return nil, rpc.Errorf(rpc.CodeUnavailable, "node has no tenant directory yet")
			case count == 2:
				return &wire.WatchTenantsResponse{Delta: &wire.TenantDelta{BaseVersion: 4, Version: 5}}, nil
			case request.KnownVersion > 0:
				<-ctx.Done()
			}
			return &wire.WatchTenantsResponse{Delta: &wire.TenantDelta{Version: 5}, HasRootContact: true}, nil
		})
	})
	tenants := clustermap.NewTenants()
	var firstContactVersion atomic.Uint64
	runInBackground(t, func(ctx context.Context) {
		router.FollowTenants(ctx, testLogger, tenants, func() {
			if version, _ := tenants.Watch(); contactCount.Load() == 0 {
				firstContactVersion.Store(version)
			}
			contactCount.Add(1)
		})
	})
	require.Eventually(t, func() bool { return contactCount.Load() > 0 }, testTimeout, time.Millisecond)
	require.EqualValues(t, 5, firstContactVersion.Load())
}

func TestHeartbeatsRegisterAgainAndFetchAnOverdueMap(t *testing.T) {
	var registrationCount, deliveredCount atomic.Int64
	router := startRouter(t, func(server *rpc.Server, _ uint32) {
		wire.Register.Handle(server, func(context.Context, *rpc.Incoming, *wire.RegisterRequest) (*wire.RegisterResponse, error) {
			registrationCount.Add(1)
			return &wire.RegisterResponse{RegisteredEpoch: 1}, nil
		})
		wire.Heartbeat.Handle(server, func(context.Context, *rpc.Incoming, *wire.HeartbeatRequest) (*wire.HeartbeatResponse, error) {
			return &wire.HeartbeatResponse{MustRegister: registrationCount.Load() < 2, MapEpoch: 2}, nil
		})
		wire.WatchMap.Handle(server, func(context.Context, *rpc.Incoming, *wire.WatchMapRequest) (*wire.WatchMapResponse, error) {
			return encodeMapResponse(2, true)
		})
	})
	runInBackground(t, func(ctx context.Context) {
		router.KeepRegistered(ctx, &wire.RegisterRequest{}, func(*wire.HeartbeatRequest) func() {
			return func() { deliveredCount.Add(1) }
		})
	})
	require.Eventually(t, func() bool { return deliveredCount.Load() > 0 }, testTimeout, time.Millisecond)
	require.GreaterOrEqual(t, registrationCount.Load(), int64(2), "a refused heartbeat counted as delivered")
	_, err := router.Maps.WaitForEpoch(newTestContext(t), 2)
	require.NoError(t, err)
}

func TestAdminCallAbandonsASilentNodeButWaitsForASlowOne(t *testing.T) {
	const slowProbeCount = 3
	probed := make(chan struct{}, slowProbeCount)
	router := startRouter(t, func(server *rpc.Server, nodeID uint32) {
		wire.WatchMap.Handle(server, func(ctx context.Context, _ *rpc.Incoming, _ *wire.WatchMapRequest) (*wire.WatchMapResponse, error) {
			if nodeID == 1 {
				<-ctx.Done()
			}
			select {
			case probed <- struct{}{}:
			default:
			}
			return &wire.WatchMapResponse{}, nil
		})
		wire.CallAdmin.Handle(server, func(ctx context.Context, _ *rpc.Incoming, _ *wire.AdminRequest) (*wire.AdminResponse, error) {
			if nodeID == 1 {
				<-ctx.Done()
			}
			for len(probed) < slowProbeCount && pace.Sleep(ctx, time.Millisecond) {
				continue
			}
			return &wire.AdminResponse{Status: nodeID}, nil
		})
	})
	setLeaderGuess(router, 1)
	call, deadline := router.NewAdminCall(), time.Now().Add(testTimeout)
	_, err := call.Attempt(&wire.AdminRequest{Method: "GET"}, deadline)
	require.Equal(t, rpc.CodeUnknown, rpc.Classify(err).Code)
	response, err := call.Attempt(&wire.AdminRequest{Method: "GET"}, deadline)
	require.NoError(t, err)
	require.EqualValues(t, 2, response.Status)
}

func TestAdminChangeCarriesADeadlineInTheTimeOfItsReceiver(t *testing.T) {
	const processID, uptimeMs = 7, 1_000_000
	router := startRouter(t, func(server *rpc.Server, _ uint32) {
		wire.CallAdmin.Handle(server, func(_ context.Context, _ *rpc.Incoming, request *wire.AdminRequest) (*wire.AdminResponse, error) {
			if request.IsTimeRequest {
				return &wire.AdminResponse{Time: &wire.ProcessTime{ProcessId: processID, UptimeMs: uptimeMs}}, nil
			}
			return &wire.AdminResponse{Time: request.Deadline}, nil
		})
		wire.WatchMap.Handle(server, func(context.Context, *rpc.Incoming, *wire.WatchMapRequest) (*wire.WatchMapResponse, error) {
			return &wire.WatchMapResponse{}, nil
		})
	})
	response, err := router.NewAdminCall().Attempt(&wire.AdminRequest{Method: "DELETE"}, time.Now().Add(testTimeout))
	require.NoError(t, err)
	require.EqualValues(t, processID, response.Time.GetProcessId())
	require.Greater(t, response.Time.UptimeMs, int64(uptimeMs))
	require.LessOrEqual(t, response.Time.UptimeMs, uptimeMs+testTimeout.Milliseconds())
}

func TestCallLeaderFollowsAHintWhileAnotherCallerReplacesTheGuess(t *testing.T) {
	var shared atomic.Pointer[Router]
	router := startRouter(t, func(server *rpc.Server, nodeID uint32) {
		wire.Register.Handle(server, func(context.Context, *rpc.Incoming, *wire.RegisterRequest) (*wire.RegisterResponse, error) {
			if nodeID == 3 {
				return &wire.RegisterResponse{RegisteredEpoch: 7}, nil
			}
			// The guess alternates between the nodes 1 and 2.
			router := shared.Load()
			router.ReportFailure(clustermap.RootGroupID, router.GetLeader(clustermap.RootGroupID), rpc.NewNotLeaderError(clustermap.RootGroupID, 3-nodeID))
			return nil, rpc.NewNotLeaderError(clustermap.RootGroupID, 3)
		})
	})
	shared.Store(router)
	setLeaderGuess(router, 1)
	response, err := CallLeader(newTestContext(t), router, clustermap.RootGroupID, wire.Register, &wire.RegisterRequest{}, testTimeout)
	require.NoError(t, err)
	require.EqualValues(t, 7, response.RegisteredEpoch)
}
