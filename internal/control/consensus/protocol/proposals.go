package protocol

import (
	"slices"

	"go.etcd.io/raft/v3"
)

const (
	proposalTimeoutTicks = 100
	// deposedProposalTicks is how long a deposed leader waits for the outcome of its proposals. It
	// covers the re-election after a peer's rejoin, and a leadership transfer.
	deposedProposalTicks = 3
)

type proposal struct {
	term      uint64
	startTick uint64
	done      func(result any, err error)
}

// Propose appends data. If it returns nil, done is called later or passed on in a Committed.
func (n *Node) Propose(data []byte, done func(result any, err error)) error {
	if err := n.requireLeader(); err != nil {
		return err
	}
	position := n.getNextPosition()
	if n.raw.Propose(data) != nil {
		if transferee := n.raw.BasicStatus().LeadTransferee; transferee != raft.None {
			return &NotLeaderError{n.config.GroupID, GetReplicaNodeID(transferee)}
		}
		return ErrOverloaded
	}
	// An entry that this log dropped can still commit from another log.
	n.failProposal(position.Index, ErrOutcomeUnknown)
	n.proposals[position.Index] = proposal{position.Term, n.tickCount, done}
	n.replication.isProposing = true
	n.drainReady()
	n.replication.isProposing = false
	n.advance()
	return nil
}

// getNextPosition returns the position of the next entry that a leader appends.
func (n *Node) getNextPosition() Position { return Position{n.getTerm(), n.log.Last().Index + 1} }

func (n *Node) requireLeader() error {
	switch {
	case n.isStopped:
		return ErrStopped
	case !n.IsLeader():
		return &NotLeaderError{n.config.GroupID, GetReplicaNodeID(n.leader)}
	}
	return nil
}

// takeProposal returns the callback of the proposal that committed at position, if there is one.
func (n *Node) takeProposal(position Position) func(any, error) {
	pending, ok := n.proposals[position.Index]
	if !ok {
		return nil
	}
	if pending.term != position.Term {
		n.failProposal(position.Index, &NotLeaderError{n.config.GroupID, GetReplicaNodeID(n.leader)})
		return nil
	}
	delete(n.proposals, position.Index)
	return pending.done
}

func (n *Node) failProposal(index uint64, err error) {
	if pending, ok := n.proposals[index]; ok {
		delete(n.proposals, index)
		n.config.Output.Notify(func() { pending.done(nil, err) })
	}
}

func (n *Node) expireProposals() {
	isDeposed := !n.IsLeader() && n.tickCount-n.election.lastLeadingTick > deposedProposalTicks
	var expired []uint64
	for index, pending := range n.proposals {
		ageTicks := n.tickCount - pending.startTick
		if n.isStopped || isDeposed && ageTicks > deposedProposalTicks || ageTicks > proposalTimeoutTicks {
			expired = append(expired, index)
		}
	}
	slices.Sort(expired)
	for _, index := range expired {
		n.failProposal(index, ErrOutcomeUnknown)
	}
}
