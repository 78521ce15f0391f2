package protocol

import (
	"slices"

	"go.etcd.io/raft/v3"
)

const (
	maxWaitingReads       = 1 << 16
	readRetryTicks        = 2
	readConfirmationTicks = 10  // timeout for obtaining a read index
	readApplyTicks        = 100 // timeout for applying up to it
)

// readQueue batches read barriers. Requests for a read index are numbered, and the answer to one
// serves every batch that existed when it was sent. A retry is a new request, never a repeated one.
type readQueue struct {
	nonce        uint64 // distinguishes the requests of this start from those of earlier ones
	lastSequence uint64
	unsent       readBatch
	batches      []readBatch
	waiterCount  int

	// The circumstances of the last request. Raft forgets requests when the term or leader changes.
	requestTick, requestTerm, requestLeader uint64
}

type readBatch struct {
	waiters       []func(error)
	confirmations []Envelope // for empty replicas, sent if they are members after the barrier
	sequence      uint64     // the first request that serves the batch
	startTick     uint64
	index         uint64 // 0 until confirmed
}

// AddReadBarrier queues done for the next StartReadBatch.
func (n *Node) AddReadBarrier(done func(error)) error {
	switch {
	case n.isStopped:
		return ErrStopped
	case n.reads.waiterCount >= maxWaitingReads:
		return ErrOverloaded
	}
	n.reads.waiterCount++
	n.reads.unsent.waiters = append(n.reads.unsent.waiters, done)
	return nil
}

// UnsentReadCount returns the number of barriers that wait for StartReadBatch.
func (n *Node) UnsentReadCount() int { return len(n.reads.unsent.waiters) }

// HasUnconfirmedReads reports whether a batch waits for its read index.
func (n *Node) HasUnconfirmedReads() bool {
	batches := n.reads.batches
	return len(batches) > 0 && batches[len(batches)-1].index == 0
}

// StartReadBatch requests one read index for all queued barriers.
func (n *Node) StartReadBatch() {
	if n.isStopped {
		return
	}
	q := &n.reads
	q.unsent.sequence, q.unsent.startTick = q.lastSequence+1, n.tickCount
	q.batches, q.unsent = append(q.batches, q.unsent), readBatch{}
	q.requestLeader = raft.None
	n.advance()
}

// canConfirmReads works around the library, whose single voter answers with a commit index that
// may predate its restart. A leader with other voters holds requests until it has committed.
func (n *Node) canConfirmReads() bool {
	return n.isServingLeader() || n.IsLeader() && len(n.membership.Voters) > 1
}

func (n *Node) advanceReads() {
	q := &n.reads
	if len(q.batches) == 0 {
		return
	}
	canRequest := n.rejoin.isCaughtUp && n.leader != raft.None && (!n.IsLeader() || n.canConfirmReads())
	if canRequest && n.HasUnconfirmedReads() && (q.requestLeader != n.leader || q.requestTerm != n.getTerm()) {
		q.lastSequence++
		q.requestTick, q.requestTerm, q.requestLeader = n.tickCount, n.getTerm(), n.leader
		n.raw.ReadIndex(AppendUints(nil, q.nonce, q.lastSequence))
	}
	n.finishReads(nil, func(batch *readBatch) bool { return batch.index != 0 && batch.index <= n.applied.Index })
}

func (n *Node) confirmReads(state raft.ReadState) {
	decoder := NewDecoder(state.RequestCtx)
	if decoder.ReadUint() != n.reads.nonce {
		return
	}
	sequence := decoder.ReadUint()
	for i := range n.reads.batches {
		if batch := &n.reads.batches[i]; batch.index == 0 && batch.sequence <= sequence {
			batch.index = state.Index
		}
	}
}

func (n *Node) tickReads() {
	if n.tickCount-n.reads.requestTick >= readRetryTicks {
		n.reads.requestLeader = raft.None
	}
	n.finishReads(ErrUnavailable, func(batch *readBatch) bool {
		age := n.tickCount - batch.startTick
		return age > readApplyTicks || batch.index == 0 && age > readConfirmationTicks
	})
}

func (n *Node) failReads() {
	n.reads.batches, n.reads.unsent = append(n.reads.batches, n.reads.unsent), readBatch{}
	n.finishReads(ErrStopped, func(*readBatch) bool { return true })
}

// finishReads removes the batches that satisfy isFinished and passes err to their waiters.
func (n *Node) finishReads(err error, isFinished func(*readBatch) bool) {
	n.reads.batches = slices.DeleteFunc(n.reads.batches, func(batch readBatch) bool {
		if !isFinished(&batch) {
			return false
		}
		for _, confirmation := range batch.confirmations {
			if err == nil && n.membership.Contains(confirmation.To) {
				n.send(confirmation)
			}
		}
		waiters := batch.waiters
		n.reads.waiterCount -= len(waiters)
		n.config.Output.Notify(func() {
			for _, done := range waiters {
				done(err)
			}
		})
		return true
	})
}
