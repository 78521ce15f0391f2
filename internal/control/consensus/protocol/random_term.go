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

// TermMode is how a candidate reaches a random term.
type TermMode uint32

const (
	// TermModePreVote repeats the pre-vote in that term. The rejoin of 77eb4b2 fences only one term, so it needs a
	// quorum in the term before a candidate's.
	TermModePreVote TermMode = iota
	// TermModeDirect requests votes at once. Every voter must fence a whole block of terms when it rejoins.
	TermModeDirect
	// TermModeConsecutive is the behavior of 77eb4b2, for tests of its candidates.
	TermModeConsecutive
)

// randomizeTerm restarts an election near the start of a block in a random term of that block.
func (n *Node) randomizeTerm() {
	offset := n.getTerm() % TermBlockSize
	if n.role != raft.StateCandidate || offset == 0 || offset >= minRandomOffset || n.config.GetTermMode() == TermModeConsecutive {
		return
	}
	term := n.getTerm() - offset + minRandomOffset + n.config.Random.Uint64N(TermBlockSize/2)
	if n.config.GetTermMode() == TermModeDirect {
		// MsgTimeoutNow skips the pre-vote, which the candidate has already won.
		n.step(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: &n.config.ID, Term: &term})
	} else {
		n.raiseTerm(term)
		_ = n.raw.Campaign() // It never fails.
	}
	n.election.attemptCount = max(n.election.attemptCount-1, 0) // Both terms are one attempt.
	n.drainReady()
}
