package rpc_test

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/eventloop/eventlooptest"
)

const relayTestTimeout, relayPollInterval = time.Minute, 10 * time.Millisecond

// startLink returns target behind a proxy, which closes new connections unless isUp is set.
func startLink(t *testing.T, target rpc.Target, isUp *atomic.Bool) rpc.Target {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	forwardStream := func(client net.Conn) {
		defer client.Close()
		if !isUp.Load() {
			return
		}
		if server, err := net.Dial("tcp", target.Address); err == nil {
			defer server.Close()
			go func() { _, _ = io.Copy(server, client) }()
			_, _ = io.Copy(client, server)
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go forwardStream(client)
		}
	}()
	return rpc.Target{Address: listener.Addr().String(), NodeID: target.NodeID}
}

// startRelay returns a relay that forwards to destinationAddress, whichever node is requested.
func startRelay(t *testing.T, f *fixture, name, destinationAddress string) (*rpc.Server, rpc.Target) {
	node, err := f.authority.Issue(name, credentials.RoleControl, "a")
	require.NoError(t, err)
	server, err := rpc.Listen(eventlooptest.StartLoop(t), "127.0.0.1:0", node, nil, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	server.ServeRelays(nil, func(uint32) string { return destinationAddress })
	server.Serve()
	t.Cleanup(server.Close)
	return server, rpc.Target{Address: server.Address(), NodeID: node.Identity.NodeID}
}

func TestRelayCarriesCallsWhileTheDirectLinkIsDown(t *testing.T) {
	f := startServer(t, func(_ context.Context, call *rpc.Incoming, _ *wire.Span) (*wire.Span, error) {
		return &wire.Span{Start: []byte(call.Peer.Name)}, nil
	})
	firstServer, first := startRelay(t, f, "first", f.target.Address)
	secondServer, second := startRelay(t, f, "second", f.target.Address)
	_, misdirecting := startRelay(t, f, "misdirecting", second.Address)
	var isLinkUp atomic.Bool
	target, client := startLink(t, f.target, &isLinkUp), newClient(t, f.authority, credentials.RoleGateway)
	client.EnableRelays(t.Context(), func(_ context.Context, requested rpc.Target) []rpc.Target {
		if requested != target {
			return nil
		}
		return []rpc.Target{misdirecting, first, second}
	})
	waitForResponse := func(description string) {
		require.Eventually(t, func() bool {
			response, err := echo.Call(t.Context(), client, target, &wire.Span{})
			return err == nil && string(response.Start) == "client-gateway"
		}, relayTestTimeout, relayPollInterval, description)
	}

	waitForResponse("with the direct link down")
	firstServer.Close()
	waitForResponse("after the first relay has stopped")

	isLinkUp.Store(true)
	require.Eventually(t, func() bool { return !client.IsRelayed(target.NodeID) }, relayTestTimeout, relayPollInterval)
	secondServer.Close()
	waitForResponse("with only the direct link")
}

// A listener that never accepts is like a link that drops packets, except that no timeout of the kernel reveals it.
func TestSuspectedLinkIsRelayedBeforeItsDialFails(t *testing.T) {
	f := startServer(t, func(context.Context, *rpc.Incoming, *wire.Span) (*wire.Span, error) { return &wire.Span{}, nil })
	_, relay := startRelay(t, f, "relay", f.target.Address)
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	target, client := rpc.Target{Address: silent.Addr().String(), NodeID: f.target.NodeID}, newClient(t, f.authority, credentials.RoleGateway)
	client.EnableRelays(t.Context(), func(context.Context, rpc.Target) []rpc.Target { return []rpc.Target{relay} })

	client.SuspectLink(target) // No call has dialed it.
	require.Eventually(t, func() bool { return client.IsRelayed(target.NodeID) }, relayTestTimeout, relayPollInterval)
	_, err = echo.Call(t.Context(), client, target, &wire.Span{})
	require.NoError(t, err)
}

func TestSuspectedLinkThatAnswersIsKept(t *testing.T) {
	f := startServer(t, func(context.Context, *rpc.Incoming, *wire.Span) (*wire.Span, error) { return &wire.Span{}, nil })
	_, relay := startRelay(t, f, "relay", f.target.Address)
	client := newClient(t, f.authority, credentials.RoleGateway)
	var searchCount atomic.Int64
	client.EnableRelays(t.Context(), func(context.Context, rpc.Target) []rpc.Target {
		searchCount.Add(1)
		_, _ = echo.Call(t.Context(), client, f.target, &wire.Span{}) // a response during the search
		return []rpc.Target{relay}
	})
	for deadline := time.Now().Add(relayTestTimeout); searchCount.Load() < 2; time.Sleep(relayPollInterval) {
		client.SuspectLink(f.target)
		require.False(t, client.IsRelayed(f.target.NodeID))
		require.True(t, time.Now().Before(deadline))
	}
}
