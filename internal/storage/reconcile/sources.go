package reconcile

import (
	"slices"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/budget"
)

// sourcePolicy selects the nodes that a pull may ask.
type sourcePolicy int

const (
	// healthySources excludes nodes that miss heartbeats or have failed recently.
	healthySources sourcePolicy = iota
	// allSources also asks those, last. It precedes every report of a missing body.
	allSources
)

// listPeers returns the other members and previous members for id, without the removed and the excluded ones.
func (r *Reconciler) listPeers(current *clustermap.Map, id body.StorageID, excluded []uint32) []uint32 {
	group := current.FindPlacementGroup(id)
	return slices.DeleteFunc(slices.Concat(group.GetMembers(), group.GetPreviousMembers()), func(nodeID uint32) bool {
		return nodeID == r.config.NodeID || slices.Contains(excluded, nodeID) || current.Nodes[nodeID].GetState() == wire.NodeState_NODE_STATE_REMOVED
	})
}

// listSources returns the peers to choose from: the healthy ones if any is left.
func (r *Reconciler) listSources(id body.StorageID, policy sourcePolicy, excluded []uint32) []uint32 {
	current, now := r.config.GetMap(), r.config.Runtime.Now()
	var healthy, unhealthy []uint32
	for _, nodeID := range r.listPeers(current, id, excluded) {
		if current.IsUp(nodeID) && !r.sources.HasFailedPull(nodeID, now) {
			healthy = append(healthy, nodeID)
		} else {
			unhealthy = append(unhealthy, nodeID)
		}
	}
	if len(healthy) > 0 || policy == healthySources {
		return healthy
	}
	return unhealthy
}

// GetRepairPriority is budget.Urgent if the placement group of id has lost all but one of its copies.
func GetRepairPriority(current *clustermap.Map, id body.StorageID) budget.Priority {
	group := current.FindPlacementGroup(id)
	absentIDs := slices.DeleteFunc(slices.Concat(group.GetMembers(), group.GetPreviousMembers()), current.IsUp)
	if len(absentIDs) >= body.Replication.MemberCount-1 {
		return budget.Urgent
	}
	return budget.Normal
}
