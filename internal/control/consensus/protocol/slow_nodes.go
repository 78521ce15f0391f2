package protocol

import "slices"

// slowHandoverTicks spaces the handovers of a slow leader, because it refuses proposals during each attempt.
const slowHandoverTicks = 20

// SetSlowNodes names the nodes, possibly with this one, whose voters campaign last and receive no leadership. It
// retains nodeIDs.
func (n *Node) SetSlowNodes(nodeIDs []uint32) { n.election.slowNodeIDs = nodeIDs }

func (n *Node) isOnSlowNode(replicaID uint64) bool {
	return slices.Contains(n.election.slowNodeIDs, GetReplicaNodeID(replicaID))
}

// handOverIfSlow keeps the leadership once two other voters are avoided too: leading may be what makes a node slow.
func (n *Node) handOverIfSlow() {
	if !n.IsLeader() || !n.isOnSlowNode(n.config.ID) || n.tickCount < n.election.nextSlowHandoverTick {
		return
	}
	fastVoters := slices.DeleteFunc(slices.Clone(n.membership.Voters), n.isOnSlowNode)
	isFast := func(peer PeerProgress) bool { return !n.isOnSlowNode(peer.ReplicaID) }
	if len(n.membership.Voters)-len(fastVoters) <= 2 && n.transferToBest(isFast) {
		n.election.nextSlowHandoverTick = n.tickCount + slowHandoverTicks
		n.config.Logger.Warn("handing over leadership because this node is slow")
	}
}
