package storageclient

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/eventloop/eventlooptest"
)

// startHolders returns a head whose nodes are named "silent" and "intact".
func startHolders(t *testing.T) (*Client, *wire.Head) {
	authority, err := credentials.NewAuthority(nil)
	require.NoError(t, err)
	logger := slog.New(slog.DiscardHandler)
	delta, head := &wire.MapDelta{Epoch: 1}, &wire.Head{Hash: make([]byte, body.HashSize)}
	for _, name := range []string{"silent", "intact"} {
		issued, err := authority.Issue(name, credentials.RoleStorage, name)
		require.NoError(t, err)
		server, err := rpc.Listen(eventlooptest.StartLoop(t), "127.0.0.1:0", issued, nil, logger)
		require.NoError(t, err)
		wire.VerifyBody.Handle(server, func(context.Context, *rpc.Incoming, *wire.VerifyBodyRequest) (*wire.VerifyBodyResponse, error) {
			if name == "silent" {
				<-t.Context().Done()
			}
			return &wire.VerifyBodyResponse{IsIntact: true}, nil
		})
		server.Serve()
		t.Cleanup(server.Close)
		delta.Nodes = append(delta.Nodes, &wire.Node{Id: issued.Identity.NodeID, Name: name, Domain: name, Role: wire.Role_ROLE_STORAGE, Address: server.Address()})
		head.ReceiptNodeIds = append(head.ReceiptNodeIds, issued.Identity.NodeID)
	}
	issued, err := authority.Issue("gateway", credentials.RoleGateway, "domain")
	require.NoError(t, err)
	base, err := node.Start(node.Config{Credentials: issued, ListenAddress: "127.0.0.1:0", ControlAddresses: []string{"127.0.0.1:0"}, Logger: logger}, credentials.RoleGateway)
	require.NoError(t, err)
	t.Cleanup(base.Close)
	require.NoError(t, base.Maps.Apply(delta))
	return Start(base, promauto.With(nil)), head
}

func TestHoldersNameASilentNode(t *testing.T) {
	client, head := startHolders(t)
	require.Eventually(t, func() bool {
		holders := client.ListHolders(head, false)
		return len(holders.Verified) == 1 && len(holders.Unresponsive) == 1 && holders.Unresponsive[0].Name == "silent"
	}, 30*time.Second, time.Millisecond)
}

func TestFirstHolderDoesNotWaitForASilentNode(t *testing.T) {
	client, head := startHolders(t)
	// A call that waits for the silent node never takes less than verifyTimeout, whereas a stall delays only one attempt.
	require.Eventually(t, func() bool {
		startedAt := time.Now()
		holders := client.ListHolders(head, true)
		return time.Since(startedAt) < verifyTimeout && len(holders.Verified) == 1 && holders.Verified[0].Name == "intact" && holders.Unresponsive == nil
	}, 30*time.Second, time.Millisecond)
}
