package witness

import (
	"slices"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// Quorum of a group's 3 witnesses save each position. They are in different domains.
const Quorum = 2

// findPlacementGroup returns the placement group whose members witness a Raft group, or nil before the first placement.
func findPlacementGroup(current *clustermap.Map, groupID uint32) *wire.PlacementGroup {
	if len(current.PlacementGroups) == 0 {
		return nil
	}
	return current.PlacementGroups[int(groupID)%len(current.PlacementGroups)]
}

// ListWritable returns the witnesses that are up. A gateway passes its node id as groupID.
func ListWritable(current *clustermap.Map, groupID uint32) []uint32 {
	members := slices.Clone(findPlacementGroup(current, groupID).GetMembers())
	return slices.DeleteFunc(members, func(nodeID uint32) bool { return !current.IsUp(nodeID) })
}

// listHolders returns the nodes that may have the group's newest position. That includes previous members, because
// unverified voters let the root group replace silent ones. The removal of a node gives up its evidence.
func listHolders(current *clustermap.Map, groupID uint32) []uint32 {
	group := findPlacementGroup(current, groupID)
	holders := slices.Concat(group.GetMembers(), group.GetPreviousMembers())
	return slices.DeleteFunc(holders, func(nodeID uint32) bool { return current.Nodes[nodeID].GetState() == wire.NodeState_NODE_STATE_REMOVED })
}

// mayContainQuorum reports whether a position may be saved on nodeIDs alone.
func mayContainQuorum(current *clustermap.Map, nodeIDs []uint32) bool {
	domains := map[string]bool{}
	for _, nodeID := range nodeIDs {
		domains[current.Nodes[nodeID].GetDomain()] = true
	}
	return len(domains) >= Quorum
}
