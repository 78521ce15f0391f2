package rpc_test

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/eventloop/eventlooptest"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	transferTimeout = 150 * time.Millisecond
	// slowResponseBytes take startSlowProxy over 4 times transferTimeout.
	slowResponseBytes = 512 << 10
	conditionTimeout  = time.Minute
)

// startSlowProxy returns a target that relays the bytes from target at up to 8 KiB per 10 ms and connection.
func startSlowProxy(t *testing.T, target rpc.Target) rpc.Target {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	relay := func(client net.Conn) {
		defer client.Close()
		server, err := net.Dial("tcp", target.Address)
		if err != nil {
			return
		}
		defer server.Close()
		go func() { _, _ = io.Copy(server, client) }()
		for chunk := make([]byte, 8<<10); pace.Sleep(t.Context(), 10*time.Millisecond); {
			count, readErr := server.Read(chunk)
			if _, err := client.Write(chunk[:count]); readErr != nil || err != nil {
				return
			}
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go relay(client)
		}
	}()
	return rpc.Target{Address: listener.Addr().String(), NodeID: target.NodeID}
}

func TestArrivingResponseIsNeitherDiscardedNorRequestedAgain(t *testing.T) {
	var requestCount atomic.Int64
	f := startServer(t, func(context.Context, *rpc.Incoming, *wire.Span) (*wire.Span, error) {
		requestCount.Add(1)
		return &wire.Span{Start: make([]byte, slowResponseBytes)}, nil
	})
	client, nodeID := newClient(t, f.authority, credentials.RoleGateway), f.target.NodeID
	// A stall of the machine fails an attempt, so each has a new connection.
	require.Eventually(t, func() bool {
		requestCount.Store(0)
		current := &clustermap.Map{Nodes: map[uint32]*wire.Node{nodeID: {Address: startSlowProxy(t, f.target).Address}}}
		response, _, err := routing.CallAny(t.Context(), client, current, []uint32{nodeID, nodeID}, echo, &wire.Span{}, 3*transferTimeout)
		return err == nil && len(response.Start) == slowResponseBytes && requestCount.Load() == 1
	}, conditionTimeout, time.Millisecond)
}

func TestArrivingResponseOfALeaderOutlastsTheAttemptTimeout(t *testing.T) {
	f := startServer(t, func(context.Context, *rpc.Incoming, *wire.Span) (*wire.Span, error) {
		return &wire.Span{Start: make([]byte, slowResponseBytes)}, nil
	})
	client, nodeID := newClient(t, f.authority, credentials.RoleGateway), f.target.NodeID
	// A stall of the machine leaves an abandoned response on the connection, so each call has a new one.
	require.Eventually(t, func() bool {
		router := routing.NewRouter(client, clustermap.NewHolder(), nil)
		router.Maps.Publish(&clustermap.Map{Epoch: 1, Nodes: map[uint32]*wire.Node{nodeID: {Id: nodeID, Role: wire.Role_ROLE_CONTROL, Address: startSlowProxy(t, f.target).Address}}})
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		response, err := routing.TransferFromLeader(ctx, router, clustermap.RootGroupID, echo, &wire.Span{}, 3*transferTimeout)
		return err == nil && len(response.Start) == slowResponseBytes
	}, conditionTimeout, time.Millisecond)
}

func TestTransferToAStuckHandlerTimesOutOnABusyConnection(t *testing.T) {
	f := startServer(t, func(ctx context.Context, _ *rpc.Incoming, request *wire.Span) (*wire.Span, error) {
		if len(request.Start) > 0 {
			<-ctx.Done()
		}
		return request, nil
	})
	client := newClient(t, f.authority, credentials.RoleGateway)
	ctx, cancel := context.WithTimeout(t.Context(), conditionTimeout)
	defer cancel()
	go func() {
		for pace.Sleep(ctx, time.Millisecond) {
			_, _ = echo.Call(ctx, client, f.target, &wire.Span{})
		}
	}()
	_, _, err := echo.Transfer(ctx, client, f.target, &wire.Span{Start: []byte("stuck")}, transferTimeout)
	require.ErrorContains(t, err, "no Echo response")
}

func TestSlowCallersFillTheSendWindowWithoutBlockingOthers(t *testing.T) {
	const slowCallerCount = 20
	authority := newAuthority(t)
	node, err := authority.Issue("server", credentials.RoleControl, "a")
	require.NoError(t, err)
	server, err := rpc.Listen(eventlooptest.StartLoop(t), "127.0.0.1:0", node, nil, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(server.Close)
	content := make([]byte, 2*slowResponseBytes)
	echo.Handle(server, func(_ context.Context, call *rpc.Incoming, request *wire.Span) (*wire.Span, error) {
		call.Reply.Parts = [][]byte{content}
		return request, nil
	})
	server.LimitResponses(rpc.FromGateway)
	server.Serve()
	client, target := newClient(t, authority, credentials.RoleGateway), rpc.Target{Address: server.Address(), NodeID: node.Identity.NodeID}
	require.NoError(t, server.CheckBacklog())

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var callers sync.WaitGroup
	for range slowCallerCount {
		slowTarget := startSlowProxy(t, target)
		callers.Go(func() {
			for pace.Sleep(ctx, time.Millisecond) {
				_, _ = echo.Call(ctx, client, slowTarget, &wire.Span{})
			}
		})
	}
	require.Eventually(t, func() bool {
		err := server.CheckBacklog()
		return err != nil && rpc.Classify(err).Code == rpc.CodeBusy
	}, conditionTimeout, time.Millisecond)
	require.Eventually(t, func() bool {
		_, attachment, err := echo.Exchange(ctx, client, target, &wire.Span{}, nil)
		return err == nil && len(attachment) == len(content)
	}, conditionTimeout, time.Millisecond)

	cancel()
	callers.Wait()
	require.Eventually(t, func() bool { return server.CheckBacklog() == nil }, conditionTimeout, time.Millisecond)
}
