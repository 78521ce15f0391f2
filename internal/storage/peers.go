package storage

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/clustermap"
	"github.com/corvane/certkv/internal/rpc"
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

// ListReferences asks a random replica. It asks the next one after a failure, and also, without
// abandoning the first, after each third of timeout. It returns a busy replica's refusal unless
// another call is outstanding, because the other replicas are probably as busy.
func (p peers) ListReferences(ctx context.Context, request *wire.ListReferencesRequest, timeout time.Duration) (*wire.ListReferencesResponse, error) {
	type outcome struct {
		response *wire.ListReferencesResponse
		err      error
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	targets := listReplicas(p.maps.Get(), request.GroupId)
	outcomes := make(chan outcome, len(targets))
	err := fmt.Errorf("the map lists no replica of group %d", request.GroupId)
	for startedCount, failedCount := 0, 0; failedCount < len(targets); {
		if startedCount < len(targets) {
			go func(target rpc.Target) {
				response, err := wire.ListReferences.Call(ctx, p.client, target, request)
				outcomes <- outcome{response, err}
			}(targets[startedCount])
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
				return nil, err
			}
		case <-time.After(timeout / 3):
		}
	}
	return nil, err
}

// listReplicas returns a group's replicas in random order, those on nodes that are up first.
func listReplicas(current *clustermap.Map, groupID uint32) []rpc.Target {
	replicaIDs := current.Groups[groupID].GetReplicaIds()
	var up, down []rpc.Target
	for _, index := range rand.Perm(len(replicaIDs)) {
		if nodeID := clustermap.GetReplicaNodeID(replicaIDs[index]); current.IsUp(nodeID) {
			up = append(up, current.GetTarget(nodeID))
		} else {
			down = append(down, current.GetTarget(nodeID))
		}
	}
	return slices.Concat(up, down)
}
