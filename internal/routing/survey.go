package routing

import (
	"context"
	"iter"
	"slices"

	"github.com/corvane/certkv/internal/clustermap"
	"github.com/corvane/certkv/internal/pace"
	"github.com/corvane/certkv/internal/wire"
)

// SurveyTenants repeats request to every node with a replica of an index group of current, until accept
// returns true for that node's response or ctx ends. At the start and after each such response, it yields
// the groups in which no majority has given one. accept is called concurrently.
//
// Two majorities of a group intersect. So a gateway that has surveyed one group has every version of the
// tenant directory that an earlier survey found in all groups. See journal/token-revocation.md.
func (r *Router) SurveyTenants(ctx context.Context, current *clustermap.Map, request *wire.WatchTenantsRequest,
	accept func(*wire.WatchTenantsResponse) bool,
) iter.Seq[[]uint32] {
	return func(yield func(pendingGroupIDs []uint32) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		pendingGroupIDs, hasAccepted := current.ListIndexGroups(), map[uint32]bool{}
		for _, groupID := range pendingGroupIDs {
			for _, replicaID := range current.Groups[groupID].ReplicaIds {
				hasAccepted[clustermap.GetReplicaNodeID(replicaID)] = false
			}
		}
		accepted := make(chan uint32, len(hasAccepted))
		for nodeID := range hasAccepted {
			go func() {
				for isActive := true; isActive; isActive = pace.Sleep(ctx, pollRetryDelay) {
					if response, err := wire.WatchTenants.Call(ctx, r.Client, current.GetTarget(nodeID), request); err == nil && accept(response) {
						accepted <- nodeID
						return
					}
				}
			}()
		}
		for yield(pendingGroupIDs) && len(pendingGroupIDs) > 0 {
			select {
			case nodeID := <-accepted:
				hasAccepted[nodeID] = true
			case <-ctx.Done():
				return
			}
			pendingGroupIDs = slices.DeleteFunc(pendingGroupIDs, func(groupID uint32) bool { return hasMajority(current.Groups[groupID], hasAccepted) })
		}
	}
}

func hasMajority(group *wire.Group, isCounted map[uint32]bool) bool {
	count := 0
	for _, replicaID := range group.ReplicaIds {
		if isCounted[clustermap.GetReplicaNodeID(replicaID)] {
			count++
		}
	}
	return count > len(group.ReplicaIds)/2
}
