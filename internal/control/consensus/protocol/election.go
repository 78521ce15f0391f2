package protocol

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// leaseTicks is the library's election timeout: a follower refuses votes for this long after it
	// heard from its leader, and a leader steps down after one such period without a quorum.
	leaseTicks = 4
	// firstCampaignTicks exceeds leaseTicks, so the first candidate finds the other leases expired
	// whatever the phase of their ticks.
	firstCampaignTicks = leaseTicks + 1
	retryTicks         = 2
	maxBackoffExponent = 4
	// firstCommitTicks is how long a new leader waits for its first commit before it checks for a quorum. Later
	// responses arrive at the rate of the heartbeats, but the first takes a round trip of up to 1 s.
	firstCommitTicks = 10

	maxWriteStallTicks = 8
	maxApplyStallTicks = 30
	// maxTransferLag bounds, in entries, what a transferee must fetch while proposals are refused.
	maxTransferLag = 1024
)

// electionState replaces the library's randomized timer. Voters campaign one tick apart, in an
// order that all of them compute alike, which makes the first timeout short and split votes rare.
type electionState struct {
	idleTicks       int
	timeoutTicks    int // 0 selects the timeout of this voter's rank
	attemptCount    int // elections, not pre-votes, since the last contact with a leader
	isShuttingDown  bool
	isTickDue       bool
	lastLeader      uint64
	lastLeadingTick uint64
	leadingTicks    int // since this replica became the leader
	writeStallTicks int
	applyStallTicks int
	// stallIndex is the last index halfway through the timeout of a stalled write.
	stallIndex uint64

	slowNodeIDs          []uint32
	nextSlowHandoverTick uint64
}

func (n *Node) recordLeaderContact(leader uint64) {
	e := &n.election
	e.idleTicks, e.timeoutTicks, e.attemptCount, e.lastLeader = 0, 0, 0, leader
	if e.isTickDue {
		e.idleTicks--
	}
}

// MarkTickDue tells the Node that the next Tick is late, and belongs before the input that follows.
// Followers whose ticks coincide with the leader's heartbeat then agree on how long it has been silent.
func (n *Node) MarkTickDue() { n.election.isTickDue = true }

// recordVote restarts the timer. Its range doubles with each attempt, so that an election completes
// even if a round trip or a sync takes several ticks.
func (n *Node) recordVote() {
	e := &n.election
	e.idleTicks, e.timeoutTicks = 0, retryTicks+n.config.Random.IntN(retryTicks<<min(e.attemptCount, maxBackoffExponent))
	if n.log.HardState.Vote != n.config.ID {
		e.timeoutTicks += retryTicks
	}
	e.attemptCount++
}

func (n *Node) getElectionTimeout() int {
	if n.election.timeoutTicks != 0 {
		return n.election.timeoutTicks
	}
	successors := n.listSuccessors(n.election.lastLeader)
	switch rank := slices.Index(successors, n.config.ID); {
	case len(n.membership.Voters) == 1 && len(n.membership.Outgoing) == 0 && n.membership.IsVoter(n.config.ID):
		return 1
	case rank < 0:
		return firstCampaignTicks + len(successors)
	default:
		return firstCampaignTicks + rank
	}
}

// listSuccessors returns the voters other than leader in the order in which they campaign.
func (n *Node) listSuccessors(leader uint64) []uint64 {
	voters := slices.DeleteFunc(n.membership.ListVoters(), func(id uint64) bool { return id == leader })
	first := (n.getTerm() + uint64(n.config.GroupID)) % uint64(max(len(voters), 1))
	var preferred, others, slow []uint64
	for _, id := range slices.Concat(voters[first:], voters[:first]) {
		switch {
		case n.isOnSlowNode(id):
			slow = append(slow, id)
		case slices.Contains(n.config.PreferredSuccessors, GetReplicaNodeID(id)):
			preferred = append(preferred, id)
		default:
			others = append(others, id)
		}
	}
	return slices.Concat(preferred, others, slow)
}

func (n *Node) tickElection() {
	e := &n.election
	if len(n.writes) > 0 {
		e.writeStallTicks++
		if e.writeStallTicks == maxWriteStallTicks/2 {
			e.stallIndex = n.log.Last().Index
		}
	}
	if n.applied.Index < n.emittedIndex {
		e.applyStallTicks++
	}
	if n.IsLeader() {
		n.recordLeaderContact(n.config.ID)
		e.lastLeadingTick = n.tickCount
		if e.leadingTicks++; e.leadingTicks <= firstCommitTicks && n.applied.Term != n.getTerm() {
			// The library accepts a local message only from one of its local senders.
			_ = n.raw.Step(&pb.Message{Type: pb.MsgBeat.Enum(), From: new(raft.LocalApplyThread)}) // It never fails.
		} else {
			n.raw.Tick()
		}
		n.drainReady()
		if n.isStalled() && n.HandOverLeadership() {
			n.config.Logger.Warn("handing over leadership because the disk has stalled")
		}
		n.handOverIfSlow()
		return
	}
	n.raw.TickQuiesced() // It ages the vote lease without the library's timer.
	e.idleTicks, e.leadingTicks = e.idleTicks+1, 0
	if e.idleTicks < n.getElectionTimeout() {
		return
	}
	if n.rejoin.isCaughtUp && n.membership.IsVoter(n.config.ID) && n.isFitToLead() {
		n.Campaign()
	} else {
		n.ForgetLeader()
	}
}

func (n *Node) isStalled() bool {
	return n.election.writeStallTicks > maxWriteStallTicks || n.election.applyStallTicks > maxApplyStallTicks
}

func (n *Node) isFitToLead() bool { return !n.isStalled() && !n.election.isShuttingDown }

// BeginShutdown makes the replica decline leadership, so that nodes which stop together do not pass
// it around. It still votes.
func (n *Node) BeginShutdown() { n.election.isShuttingDown = true }

// Campaign starts a pre-vote now.
func (n *Node) Campaign() {
	if !n.isParticipating() {
		return
	}
	n.election.idleTicks, n.election.timeoutTicks = 0, retryTicks+n.config.Random.IntN(retryTicks)
	_ = n.raw.Campaign() // It never fails.
	n.advance()
}

// ForgetLeader ends a follower's vote lease.
func (n *Node) ForgetLeader() {
	_ = n.raw.ForgetLeader() // It never fails.
	n.advance()
}

// ListProgress returns the progress of all members in the order of their ids, or nil on a follower.
func (n *Node) ListProgress() (peers []PeerProgress) {
	if !n.IsLeader() {
		return nil
	}
	n.raw.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		peers = append(peers, PeerProgress{id, progress.Match, n.IsResponsive(id)})
	})
	return peers
}

// IsResponsive reports whether replicaID is this replica or has recently sent it a Raft message.
func (n *Node) IsResponsive(replicaID uint64) bool {
	tick, ok := n.lastHeard[replicaID]
	return replicaID == n.config.ID || ok && n.tickCount-tick <= firstCampaignTicks
}

// isUpToDate reports whether peer could take part in the next commit without a long delay.
func (n *Node) isUpToDate(peer PeerProgress) bool {
	return peer.IsResponsive && peer.MatchIndex > 0 && peer.MatchIndex >= n.log.Base.Index &&
		peer.MatchIndex+maxTransferLag >= n.log.HardState.Commit
}

// TransferLeadership starts a transfer to the voter on nodeID.
func (n *Node) TransferLeadership(nodeID uint32) error {
	if err := n.requireLeader(); err != nil || nodeID == GetReplicaNodeID(n.config.ID) {
		return err
	}
	if n.isOnSlowNode(uint64(nodeID)) {
		return fmt.Errorf("node_id=%d is slow, or was recently", nodeID)
	}
	if !n.transferToBest(func(peer PeerProgress) bool { return GetReplicaNodeID(peer.ReplicaID) == nodeID }) {
		return fmt.Errorf("node_id=%d hosts no responsive, up-to-date voter of group %d", nodeID, n.config.GroupID)
	}
	return nil
}

// HandOverLeadership starts a transfer to an up-to-date voter, and reports whether it did.
func (n *Node) HandOverLeadership() bool {
	if !n.IsLeader() || n.raw.BasicStatus().LeadTransferee != raft.None {
		return false
	}
	return n.transferToBest(func(peer PeerProgress) bool { return !n.isStalled() || n.hasFasterDisk(peer) })
}

// hasFasterDisk reports whether peer has kept writing during this replica's stall. Disks that share a device
// stall together, and one of them is usually a sync ahead.
func (n *Node) hasFasterDisk(peer PeerProgress) bool {
	return peer.MatchIndex > n.applied.Index && (n.election.writeStallTicks <= maxWriteStallTicks || peer.MatchIndex >= n.election.stallIndex)
}

// ListFitSuccessors returns a leader's up-to-date, eligible voters in the order in which they campaign.
func (n *Node) ListFitSuccessors(isEligible func(PeerProgress) bool) []uint64 {
	progress := n.ListProgress()
	return slices.DeleteFunc(n.listSuccessors(n.config.ID), func(id uint64) bool {
		return !slices.Contains(n.membership.Voters, id) ||
			!slices.ContainsFunc(progress, func(peer PeerProgress) bool { return peer.ReplicaID == id && n.isUpToDate(peer) && isEligible(peer) })
	})
}

// transferToBest selects the first successor, which receives entries promptly and has warm caches.
func (n *Node) transferToBest(isEligible func(PeerProgress) bool) bool {
	successors := n.ListFitSuccessors(func(peer PeerProgress) bool {
		return isEligible(peer) && !n.config.HasUnreadableStore(GetReplicaNodeID(peer.ReplicaID))
	})
	if len(successors) == 0 {
		return false
	}
	n.releaseAppends(raft.None)
	n.raw.TransferLeader(successors[0])
	n.advance()
	return true
}
