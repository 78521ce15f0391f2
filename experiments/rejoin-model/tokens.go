package main

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Token is the last report of a process that has stopped cleanly. Its holders, half of the other voters, keep it in
// memory. The next start takes the holders and its own former process for a rejoin quorum, if all of them attest that
// no start has fenced them since. It needs nothing on the disk, so a rollback only leaves the log behind last.
type Token struct {
	last               LogPosition
	configurationIndex uint64
	holders            []uint64
}

func (n *Node) getBlock(term uint64) uint64 { return term / n.cluster.options.getTermBlockSize() }

func (n *Node) hasSettledConfiguration() bool {
	return len(n.configuration.state.GetVotersOutgoing()) == 0 && !slices.ContainsFunc(n.buildImage().entries, func(entry *pb.Entry) bool {
		return entry.GetIndex() > n.applied && entry.GetType() == pb.EntryConfChangeV2
	})
}

// stopCleanly stops the process, and sends its token to holders if it has followed the leader of its term's block.
func (n *Node) stopCleanly(holders []uint64) {
	if !n.isRunning() {
		return
	}
	for len(n.writes) > 0 {
		n.completeWrites(len(n.writes))
	}
	last, voters := n.getLastPosition(), n.configuration.state.GetVoters()
	areVoters := !slices.ContainsFunc(append([]uint64{n.id}, holders...), func(id uint64) bool { return !slices.Contains(voters, id) })
	if n.rejoin.isCaughtUp && last.term > n.rejoin.fenceTerm && n.getBlock(last.term) == n.getBlock(n.disk.term) &&
		areVoters && n.hasSettledConfiguration() {
		token := &Token{last, n.configuration.index, holders}
		for _, id := range holders {
			n.sendEnvelope(&Envelope{to: id, token: token})
		}
	}
	n.stopProcess()
}

// attestToken returns the token of peerID, unless this holder may have been fenced by a later start of that peer.
func (n *Node) attestToken(peerID uint64) *Token {
	token := n.rejoin.heldTokens[peerID]
	if token == nil || !n.rejoin.isCaughtUp || token.configurationIndex != n.configuration.index || !n.hasSettledConfiguration() ||
		n.getBlock(n.disk.term) > n.getBlock(token.last.term) && !n.isRemoved("token_block") {
		return nil
	}
	return token
}

// hasTokenQuorum is the alternative to hasRejoinQuorum. The former process has the id of n.
func (n *Node) hasTokenQuorum(predicate func(peerID uint64) bool) bool {
	token := n.rejoin.token
	return token != nil && token.configurationIndex == n.rejoin.configuration.index && predicate(n.id) &&
		!slices.ContainsFunc(token.holders, func(id uint64) bool { return !predicate(id) })
}

// recordAttestation starts the fence with the holders once all of them have attested token.
func (n *Node) recordAttestation(from uint64, token *Token) {
	state := &n.rejoin
	if token == nil || state.fenceTerm != 0 || state.configuration.index != token.configurationIndex {
		return
	}
	state.attestations[from] = token
	if slices.ContainsFunc(token.holders, func(id uint64) bool { return state.attestations[id] != token }) ||
		n.getBlock(max(n.getHighestPeerTerm(), n.disk.term)) > n.getBlock(token.last.term) && !n.isRemoved("token_block") {
		return
	}
	state.token, state.peerPositions[n.id] = token, token.last
	if n.isRemoved("token_position") {
		state.peerPositions[n.id] = LogPosition{}
	}
	state.peerTerms[n.id] = max(n.getHighestPeerTerm(), n.disk.term, token.last.term)
	n.cluster.statistics.tokenStarts++
}

func matchTokens(e *Envelope) bool { return e.token != nil }
