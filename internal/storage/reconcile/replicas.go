package reconcile

import (
	"slices"

	"github.com/corvane/certkv/internal/clustermap"
)

// replicaSet maps the id of an index group to the ids of nodes that hold its replicas.
type replicaSet map[uint32][]uint32

// replicaSelector chooses the replicas of one listReferences call.
type replicaSelector struct {
	rotation uint32 // spreads the scans over the replicas
	excluded replicaSet
	answered replicaSet
}

// listCandidates returns the nodes to ask for groupID, in order. Those that have answered come first, which
// leaves the others for a second list. Those that are down come last.
func (s *replicaSelector) listCandidates(current *clustermap.Map, groupID uint32) []uint32 {
	var answered, up, down []uint32
	for _, replicaID := range current.Groups[groupID].GetReplicaIds() {
		nodeID := clustermap.GetReplicaNodeID(replicaID)
		switch {
		case slices.Contains(s.excluded[groupID], nodeID):
		case slices.Contains(s.answered[groupID], nodeID):
			answered = append(answered, nodeID)
		case current.IsUp(nodeID):
			up = append(up, nodeID)
		default:
			down = append(down, nodeID)
		}
	}
	start := int(s.rotation+groupID) % max(len(up), 1)
	return slices.Concat(answered, up[start:], up[:start], down)
}

func (s *replicaSelector) recordAnswer(groupID, nodeID uint32) {
	if !slices.Contains(s.answered[groupID], nodeID) {
		s.answered[groupID] = append(s.answered[groupID], nodeID)
	}
}
