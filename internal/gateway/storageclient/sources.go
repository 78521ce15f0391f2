package storageclient

import (
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// The penalties of a source, from the least to the most important. They exceed its position among the candidates.
const (
	otherDomainPenalty = 1 << (20 + iota)
	uncachedPenalty
	nonMemberPenalty
	slowPenalty
)

// selectCacheNode returns the member that keeps a small body in memory, or 0. With one such member, the nodes' caches
// hold three times as many bodies.
func selectCacheNode(members []uint32, ref body.Ref) uint32 {
	if len(members) == 0 || ref.Size > wire.MaxCachedValueSize {
		return 0
	}
	return members[int(ref.StorageID[body.StorageIDSize-1])%len(members)]
}

// listSources returns every node that may hold the body, the most promising first. A node is slow if a fetch
// on lane has waited for maxDelay, and the gateway has read all of its responses.
func (c *Client) listSources(clusterMap *clustermap.Map, head *wire.Head, lane rpc.Lane, maxDelay time.Duration) []uint32 {
	ref := head.GetBodyRef()
	group := clusterMap.FindPlacementGroup(ref.StorageID)
	cacheNodeID := selectCacheNode(group.GetMembers(), ref)
	now := time.Now()
	var ranked []uint64 // each has a rank in its upper half and a node id in its lower half
	for position, nodeID := range slices.Concat(head.ReceiptNodeIds, group.GetMembers(), group.GetPreviousMembers()) {
		node := clusterMap.Nodes[nodeID]
		if node == nil || node.State == wire.NodeState_NODE_STATE_REMOVED || slices.ContainsFunc(ranked, func(entry uint64) bool { return uint32(entry) == nodeID }) {
			continue
		}
		rank := uint64(position)
		if node.Domain != c.Identity.Domain {
			rank |= otherDomainPenalty
		}
		if nodeID != cacheNodeID {
			rank |= uncachedPenalty
		}
		if !slices.Contains(group.GetMembers(), nodeID) {
			rank |= nonMemberPenalty
		}
		isOverdue := c.health.HasOverdueFetch(nodeID, lane, maxDelay, now) && !c.hasUnreadInput(clusterMap.GetTarget(nodeID), lane)
		if !clusterMap.IsUp(nodeID) || c.isSlowSource(nodeID) || isOverdue {
			rank |= slowPenalty
		}
		ranked = append(ranked, rank<<32|uint64(nodeID))
	}
	slices.Sort(ranked)
	sources := make([]uint32, len(ranked))
	for index, entry := range ranked {
		sources[index] = uint32(entry)
	}
	return sources
}

// isSlowSource also probes a slow node, with a fetch of nothing, so that it is used again once it answers.
func (c *Client) isSlowSource(nodeID uint32) bool {
	isSlow, shouldProbe := c.health.CheckSlow(nodeID)
	if shouldProbe {
		c.sendFetchBatch(nodeID, nil)
	}
	return isSlow
}
