package rpc_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/eventloop/eventlooptest"
)

var echo = rpc.NewMethod[wire.Span, wire.Span](200, "Echo", rpc.LaneData, rpc.FromGateway)

type fixture struct {
	rpc.AdmitAll
	authority    *credentials.Authority
	server       *rpc.Server
	target       rpc.Target
	isRevoked    atomic.Bool
	releaseCount atomic.Int64
}

func (f *fixture) Authorize(*credentials.Identity, uint64) error {
	if f.isRevoked.Load() {
		return errors.New("revoked")
	}
	return nil
}

func (f *fixture) AdmitClient(client *credentials.Identity, _ []byte) ([]byte, uint64, error) {
	return nil, 0, f.Authorize(client, 0)
}

func startServer(t *testing.T, handle func(context.Context, *rpc.Incoming, *wire.Span) (*wire.Span, error)) *fixture {
	t.Helper()
	f := &fixture{authority: newAuthority(t)}
	node, err := f.authority.Issue("server", credentials.RoleStorage, "a")
	require.NoError(t, err)
	f.server, err = rpc.Listen(eventlooptest.StartLoop(t), "127.0.0.1:0", node, f, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	echo.Handle(f.server, handle)
	registerUpload(f.server)
	registerRepeat(f.server, &f.releaseCount)
	f.server.Serve()
	t.Cleanup(f.server.Close)
	f.target = rpc.Target{Address: f.server.Address(), NodeID: node.Identity.NodeID}
	return f
}

func newAuthority(t *testing.T) *credentials.Authority {
	t.Helper()
	authority, err := credentials.NewAuthority(nil)
	require.NoError(t, err)
	return authority
}

func newClient(t *testing.T, authority *credentials.Authority, role credentials.Role) *rpc.Client {
	t.Helper()
	node, err := authority.Issue("client-"+string(role), role, "a")
	require.NoError(t, err)
	client := rpc.NewClient(eventlooptest.StartLoop(t), node, nil, nil)
	t.Cleanup(client.Close)
	return client
}

func echoRequest(_ context.Context, call *rpc.Incoming, request *wire.Span) (*wire.Span, error) {
	call.Reply.Parts = [][]byte{bytes.Clone(call.Attachment)}
	return request, nil
}

func TestConcurrentCallsKeepTheirOwnMessagesAndAttachments(t *testing.T) {
	f := startServer(t, echoRequest)
	client := newClient(t, f.authority, credentials.RoleGateway)
	var callers sync.WaitGroup
	for caller := range 32 {
		callers.Go(func() {
			for _, size := range []int{0, 1, 8 << 10, 8<<10 + 1, 300 << 10} {
				marker, part := []byte{byte(caller)}, bytes.Repeat([]byte{byte(caller + size)}, size)
				response, attachment, err := echo.Exchange(t.Context(), client, f.target, &wire.Span{Start: marker}, [][]byte{part, marker, part})
				if assert.NoError(t, err) {
					assert.Equal(t, marker, response.Start)
					assert.True(t, bytes.Equal(bytes.Join([][]byte{part, part}, marker), attachment), "attachment of size %d", size)
				}
			}
		})
	}
	callers.Wait()
}

func TestPeersAreAuthenticated(t *testing.T) {
	var handledCount atomic.Int32
	f := startServer(t, func(context.Context, *rpc.Incoming, *wire.Span) (*wire.Span, error) {
		handledCount.Add(1)
		return nil, nil
	})
	gateway := newClient(t, f.authority, credentials.RoleGateway)
	call := func(client *rpc.Client, target rpc.Target) error {
		_, err := echo.Call(t.Context(), client, target, &wire.Span{})
		return err
	}
	require.ErrorContains(t, call(newClient(t, newAuthority(t), credentials.RoleGateway), f.target), "unknown authority")
	require.ErrorContains(t, call(newClient(t, f.authority, credentials.RoleStorage), f.target), "not served to role storage")
	require.ErrorContains(t, call(gateway, rpc.Target{Address: f.target.Address, NodeID: 99}), "expected 99")
	require.ErrorContains(t, call(gateway, rpc.Target{Address: f.target.Address}), "expected control")
	require.NoError(t, call(gateway, f.target))
	f.isRevoked.Store(true)
	f.server.Reauthorize()
	require.Error(t, call(gateway, f.target))
	require.Error(t, call(gateway, f.target))
	require.EqualValues(t, 1, handledCount.Load())
}

func TestFailuresStateWhetherTheRequestMayHaveTakenEffect(t *testing.T) {
	received := make(chan struct{}, 2)
	f := startServer(t, func(ctx context.Context, _ *rpc.Incoming, request *wire.Span) (*wire.Span, error) {
		if len(request.Start) > 0 {
			return nil, rpc.NewNotLeaderError(2, 7)
		}
		received <- struct{}{}
		<-ctx.Done()
		return nil, ctx.Err()
	})
	client := newClient(t, f.authority, credentials.RoleGateway)
	failures := make(chan *rpc.Error, 1)
	start := func(client *rpc.Client, request *wire.Span, timeout time.Duration) {
		echo.Start(client, f.target, request, nil, timeout, func(_ *wire.Span, err error) { failures <- rpc.Classify(err) })
	}

	start(client, &wire.Span{Start: []byte("x")}, time.Minute)
	require.Equal(t, rpc.Classify(rpc.NewNotLeaderError(2, 7)), <-failures)

	start(client, &wire.Span{}, time.Millisecond)
	require.Equal(t, rpc.CodeUnknown, (<-failures).Code, "timeout")

	start(client, &wire.Span{}, time.Minute)
	<-received
	<-received
	f.server.Close()
	require.Equal(t, rpc.CodeUnknown, (<-failures).Code, "connection lost after the request was sent")

	start(newClient(t, f.authority, credentials.RoleControl), &wire.Span{}, time.Minute)
	require.Equal(t, rpc.CodeUnavailable, (<-failures).Code, "dial failed")
}
