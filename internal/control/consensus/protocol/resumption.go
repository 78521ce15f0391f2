package protocol

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Resume ends the halt for conflict. The caller has found that all voters have one history, and that no
// log has an entry of a term above term.
//
// The other history may have issued versions, so this replica supports no leader without a loss entry. A leader may
// never have heard of the halt. So the replica rejoins, which deposes the current one, and its votes tell the next.
func (n *Node) Resume(conflict Conflict, term uint64) {
	if n.conflict != nil && *n.conflict == conflict {
		n.config.Logger.Warn("resuming, because the voters have one history again")
		n.conflict, n.resumeEndTick, n.resumedTerm = nil, n.tickCount+resumeTicks, term
		n.beginRejoin()
	}
}

// addResumedTerm puts the term of a resumption that awaits its loss entry into a vote. The library ignores the context.
func (n *Node) addResumedTerm(m *pb.Message) {
	if m.GetType() == pb.MsgVoteResp && n.resumedTerm != 0 {
		m.Context = AppendUints(nil, n.resumedTerm)
	}
}

// adoptResumedTerm takes over the resumption in a vote, unless the voter only lags behind its loss entry.
func (n *Node) adoptResumedTerm(vote *pb.Message) {
	if len(vote.GetContext()) == 0 {
		return
	}
	term := NewDecoder(vote.GetContext()).ReadUint()
	hasLossEntry := slices.ContainsFunc(n.log.Entries, func(entry *pb.Entry) bool {
		return entry.GetTerm() > term && !isMembershipChange(entry) && len(getPayload(entry)) > 0
	})
	if !hasLossEntry {
		n.resumedTerm = max(n.resumedTerm, term)
	}
}
