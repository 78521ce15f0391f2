package protocol

import "slices"

const (
	// Each start of a peer interrupts the group for one election. A node may do so fenceBurst times
	// in a row, and then once per fenceRefillTicks.
	fenceBurst       = 8
	fenceRefillTicks = 20
)

// pollResponder is the state with which a replica answers the rejoin of its peers.
type pollResponder struct {
	pending []pendingPoll // at most one per replica
	budgets map[uint32]fenceBudget
}

// pendingPoll waits until the membership reflects everything that was committed when it arrived.
type pendingPoll struct{ from, nonce, commitIndex uint64 }

type fenceBudget struct {
	nonce     uint64 // the last start that was admitted
	debtTicks int
}

func (p *pollResponder) tick() {
	for nodeID, budget := range p.budgets {
		budget.debtTicks--
		if budget.debtTicks > 0 {
			p.budgets[nodeID] = budget
		} else {
			delete(p.budgets, nodeID)
		}
	}
}

func (p *pollResponder) admitFence(nodeID uint32, nonce uint64) bool {
	budget, ok := p.budgets[nodeID]
	if ok && budget.nonce == nonce {
		return true
	}
	if budget.debtTicks > (fenceBurst-1)*fenceRefillTicks {
		return false
	}
	if p.budgets == nil {
		p.budgets = map[uint32]fenceBudget{}
	}
	p.budgets[nodeID] = fenceBudget{nonce, budget.debtTicks + fenceRefillTicks}
	return true
}

func (n *Node) receivePoll(from uint64, poll Poll) {
	if poll.NeedsConfirmation {
		n.recordEmptyVoter(from)
	}
	// An empty replica may have been removed from the group, and then must not stand in a quorum.
	if n.rejoin.poll.NeedsConfirmation {
		return
	}
	if poll.MinimumTerm > n.getTerm() && !n.responder.admitFence(GetReplicaNodeID(from), poll.Nonce) {
		return
	}
	n.raiseTerm(poll.MinimumTerm)
	pending := slices.DeleteFunc(n.responder.pending, func(old pendingPoll) bool { return old.from == from && old.nonce != poll.Nonce })
	if !slices.ContainsFunc(pending, func(old pendingPoll) bool { return old.from == from }) {
		pending = append(pending, pendingPoll{from, poll.Nonce, n.log.HardState.Commit})
	}
	n.responder.pending = pending
	if poll.NeedsConfirmation && n.IsLeader() && n.membership.Contains(from) {
		n.reads.unsent.confirmations = append(n.reads.unsent.confirmations, Envelope{To: from, Confirmation: &Confirmation{poll.Nonce}})
		n.StartReadBatch()
	}
}

func (n *Node) answerPolls() {
	n.responder.pending = slices.DeleteFunc(n.responder.pending, func(poll pendingPoll) bool {
		if n.emittedIndex < poll.commitIndex || !n.verifyLastEntry() {
			return false
		}
		n.sendWhenDurable(Envelope{To: poll.from, Report: &Report{poll.nonce, n.getTerm(), n.log.Last(), n.membership}})
		return true
	})
}
