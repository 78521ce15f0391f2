package main

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Protocol selects the wrapper around RawNode.
type Protocol string

const (
	protocolStock       Protocol = "stock"       // no wrapper
	protocolIncarnation Protocol = "incarnation" // design section 7 with the corrections; discards by re-election
	protocolInPlace     Protocol = "in_place"    // the same, but resets Match without an election where possible
	protocolTermFence   Protocol = "term_fence"  // no incarnations: a higher term invalidates old votes and acknowledgements
)

// RejoinRequest asks a peer to record incarnation, or to raise its term to minimumTerm.
type RejoinRequest struct{ nonce, incarnation, minimumTerm uint64 }

// RejoinReply describes the peer's durable state after it has executed request.
type RejoinReply struct {
	request       RejoinRequest
	term          uint64
	last          LogPosition
	configuration Configuration
	token         *Token // the requester's, if the peer attests it
}

// RejoinState is volatile: every start computes it again.
type RejoinState struct {
	request       RejoinRequest
	configuration Configuration
	peerTerms     map[uint64]uint64      // highest term reported by each peer
	peerPositions map[uint64]LogPosition // lowest position reported by each peer after it was fenced
	fenceTerm     uint64                 // term_fence: 1 + the highest term of the first round, or 0
	isActive      bool                   // the node processes Raft messages
	isCaughtUp    bool                   // the node may campaign

	heldTokens, attestations map[uint64]*Token // by peer
	token                    *Token            // set once all of its holders have attested it
}

func (n *Node) isRemoved(safeguard string) bool { return n.cluster.options.isRemoved(safeguard) }
func (n *Node) usesTermFence() bool             { return n.cluster.options.protocol == protocolTermFence }
func (n *Node) usesIncarnations() bool {
	return n.cluster.options.protocol == protocolIncarnation || n.cluster.options.protocol == protocolInPlace
}

func (n *Node) beginRejoin() {
	n.rejoin = RejoinState{configuration: n.configuration, peerTerms: map[uint64]uint64{}, peerPositions: map[uint64]LogPosition{}}
	n.rejoin.heldTokens, n.rejoin.attestations = map[uint64]*Token{}, map[uint64]*Token{}
	if n.cluster.options.protocol == protocolStock {
		n.rejoin.isActive, n.rejoin.isCaughtUp = true, true
		return
	}
	if !n.isRemoved("nonce") {
		n.rejoin.request.nonce = n.cluster.random.Uint64()
	}
	if n.isRemoved("incarnation_query") {
		n.takeIncarnation()
	}
	n.sendRejoinRequests()
}

func (n *Node) takeIncarnation() {
	n.disk.incarnations[n.id]++
	n.rejoin.request.incarnation = n.disk.incarnations[n.id]
}

func (n *Node) sendRejoinRequests() {
	for _, peer := range n.cluster.nodes[1:] {
		if peer.id != n.id {
			n.sendEnvelope(&Envelope{to: peer.id, request: new(n.rejoin.request)})
		}
	}
}

// hasRejoinQuorum reports whether n-quorum+1 other voters satisfy predicate, in each half of the configuration.
func (n *Node) hasRejoinQuorum(predicate func(peerID uint64) bool) bool {
	if n.hasTokenQuorum(predicate) {
		return true
	}
	state := n.rejoin.configuration.state
	for _, voters := range [][]uint64{state.GetVoters(), state.GetVotersOutgoing()} {
		missingCount := (len(voters) + 1) / 2
		if n.isRemoved("responder_count") {
			missingCount--
		}
		for _, id := range voters {
			if id != n.id && predicate(id) {
				missingCount--
			}
		}
		if missingCount > 0 {
			return false
		}
	}
	return len(state.GetVoters()) > 0
}

func (n *Node) hasQuorumAtTerm(term uint64) bool {
	return n.hasRejoinQuorum(func(id uint64) bool { peerTerm, ok := n.rejoin.peerTerms[id]; return ok && peerTerm >= term })
}

// passesVoteFloor reports whether position is at least as up to date as the logs of a rejoin quorum.
func (n *Node) passesVoteFloor(position LogPosition) bool {
	if n.isRemoved("floor_any_quorum") { // as written: the best position reported by the first quorum
		for _, reported := range n.rejoin.peerPositions {
			if !position.isAtLeast(reported) {
				return false
			}
		}
		return true
	}
	return n.hasRejoinQuorum(func(id uint64) bool {
		reported, ok := n.rejoin.peerPositions[id]
		return ok && position.isAtLeast(reported)
	})
}

func (n *Node) getHighestPeerTerm() (highest uint64) {
	for _, term := range n.rejoin.peerTerms {
		highest = max(highest, term)
	}
	return highest
}

// raiseTerm makes the RawNode a follower without a leader in term, if term is higher than its own.
func (n *Node) raiseTerm(term uint64) {
	if term > n.disk.term {
		n.stepMessage(&pb.Message{Type: pb.MsgForgetLeader.Enum(), Term: &term})
	}
}

func (n *Node) stepMessage(message *pb.Message) {
	_ = n.rawNode.Step(message) // ErrStepPeerNotFound is expected for removed peers.
	n.processReady()
}

func (n *Node) startCampaign() {
	if n.isRunning() && n.rejoin.isActive {
		_ = n.rawNode.Campaign()
		n.processReady()
	}
}

func (n *Node) handleTick() {
	if n.rejoin.isActive && (n.rejoin.isCaughtUp || !n.isRemoved("tick_while_behind")) {
		n.rawNode.Tick()
		n.processReady()
	}
	if !n.rejoin.isActive || !n.rejoin.isCaughtUp && !n.isRemoved("floor_any_quorum") {
		n.sendRejoinRequests()
	}
}

func (n *Node) handleEnvelope(envelope *Envelope) {
	if n.usesIncarnations() && !n.mergeIncarnations(envelope) {
		return
	}
	wasLeader := n.isLeader()
	switch {
	case envelope.request != nil:
		n.handleRejoinRequest(envelope.from, *envelope.request)
	case envelope.reply != nil:
		n.handleRejoinReply(envelope.from, envelope.reply)
	case envelope.token != nil:
		n.rejoin.heldTokens[envelope.from] = envelope.token
	case n.rejoin.isActive:
		n.handleRaftMessage(envelope.message)
	}
	n.checkCaughtUp()
	// A fenced leader campaigns immediately, so that the group does not wait for an election timeout.
	if n.usesTermFence() && wasLeader && !n.isLeader() && (envelope.request != nil || envelope.hasType(pb.MsgAppResp)) {
		n.startCampaign()
	}
}

func (n *Node) checkCaughtUp() {
	if n.rejoin.isActive && !n.rejoin.isCaughtUp && n.passesVoteFloor(n.getLastPosition()) {
		n.rejoin.isCaughtUp = len(n.writes) == 0 || n.passesVoteFloor(n.durable.last) || n.isRemoved("durable_catch_up")
	}
}

func (n *Node) handleRejoinRequest(from uint64, request RejoinRequest) {
	if !n.rejoin.isActive && n.isRemoved("answer_while_rejoining") {
		return
	}
	n.raiseTerm(request.minimumTerm)
	n.sendWhenDurable(&Envelope{to: from, reply: &RejoinReply{request, n.disk.term, n.getLastPosition(), n.configuration, n.attestToken(from)}})
}

func (n *Node) handleRejoinReply(from uint64, reply *RejoinReply) {
	state := &n.rejoin
	if reply.request.nonce != state.request.nonce || state.isCaughtUp || state.isActive && n.isRemoved("floor_any_quorum") {
		return
	}
	if reply.configuration.index > state.configuration.index && (!n.isRemoved("newer_configuration") || state.configuration.index == 0) {
		state.configuration = reply.configuration
	}
	state.peerTerms[from] = max(state.peerTerms[from], reply.term)
	isFenced := state.request.incarnation != 0 && reply.request.incarnation == state.request.incarnation
	if n.usesTermFence() {
		isFenced = state.fenceTerm != 0 && reply.term >= state.fenceTerm || n.isRemoved("fence_before_position")
	}
	if previous, ok := state.peerPositions[from]; isFenced && (!ok || previous.isAtLeast(reply.last)) {
		state.peerPositions[from] = reply.last
	}
	if state.isActive {
		return
	}
	previousRequest := state.request
	n.recordAttestation(from, reply.token)
	if n.usesTermFence() {
		n.advanceTermFence()
	} else if state.request.incarnation == 0 && n.hasQuorumAtTerm(0) {
		n.takeIncarnation()
	}
	if n.hasRejoinQuorum(func(id uint64) bool { _, ok := state.peerPositions[id]; return ok }) {
		n.activateNode()
	} else if state.request != previousRequest {
		n.sendRejoinRequests()
	}
}

// advanceTermFence raises the peers to their highest term and then to fenceTerm, so that no block skips a quorum.
func (n *Node) advanceTermFence() {
	state := &n.rejoin
	if state.fenceTerm == 0 {
		if !n.hasQuorumAtTerm(0) {
			return
		}
		state.request.minimumTerm = n.getHighestPeerTerm()
		state.fenceTerm = (n.getBlock(state.request.minimumTerm) + 1) * n.cluster.options.getTermBlockSize()
		if n.isRemoved("term_increment") {
			state.fenceTerm = state.request.minimumTerm
		}
	}
	if n.hasQuorumAtTerm(state.request.minimumTerm) || n.isRemoved("intermediate_round") {
		state.request.minimumTerm = state.fenceTerm
	}
}

func (n *Node) activateNode() {
	n.rejoin.isActive = true
	n.cluster.statistics.rejoins++
	switch {
	case n.isRemoved("adopt_term"):
	case n.usesTermFence():
		n.raiseTerm(n.rejoin.fenceTerm)
		n.cluster.checkTermMonotonic(n)
	default:
		n.stopProcess()
		if term := n.getHighestPeerTerm(); term > n.disk.term {
			n.disk.term, n.disk.vote = term, raft.None
		}
		if !n.isRemoved("no_vote_in_term") {
			n.disk.vote = n.id
		}
		n.createRawNode()
	}
}

func (n *Node) handleRaftMessage(message *pb.Message) {
	isBehind := !n.rejoin.isCaughtUp
	switch message.GetType() {
	case pb.MsgPreVote, pb.MsgVote:
		if n.usesTermFence() && message.GetType() == pb.MsgPreVote && !n.isRemoved("prevote_raises_term") {
			n.raiseTerm(message.GetTerm() - 1)
		}
		if message.GetType() == pb.MsgVote && message.GetTerm() <= n.rejoin.fenceTerm && !n.isRemoved("no_vote_in_term") {
			return
		}
		if isBehind && !n.isRemoved("vote_floor") && !n.passesVoteFloor(LogPosition{message.GetLogTerm(), message.GetIndex()}) {
			return
		}
	case pb.MsgPreVoteResp, pb.MsgTimeoutNow:
		isGrant := message.GetType() == pb.MsgPreVoteResp && !message.GetReject()
		if isBehind && !n.isRemoved("campaign_gate") && (isGrant || message.GetType() == pb.MsgTimeoutNow) {
			return
		}
		// The library also counts a delayed grant for the previous term.
		if n.usesTermFence() && isGrant && message.GetTerm() != n.disk.term+1 && !n.isRemoved("prevote_term_check") {
			return
		}
	}
	n.stepMessage(message)
}

// mergeIncarnations records the envelope's incarnations and reports whether the envelope may be processed.
func (n *Node) mergeIncarnations(envelope *Envelope) bool {
	known := &n.disk.incarnations
	for id := uint64(1); id <= maxNodeID; id++ {
		isThirdParty := id != envelope.from && id != n.id
		if envelope.incarnations[id] <= known[id] ||
			isThirdParty && envelope.message != nil && n.isRemoved("message_vector") ||
			isThirdParty && envelope.message == nil && n.isRemoved("reply_vector") ||
			id == n.id && n.isRemoved("incarnation_query") {
			continue
		}
		known[id] = envelope.incarnations[id]
		if id != n.id {
			n.discardIncarnation(id)
		} else if n.rejoin.request.incarnation != 0 && !n.isRemoved("restart_if_superseded") {
			n.stopProcess() // An abandoned attempt of this node recorded a higher incarnation.
			n.startProcess()
			return false
		} else if n.rejoin.request.incarnation != 0 {
			known[id] = n.rejoin.request.incarnation
		}
	}
	if envelope.message == nil {
		return true
	}
	return (envelope.incarnations[envelope.from] == known[envelope.from] || n.isRemoved("drop_old_sender")) &&
		(envelope.incarnations[n.id] == known[n.id] || n.isRemoved("drop_old_receiver"))
}

// discardIncarnation discards the votes and acknowledgements received from peerID.
func (n *Node) discardIncarnation(peerID uint64) {
	switch state := n.rawNode.BasicStatus().RaftState; {
	case state == raft.StateCandidate && !n.isRemoved("candidate_discard"):
		n.startCampaign() // With PreVote this clears the votes and keeps the term.
	case state == raft.StateLeader && !n.isRemoved("leader_discard"):
		progress, isMember := n.rawNode.Status().Progress[peerID]
		if !isMember {
			return
		}
		configuration := n.configuration.state
		if n.cluster.options.protocol != protocolInPlace || len(configuration.GetVotersOutgoing()) > 0 || len(configuration.GetVoters())%2 == 0 {
			n.stepMessage(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: new(n.id), Term: new(n.disk.term + 1)})
			return
		}
		// Removing one of an odd number of voters does not change the quorum size.
		addType := pb.ConfChangeAddNode
		if progress.IsLearner {
			addType = pb.ConfChangeAddLearnerNode
		}
		n.rawNode.ApplyConfChange(&pb.ConfChange{Type: pb.ConfChangeRemoveNode.Enum(), NodeId: &peerID})
		n.rawNode.ApplyConfChange(&pb.ConfChange{Type: &addType, NodeId: &peerID})
		n.processReady()
	}
}
