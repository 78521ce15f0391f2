package clustermap

import "slices"

// OrderReplicaNodes returns the nodes with a replica of groupID, except excludedNodeIDs. Those that are up come
// first, and rotation selects the first of them.
func (m *Map) OrderReplicaNodes(groupID, rotation uint32, excludedNodeIDs ...uint32) []uint32 {
	var up, down []uint32
	for _, replicaID := range m.Groups[groupID].GetReplicaIds() {
		switch nodeID := GetReplicaNodeID(replicaID); {
		case slices.Contains(excludedNodeIDs, nodeID):
		case m.IsUp(nodeID):
			up = append(up, nodeID)
		default:
			down = append(down, nodeID)
		}
	}
	start := rotation % uint32(max(len(up), 1))
	return slices.Concat(up[start:], up[:start], down)
}
