// Package gatewaytest starts a gateway in front of one fake control node, for tests of the HTTP layers.
package gatewaytest

import (
	"bytes"
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/platform/eventloop"
	"github.com/corvane/certkv/internal/platform/eventloop/eventlooptest"
	"github.com/corvane/certkv/internal/platform/pace"
)

const indexGroupID = clustermap.RootGroupID + 1

// Tenants lists the names of the tenants, which are also their tokens. Ids count from 1.
var Tenants = [...]string{"first", "second"}

// ReadOnlyToken belongs to the first tenant.
const ReadOnlyToken = "read-only"

// ClockLead is how far the index group's time is ahead of the gateway's clock.
const ClockLead = time.Hour

// Only these keys have a body: Value on a storage node, and SmallValue in the index leader's cache.
const (
	ValueKey      = "with-value"
	SmallValueKey = "small"
	SmallValue    = "a small value"
)

// Value is large enough for the gateway to reserve memory for it.
var Value = bytes.Repeat([]byte("0123456789"), 6_000)

// Start returns a gateway that knows Tenants. Every key exists, and its head has its index key as metadata.
func Start(t testing.TB) *gateway.Gateway {
	t.Helper()
	authority, err := credentials.NewAuthority(nil)
	require.NoError(t, err)
	control, err := authority.Issue("control", credentials.RoleControl, "domain")
	require.NoError(t, err)
	logger := slog.New(slog.DiscardHandler)
	server, err := rpc.Listen(eventlooptest.StartLoop(t), "127.0.0.1:0", control, nil, logger)
	require.NoError(t, err)
	wire.WatchTenants.Handle(server, watchTenants)
	wire.Lookup.Handle(server, lookUpHeads)
	wire.FetchBodies.Handle(server, fetchValue)
	wire.Commit.Handle(server, func(context.Context, *rpc.Incoming, *wire.CommitRequest) (*wire.CommitResponse, error) {
		return &wire.CommitResponse{TimeMs: time.Now().Add(ClockLead).UnixMilli()}, nil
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
		Groups: []*wire.Group{{Id: indexGroupID, ReplicaIds: []uint64{1}}}, Routes: []*wire.Route{{GroupId: indexGroupID}},
	}))
	core, err := gateway.Start(base, gateway.Options{})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		operation := core.Begin(base.Loop.AdoptGoroutine(), PromptInput{}, time.Now())
		defer operation.Close()
		_, err := operation.ReadTenants()
		return err == nil
	}, time.Minute, time.Millisecond)
	return core
}

// PromptInput is a connection whose request has just arrived.
type PromptInput struct{}

// IsDisconnected implements inflight.Input.
func (PromptInput) IsDisconnected(eventloop.Waker) bool { return false }

// IsBatched implements inflight.Input.
func (PromptInput) IsBatched() bool { return false }

// GetArrivalTime implements inflight.Input.
func (PromptInput) GetArrivalTime() time.Time { return time.Now() }

func watchTenants(ctx context.Context, _ *rpc.Incoming, request *wire.WatchTenantsRequest) (*wire.WatchTenantsResponse, error) {
	if request.KnownVersion > 0 {
		pace.Sleep(ctx, time.Duration(request.WaitMs)*time.Millisecond)
	}
	delta := &wire.TenantDelta{Version: 1, TokenSecret: bytes.Repeat([]byte{1}, clustermap.TokenSecretSize)}
	for index, name := range Tenants {
		hash := clustermap.HashToken([]byte(name))
		delta.Tenants = append(delta.Tenants, &wire.Tenant{Id: uint64(index + 1), Name: name, ModifiedVersion: 1, Tokens: []*wire.Token{{Id: name, Hash: hash[:]}}})
	}
	hash := clustermap.HashToken([]byte(ReadOnlyToken))
	delta.Tenants[0].Tokens = append(delta.Tenants[0].Tokens, &wire.Token{Id: ReadOnlyToken, Hash: hash[:], IsReadOnly: true})
	return &wire.WatchTenantsResponse{Delta: delta, HasRootContact: true}, nil
}

func lookUpHeads(_ context.Context, _ *rpc.Incoming, request *wire.LookupRequest) (*wire.LookupResponse, error) {
	response := &wire.LookupResponse{}
	for _, indexKey := range request.Keys {
		head := &wire.Head{Version: 1, Hash: make([]byte, body.HashSize), Metadata: indexKey}
		if bytes.HasSuffix(indexKey, []byte(ValueKey)) {
			hash := body.Sum(Value)
			head = &wire.Head{Version: 1, Hash: hash[:], Size: uint32(len(Value)), ReceiptNodeIds: []uint32{1}}
		}
		var value []byte
		if bytes.HasSuffix(indexKey, []byte(SmallValueKey)) {
			value = []byte(SmallValue)
			hash := body.Sum(value)
			head = &wire.Head{Version: 1, Hash: hash[:], Size: uint32(len(value)), ReceiptNodeIds: []uint32{1, 2}}
		}
		encoded, err := head.MarshalVT()
		if err != nil {
			return nil, err
		}
		response.Heads, response.Values = append(response.Heads, encoded), append(response.Values, value)
	}
	return response, nil
}

func fetchValue(_ context.Context, call *rpc.Incoming, _ *wire.FetchBodiesRequest) (*wire.FetchBodiesResponse, error) {
	call.Reply.Parts = [][]byte{Value}
	return &wire.FetchBodiesResponse{Sizes: []int32{int32(len(Value))}}, nil
}
