package reconcile

import (
	"math/rand/v2"
	"slices"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// replicaSet maps the id of an index group to the ids of nodes that hold its replicas.
type replicaSet map[uint32][]uint32

// findAbsentGroup returns an index group of current that has no replica in the set, or 0.
func (s replicaSet) findAbsentGroup(current *clustermap.Map) uint32 {
	for _, groupID := range current.ListIndexGroups() {
		if len(s[groupID]) == 0 {
			return groupID
		}
	}
	return 0
}

// replicaSelector chooses the replicas of one listReferences call.
type replicaSelector struct {
	rotation uint32 // spreads the scans over the replicas
	// avoidedNodeIDs are asked only after the other nodes that are up.
	avoidedNodeIDs []uint32
	excluded       replicaSet
	answered       replicaSet
}

// newSelector returns the selector for query. All members must choose the same replicas for a shared scan. It avoids the
// leaders, whose scans yield to their lookups, so that one of them would set the rate of the whole repair.
func (r *Reconciler) newSelector(passes []*pass, query listQuery, excluded replicaSet) *replicaSelector {
	selector := &replicaSelector{rotation: r.drawRotation(), excluded: excluded, answered: replicaSet{}}
	if query.minSharedFloor != 0 {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		selector.rotation, selector.avoidedNodeIDs = getSharedRotation(passes), r.leaderNodeIDs
	}
	return selector
}

// drawRotation returns the next number of a deterministic sequence that differs by node.
func (r *Reconciler) drawRotation() uint32 {
	return uint32(rand.NewPCG(uint64(r.config.NodeID), r.rotationCount.Add(1)).Uint64())
}

// listCandidates returns the nodes to ask for groupID, in order. Those that have answered come first, which
// leaves the others for a second list. Those that are down come last.
func (s *replicaSelector) listCandidates(current *clustermap.Map, groupID uint32) []uint32 {
	listOthers := func(omitted []uint32) []uint32 {
		return current.OrderReplicaNodes(groupID, s.rotation+groupID, slices.Concat(s.answered[groupID], s.excluded[groupID], omitted)...)
	}
	preferred := slices.DeleteFunc(listOthers(s.avoidedNodeIDs), func(nodeID uint32) bool { return !current.IsUp(nodeID) })
	return slices.Concat(s.answered[groupID], preferred, listOthers(preferred))
}

func (s *replicaSelector) recordAnswer(groupID, nodeID uint32) {
	if !slices.Contains(s.answered[groupID], nodeID) {
		s.answered[groupID] = append(s.answered[groupID], nodeID)
	}
}

// addCommonSources adds the replicas of second whose nodes listed some of their keys for first, and reports whether any is new.
func (s replicaSet) addCommonSources(first, second []ReplicaResponse) (hasAdded bool) {
	for index, later := range second {
		if nodeIDs := s[later.groupID]; !slices.Contains(nodeIDs, later.NodeID) && hasCommonSource(first, second[index:index+1]) {
			s[later.groupID], hasAdded = append(slices.Clip(nodeIDs), later.NodeID), true
		}
	}
	return hasAdded
}

// hasCommonSource reports whether one node listed some key for both lists. That happens if a range moves between
// two groups that have replicas on one disk.
func hasCommonSource(first, second []ReplicaResponse) bool {
	for _, earlier := range first {
		wasOwned := func(span *wire.Span) bool { return len(keyspan.Set(earlier.OwnedSpans).Clip(span)) > 0 }
		for _, later := range second {
			if earlier.NodeID == later.NodeID && slices.ContainsFunc(later.OwnedSpans, wasOwned) {
				return true
			}
		}
	}
	return false
}
