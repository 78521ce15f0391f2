package control

import (
	"context"
	"math/rand/v2"

	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// fetchPeerHeads is index.Options.FetchPeerHeads.
func (n *controlNode) fetchPeerHeads(request *wire.LookupRequest, done func(*wire.LookupResponse, error)) {
	current := n.Maps.Get()
	nodeIDs := current.OrderReplicaNodes(request.GroupId, rand.Uint32(), n.Identity.NodeID)
	go func() {
		response, _, err := routing.CallAny(context.Background(), n.Client, current, nodeIDs, wire.ReadStoredHeads, request, readBarrierTimeout)
		done(response, err)
	}()
}
