package storage

import (
	"context"
	"time"

	"github.com/corvane/certkv/internal/clustermap"
	"github.com/corvane/certkv/internal/rpc"
	"github.com/corvane/certkv/internal/storage/reconcile"
	"github.com/corvane/certkv/internal/wire"
)

// peers implements reconcile.ReferenceLister and reconcile.BodySource over the network.
type peers struct {
	client *rpc.Client
	maps   *clustermap.Holder
}

// FetchBodies uses the bulk lane, so that repair delays no other call.
func (p peers) FetchBodies(ctx context.Context, nodeID uint32, request *wire.FetchBodiesRequest, timeout time.Duration) (*wire.FetchBodiesResponse, []byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return wire.FetchBodies.On(rpc.LaneBulk).Exchange(ctx, p.client, p.maps.Get().GetTarget(nodeID), request, nil)
}

// ListReferences asks the first of nodeIDs. It asks the next one after a failure, and also, without
// abandoning the first, after each third of timeout. It returns a busy replica's refusal unless
// another call is outstanding, because the other replicas are probably as busy.
func (p peers) ListReferences(ctx context.Context, nodeIDs []uint32, request *wire.ListReferencesRequest, timeout time.Duration) (reconcile.ReplicaResponse, error) {
	type outcome struct {
		response reconcile.ReplicaResponse
		err      error
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	outcomes := make(chan outcome, len(nodeIDs))
	var err error
	for startedCount, failedCount := 0, 0; failedCount < len(nodeIDs); {
		if startedCount < len(nodeIDs) {
			go func(nodeID uint32) {
				response, err := wire.ListReferences.Call(ctx, p.client, p.maps.Get().GetTarget(nodeID), request)
				outcomes <- outcome{reconcile.ReplicaResponse{ListReferencesResponse: response, NodeID: nodeID}, err}
			}(nodeIDs[startedCount])
			startedCount++
		}
		select {
		case finished := <-outcomes:
			err = finished.err
			if err == nil || ctx.Err() != nil {
				return finished.response, err
			}
			failedCount++
			if failedCount == startedCount && rpc.Classify(err).Code == rpc.CodeBusy {
				return reconcile.ReplicaResponse{}, err
			}
		case <-time.After(timeout / 3):
		}
	}
	return reconcile.ReplicaResponse{}, err
}
