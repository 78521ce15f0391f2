package protocol

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Raft takes two logs with one position in common for equal up to it. With consecutive terms, voters that start twice
// on one backup would put different entries at the same positions. So terms are divided into blocks: each rejoin
// starts a block, and the leaders of a block have terms at a random offset in it.
//
// A term exceeds the first one of its block only after a quorum has reached that block. The fence of a later rejoin
// is therefore at least as high as every existing term.
const (
	// TermBlockSize is the number of terms in a block.
	TermBlockSize = 1 << 20
	// minRandomOffset exceeds the offsets that failed elections reach from the start of a block.
	minRandomOffset = 1 << 10
)

// randomizeTerm restarts an election near the start of a block in a random term of that block.
func (n *Node) randomizeTerm() {
	offset := n.getTerm() % TermBlockSize
	if n.role != raft.StateCandidate || offset == 0 || offset >= minRandomOffset {
		return
	}
	term := n.getTerm() - offset + minRandomOffset + n.config.TermRandom.Uint64N(TermBlockSize/2)
	// MsgTimeoutNow skips the pre-vote, which the candidate has already won.
	n.step(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: &n.config.ID, Term: &term})
	n.election.attemptCount = max(n.election.attemptCount-1, 0) // Both terms are one attempt.
	n.drainReady()
}
