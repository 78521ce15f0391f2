package protocol

import pb "go.etcd.io/raft/v3/raftpb"

// unknownCandidateTicks is how long the known voters have to elect one of themselves.
const unknownCandidateTicks = 30

// isDeferredCandidacy reports an early request for a vote from outside the membership. Its sender may have joined in
// entries that this replica has yet to receive, or in a history that a restore has discarded. As a leader, the latter
// would halt the group.
func (n *Node) isDeferredCandidacy(m *pb.Message) bool {
	if m.GetType() != pb.MsgPreVote || n.membership.Index == 0 || n.membership.Contains(m.GetFrom()) || n.storedChangeIndex > n.emittedIndex {
		return false
	}
	return n.tickCount-max(n.lastHeard[n.election.lastLeader], n.election.lastLeadingTick) < unknownCandidateTicks
}
