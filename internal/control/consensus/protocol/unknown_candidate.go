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

// addVoteCondition puts the commit position into a vote for a candidate from outside the membership. The last entry of a
// discarded history can have the higher term, so only the candidate can tell whether its log continues this one.
func (n *Node) addVoteCondition(m *pb.Message) {
	if isGrantedVote(m) && n.membership.Index != 0 && !n.getNewestMembership().Contains(m.GetTo()) {
		position := n.GetCommitPosition()
		m.LogTerm, m.Index = &position.Term, &position.Index
	}
}

// GetVoteCondition returns the entry that the recipient's log must contain for the vote in e to count, if there is one.
func GetVoteCondition(e *Envelope) (position Position, isConditional bool) {
	return Position{e.Raft.GetLogTerm(), e.Raft.GetIndex()}, isGrantedVote(e.Raft) && e.Raft.GetIndex() != 0
}

func isGrantedVote(m *pb.Message) bool {
	return (m.GetType() == pb.MsgPreVoteResp || m.GetType() == pb.MsgVoteResp) && !m.GetReject()
}
