package protocol

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// pollRecorder is the Output of a replica that only polls.
type pollRecorder struct {
	Output
	lastPoll Poll
}

func (r *pollRecorder) Send(e Envelope) { r.lastPoll = *e.Poll }

func TestFenceExceedsTermOfReplacedPeersSuccessor(t *testing.T) {
	output, membership := &pollRecorder{}, Membership{Index: 1, Voters: []uint64{1, 2, 3, 4, 5}}
	base := Position{Term: 1, Index: 1}
	node, err := NewNode(
		Config{GroupID: 2, ID: 1, Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler), Output: output},
		Recovered{Log: Log{Base: base}, Applied: base, Membership: membership})
	require.NoError(t, err)
	reportTerm := func(from, block uint64) {
		term := block * TermBlockSize
		node.Receive(&Envelope{From: from, Report: &Report{Nonce: output.lastPoll.Nonce, Term: term, Last: base, Membership: membership}})
	}
	// This replica has forgotten a term of block 7, which it shared with node 5 and the successor on node 2.
	reportTerm(2, 3)
	reportTerm(3, 3)
	node.ForgetReports(2)
	reportTerm(4, 3)
	reportTerm(2, 7)
	require.EqualValues(t, 8*TermBlockSize, node.rejoin.fenceTerm)
}
