package routing

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// ProbeTimeout bounds ProbeNodes.
const ProbeTimeout = 500 * time.Millisecond

// ProbeNodes returns those of the control nodes nodeIDs that answer this node.
func (r *Router) ProbeNodes(ctx context.Context, nodeIDs []uint32) []uint32 {
	ctx, cancel := context.WithTimeout(ctx, ProbeTimeout)
	defer cancel()
	current, answering := r.Maps.Get(), slices.Clone(nodeIDs)
	var probes sync.WaitGroup
	for index, nodeID := range nodeIDs {
		probes.Go(func() {
			if _, err := wire.WatchMap.Call(ctx, r.Client, current.GetTarget(nodeID), &wire.WatchMapRequest{KnownEpoch: current.Epoch}); err != nil {
				answering[index] = 0
			}
		})
	}
	probes.Wait()
	return slices.DeleteFunc(answering, func(nodeID uint32) bool { return nodeID == 0 })
}
