package storage

import (
	"context"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/storage/reconcile"
)

// peers implements reconcile.ReferenceLister and reconcile.BodySource over the network.
type peers struct {
	client *rpc.Client
	maps   *clustermap.Holder
}

// FetchBodies uses the bulk lane, so that repair delays no other call.
func (p peers) FetchBodies(ctx context.Context, nodeID uint32, request *wire.FetchBodiesRequest, timeout time.Duration) (*wire.FetchBodiesResponse, []byte, error) {
	return wire.FetchBodies.On(rpc.LaneBulk).Transfer(ctx, p.client, p.maps.Get().GetTarget(nodeID), request, timeout)
}

func (p peers) MatchFingerprints(ctx context.Context, nodeID uint32, request *wire.MatchFingerprintsRequest, timeout time.Duration,
) (*wire.MatchFingerprintsResponse, error) {
	response, _, err := wire.MatchFingerprints.Transfer(ctx, p.client, p.maps.Get().GetTarget(nodeID), request, timeout)
	return response, err
}

func (p peers) ListReferences(ctx context.Context, nodeIDs []uint32, request *wire.ListReferencesRequest, timeout time.Duration) (reconcile.ReplicaResponse, error) {
	response, nodeID, err := routing.CallAny(ctx, p.client, p.maps.Get(), nodeIDs, wire.ListReferences, request, timeout)
	return reconcile.ReplicaResponse{ListReferencesResponse: response, NodeID: nodeID}, err
}

func (p peers) ListHoldings(ctx context.Context, nodeIDs []uint32, timeout time.Duration) (*wire.Holdings, uint32, error) {
	return routing.CallAny(ctx, p.client, p.maps.Get(), nodeIDs, wire.ListHoldings, &wire.Empty{}, timeout)
}
