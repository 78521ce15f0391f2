package protocol

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// rejoinState protects a group from a replica that has forgotten votes or entries. A replica cannot
// tell whether its disk is old, so every start goes through these steps:
//
//  1. It ignores Raft messages and polls its peers. An empty replica first needs a confirmation.
//  2. With T the highest term in a rejoin quorum, it raises a rejoin quorum to T and then to the fence, the
//     first term of the next block. No leader can then count an acknowledgement or a vote from before the start.
//  3. Once a fenced rejoin quorum has reported its log positions, it becomes active: it processes
//     Raft messages, but votes only above the fence and only for logs that pass (see isLogPassing).
//  4. When its own durable log passes, it has caught up and may lead.
//
// A rejoin quorum is n-quorum+1 other voters, so it intersects every quorum in another replica.
type rejoinState struct {
	poll       Poll
	fenceTerm  uint64
	membership Membership          // the newest one known
	terms      map[uint64]uint64   // the highest term reported by each peer
	positions  map[uint64]Position // the lowest position reported by each peer at or above the fence
	// removalReporters are the peers whose membership is newer than this replica's, and lacks it.
	removalReporters []uint64
	// emptyVoters is nil unless this replica began empty. See empty_voters.go.
	emptyVoters map[uint64]bool
	// senderNodeIDs are polled besides the known peers. See sole_voter.go.
	senderNodeIDs []uint32
	// replayIndex is the commit index at the start. The membership is not known before it is emitted.
	replayIndex uint64
	isActive    bool
	isCaughtUp  bool
}

func (n *Node) beginRejoin() {
	n.rejoin = rejoinState{
		poll:  Poll{Nonce: n.config.Random.Uint64(), NeedsConfirmation: n.membership.Index == 0},
		terms: map[uint64]uint64{}, positions: map[uint64]Position{},
		membership: n.membership, replayIndex: n.log.HardState.Commit,
	}
	if n.membership.Index == 0 {
		n.rejoin.emptyVoters = map[uint64]bool{}
	}
	n.sendPolls()
}

func (n *Node) getNewestMembership() Membership {
	if n.rejoin.membership.Index > n.membership.Index {
		return n.rejoin.membership
	}
	return n.membership
}

// isRemoved relies on ids never being reused: a replica with state was a member once.
func (n *Node) isRemoved() bool {
	return n.membership.Index != 0 && !n.getNewestMembership().Contains(n.config.ID)
}

func (n *Node) tickRejoin() {
	n.responder.tick()
	if !n.rejoin.isCaughtUp && !n.isRemoved() {
		n.sendPolls()
	}
}

func (n *Node) sendPolls() {
	nodeIDs := slices.Concat(n.config.Peers, n.rejoin.senderNodeIDs)
	for _, id := range n.getNewestMembership().ListVoters() {
		nodeIDs = append(nodeIDs, GetReplicaNodeID(id))
	}
	slices.Sort(nodeIDs)
	for _, nodeID := range slices.Compact(nodeIDs) {
		if nodeID != GetReplicaNodeID(n.config.ID) {
			n.send(Envelope{To: uint64(nodeID), Poll: &n.rejoin.poll})
		}
	}
}

func (n *Node) receiveReport(from uint64, report *Report) {
	r := &n.rejoin
	if report.Nonce != r.poll.Nonce || r.isCaughtUp {
		return
	}
	if report.Membership.Index > r.membership.Index {
		r.membership = report.Membership
	}
	n.recordReportedRemoval(from, report.Membership)
	if !n.admitReport(from, report) {
		return
	}
	r.terms[from] = max(r.terms[from], report.Term)
	isFenced := r.fenceTerm != 0 && report.Term >= r.fenceTerm
	if previous, ok := r.positions[from]; isFenced && (!ok || previous.IsAtLeast(report.Last)) {
		r.positions[from] = report.Last
	}
}

func (n *Node) receiveConfirmation(confirmation Confirmation) {
	if confirmation.Nonce == n.rejoin.poll.Nonce {
		n.rejoin.poll.NeedsConfirmation = false
	}
}

// isConfirmedByAllVoters stands in for a leader's confirmation, without which three voters could not
// recover from one empty disk and a restart of the others. A majority durably knows of any removal
// that has completed, so the newest report of all other voters would exclude a removed replica.
// Another empty voter has nothing to report, and would wait for this one.
func (n *Node) isConfirmedByAllVoters() bool {
	membership := n.getNewestMembership()
	return membership.Contains(n.config.ID) && n.hasRejoinQuorumAtTerm(0) && !slices.ContainsFunc(membership.ListVoters(), func(id uint64) bool {
		_, hasReported := n.rejoin.terms[id]
		return !hasReported && id != n.config.ID && !n.override.isLost(id) && !n.rejoin.emptyVoters[id]
	})
}

func (n *Node) advanceRejoin() {
	r := &n.rejoin
	if r.isCaughtUp || n.emittedIndex < r.replayIndex || n.isRemoved() || n.awaitsForgottenVoters() {
		return
	}
	if r.poll.NeedsConfirmation && !n.isConfirmedByAllVoters() {
		return
	}
	r.poll.NeedsConfirmation = false
	if !r.isActive {
		n.advanceFence()
	}
	if r.isActive && n.membership.Index != 0 && n.isLogPassing(n.durableLast) && n.isLogPassing(n.log.Last()) {
		r.isCaughtUp = true
	}
}

// advanceFence raises the peers in two rounds, so that no fence exists before a quorum has reached
// the previous block. Otherwise abandoned rejoins could raise a minority beyond a later fence.
func (n *Node) advanceFence() {
	r := &n.rejoin
	previousPoll := r.poll
	if r.fenceTerm == 0 {
		if !n.hasRejoinQuorumAtTerm(0) {
			return
		}
		r.poll.MinimumTerm = n.getTerm() // A single voter must enter a new block too.
		for _, term := range r.terms {
			r.poll.MinimumTerm = max(r.poll.MinimumTerm, term)
		}
		r.fenceTerm = (r.poll.MinimumTerm/TermBlockSize + 1) * TermBlockSize
	}
	if n.hasRejoinQuorumAtTerm(r.poll.MinimumTerm) {
		r.poll.MinimumTerm = r.fenceTerm
	}
	if n.hasRejoinQuorum(func(id uint64) bool { _, ok := r.positions[id]; return ok }) {
		r.isActive = true
		n.raiseTerm(r.fenceTerm)
	} else if r.poll != previousPoll {
		n.sendPolls()
	}
}

// hasRejoinQuorum reports whether a rejoin quorum of each half of the membership satisfies
// predicate. All other voters that were not declared lost also suffice.
func (n *Node) hasRejoinQuorum(predicate func(replicaID uint64) bool) bool {
	membership := n.getNewestMembership()
	for _, voters := range [][]uint64{membership.Voters, membership.Outgoing} {
		otherCount, satisfiedCount := 0, 0
		for _, id := range voters {
			if id != n.config.ID && !n.override.isLost(id) {
				otherCount++
				if predicate(id) {
					satisfiedCount++
				}
			}
		}
		if satisfiedCount < min((len(voters)+1)/2, otherCount) {
			return false
		}
	}
	return len(membership.Voters) > 0
}

func (n *Node) hasRejoinQuorumAtTerm(minimumTerm uint64) bool {
	return n.hasRejoinQuorum(func(id uint64) bool { term, ok := n.rejoin.terms[id]; return ok && term >= minimumTerm })
}

// isLogPassing reports whether a log that ends at last contains every entry that this replica may
// have helped to commit before its start.
func (n *Node) isLogPassing(last Position) bool {
	return n.hasRejoinQuorum(func(id uint64) bool { position, ok := n.rejoin.positions[id]; return ok && last.IsAtLeast(position) })
}

// raiseTerm makes the replica a follower without a leader in term, if that is higher than its own.
func (n *Node) raiseTerm(term uint64) {
	if term > n.getTerm() {
		n.step(&pb.Message{Type: pb.MsgForgetLeader.Enum(), Term: &term})
		n.drainReady()
		n.election.idleTicks = 0
	}
}

// admitRaftMessage applies the rules of rejoin to m and reports whether Raft may process it.
func (n *Node) admitRaftMessage(m *pb.Message) bool {
	r := &n.rejoin
	if !r.isActive {
		return false
	}
	switch m.GetType() {
	case pb.MsgPreVote:
		// A candidate reaches term U only after a quorum has durably reached U-1.
		n.raiseTerm(m.GetTerm() - 1)
		return r.isCaughtUp || n.isLogPassing(Position{m.GetLogTerm(), m.GetIndex()})
	case pb.MsgVote:
		return m.GetTerm() > r.fenceTerm && (r.isCaughtUp || n.isLogPassing(Position{m.GetLogTerm(), m.GetIndex()}))
	case pb.MsgPreVoteResp:
		// The library would also count a delayed grant for an earlier term.
		return m.GetReject() || r.isCaughtUp && m.GetTerm() == n.getTerm()+1
	case pb.MsgTimeoutNow:
		return r.isCaughtUp
	case pb.MsgHeartbeat:
		if m.GetTerm() >= n.getTerm() && m.GetCommit() > n.log.Last().Index {
			// Only disk faults in several domains at once lead here. The library would panic.
			n.config.Logger.Error("leader counts on entries that this replica lacks; rejoining again", "commit_index", m.GetCommit())
			n.beginRejoin()
			return false
		}
	}
	return true
}
