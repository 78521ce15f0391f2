package consensus

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	// The wait before a chunk is sent again doubles, and starts at twice the time of the previous chunk. On a slow link,
	// duplicates would otherwise delay each chunk more than the last, until the transfer times out.
	chunkRetryTicks      = 10
	maxChunkRetryTicks   = 100
	snapshotTimeoutTicks = 300 // without progress, on either side
	// snapshotStallTicks without progress end a transfer whose receiver is silent, or whose sender no longer leads.
	snapshotStallTicks = 50
)

// outgoingSnapshot streams one view of the whole store, with one chunk in flight. A replica sends
// one snapshot at a time. The transfer survives a re-election of its sender, because the view
// contains only committed entries.
type outgoingSnapshot struct {
	// Guarded by Host.mutex.
	to          uint64
	chunk       protocol.Chunk // the last one read
	needsChunk  bool
	idleTicks   int
	retryTicks  int // the idleTicks from which the chunk is sent again
	isFinished  bool
	isDelivered bool

	// Owned by the snapshot task.
	store    *Store
	iterator *pebble.Iterator
	buffer   []byte
}

// startSnapshot runs under Host.mutex.
func (r *Replica) startSnapshot(to uint64) bool {
	if r.outgoing != nil {
		return r.outgoing.to == to && !r.outgoing.isFinished
	}
	if !r.scrub.admitSnapshot(to, r.Status().Membership.ListVoters()) {
		return false
	}
	r.machineStore.Retain()
	r.outgoing = &outgoingSnapshot{to: to, store: r.machineStore, needsChunk: true, chunk: protocol.Chunk{TransferID: drawRandomID()}}
	r.snapshotTask.Schedule(0)
	return true
}

func (r *Replica) runSnapshotTask() {
	r.advanceOutgoingSnapshot()
	r.advanceIncomingSnapshot()
}

func (r *Replica) advanceOutgoingSnapshot() {
	h := r.host
	h.mutex.Lock()
	s := r.outgoing
	isFinished, needsChunk := s != nil && s.isFinished, s != nil && s.needsChunk
	h.mutex.Unlock()
	r.saveFindings()
	if isFinished {
		s.close()
		node := r.lock()
		r.outgoing = nil
		if s.isDelivered {
			r.scrub.dueTick = 0 // The next scrub verifies the copy.
		}
		node.CompleteSnapshot(s.to, s.isDelivered)
		h.unlock()
	} else if needsChunk {
		data, isLast, err := s.readChunk(h.options.SnapshotChunkBytes, h.options.RecoveryThrottle)
		if err != nil {
			r.logger.Error("reading a snapshot failed", "error", err, "is_damaged", s.store.isDamagedBy(err))
		}
		r.lock()
		s.chunk.Data, s.chunk.IsLast, s.needsChunk = data, isLast, false
		if err != nil {
			r.finishOutgoingSnapshot(false)
		} else {
			r.sendChunk()
		}
		h.unlock()
	}
}

// readChunk returns the next keys and values. The host's own keys carry the snapshot's metadata.
func (s *outgoingSnapshot) readChunk(targetBytes int, throttle *pace.Throttle) (data []byte, isLast bool, err error) {
	if s.iterator == nil {
		if s.iterator, err = s.store.DB.NewIter(nil); err != nil {
			return nil, false, err
		}
		s.iterator.First()
	}
	// Nothing reads the previous chunk while the next one is needed.
	throttle.Run(func(work *pace.Work) { s.buffer, err = appendRecords(s.buffer[:0], s.iterator, targetBytes, work) })
	if s.store.isDamaged.Load() {
		err = errStoreDamaged
	}
	return s.buffer, !s.iterator.Valid(), err
}

func (s *outgoingSnapshot) close() {
	if s.iterator != nil {
		_ = s.iterator.Close() // readChunk has reported its error.
	}
	s.store.Release()
}

func (r *Replica) sendChunk() {
	if s := r.outgoing; r.node.IsLeader() && !s.needsChunk && !s.isFinished {
		s.chunk.Term = r.node.Status().Term
		r.host.outbox.add(&protocol.Envelope{GroupID: r.GroupID(), From: r.ID(), To: s.to, Chunk: &s.chunk})
	}
}

func (r *Replica) receiveChunkReply(reply *protocol.ChunkReply) {
	s := r.outgoing
	switch {
	case s == nil || s.needsChunk || s.isFinished || reply.TransferID != s.chunk.TransferID || reply.Sequence != s.chunk.Sequence:
	case reply.IsRejected || s.chunk.IsLast:
		r.finishOutgoingSnapshot(!reply.IsRejected)
	default:
		s.chunk.Sequence++
		s.needsChunk, s.idleTicks, s.retryTicks = true, 0, min(2*s.idleTicks, maxChunkRetryTicks)
		r.snapshotTask.Schedule(0)
	}
}

func (r *Replica) finishOutgoingSnapshot(isDelivered bool) {
	r.outgoing.isFinished, r.outgoing.isDelivered = true, isDelivered
	r.snapshotTask.Schedule(0)
}

func (r *Replica) tickSnapshots() {
	r.incoming.idleTicks++
	if r.incoming.idleTicks == snapshotTimeoutTicks {
		r.snapshotTask.Schedule(0)
	}
	s := r.outgoing
	if s == nil || s.isFinished {
		return
	}
	s.idleTicks++
	if s.idleTicks%chunkRetryTicks != 0 {
		return
	}
	if s.idleTicks >= snapshotTimeoutTicks || s.idleTicks >= snapshotStallTicks && (!r.node.IsLeader() || !r.node.IsResponsive(s.to)) {
		r.finishOutgoingSnapshot(false)
	} else if s.idleTicks >= s.retryTicks {
		s.retryTicks = s.idleTicks + min(s.idleTicks, maxChunkRetryTicks)
		r.sendChunk()
	}
}

// closeSnapshots releases the transfers of a replica whose tasks have stopped.
func (r *Replica) closeSnapshots() {
	r.host.mutex.Lock()
	outgoing := r.outgoing
	r.outgoing = nil
	r.host.mutex.Unlock()
	if outgoing != nil {
		outgoing.close()
	}
	r.incoming.discardStore()
}
