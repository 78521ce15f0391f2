package routing

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// ListRelays returns, in random order, the other voters of target's groups that answer directly, if they are a majority
// of such a group. Without one, this process counts as cut off. See rpc.Client.EnableRelays.
func (r *Router) ListRelays(ctx context.Context, target rpc.Target) (relays []rpc.Target) {
	current, nodeID := r.Maps.Get(), target.NodeID
	// A suspect node may only be cut off from the root leader, and still lead other groups.
	mayLead := current.IsUp(nodeID) || current.Nodes[nodeID].GetState() == wire.NodeState_NODE_STATE_SUSPECT
	if !mayLead || current.GetTarget(nodeID) != target {
		return nil
	}
	var votersByGroup [][]uint32
	for _, group := range current.Groups {
		var voterIDs []uint32
		for _, replicaID := range group.Voters {
			voterIDs = append(voterIDs, clustermap.GetReplicaNodeID(replicaID))
		}
		if slices.Contains(voterIDs, nodeID) {
			votersByGroup = append(votersByGroup, voterIDs)
		}
	}
	peerIDs := slices.Compact(slices.Sorted(slices.Values(slices.Concat(votersByGroup...))))
	directIDs := r.ProbeNodes(ctx, slices.DeleteFunc(peerIDs, func(id uint32) bool { return id == nodeID || r.Client.IsRelayed(id) }))
	if !slices.ContainsFunc(votersByGroup, func(voterIDs []uint32) bool { return containsMajority(directIDs, voterIDs) }) {
		return nil
	}
	for _, id := range directIDs {
		relays = append(relays, current.GetTarget(id))
	}
	rand.Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
	return relays
}

func containsMajority(nodeIDs, voterIDs []uint32) bool {
	containedIDs := slices.DeleteFunc(slices.Clone(voterIDs), func(id uint32) bool { return !slices.Contains(nodeIDs, id) })
	return len(containedIDs) > len(voterIDs)/2
}
