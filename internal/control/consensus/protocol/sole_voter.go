package protocol

import "slices"

// soleVoterTicks is how long a voter without a rejoin quorum listens for voters that its disk may have forgotten.
const soleVoterTicks = 30

// awaitsForgottenVoters delays the start of the only voter that a loss of the others has left. If the group has grown
// since and the disk is old, its first commit would start a second history.
func (n *Node) awaitsForgottenVoters() bool {
	membership := n.getNewestMembership()
	return n.tickCount < soleVoterTicks && membership.Index > 1 && slices.Equal(membership.ListVoters(), []uint64{n.config.ID})
}

// recordSender makes a waiting voter poll the sender of an envelope, which its map may lack too.
func (n *Node) recordSender(replicaID uint64) {
	if nodeID := GetReplicaNodeID(replicaID); !n.rejoin.isActive && n.awaitsForgottenVoters() && !slices.Contains(n.rejoin.senderNodeIDs, nodeID) {
		n.rejoin.senderNodeIDs = append(n.rejoin.senderNodeIDs, nodeID)
	}
}
