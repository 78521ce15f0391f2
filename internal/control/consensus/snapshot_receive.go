package consensus

import (
	"fmt"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

// incomingSnapshot builds a new store from chunks. No log record names that store before it is
// complete and synced, so a crash at any point leaves the previous store in effect.
type incomingSnapshot struct {
	// Guarded by Host.mutex.
	from      uint64
	chunk     *protocol.Chunk // waits for the snapshot task
	idleTicks int

	// Owned by the snapshot task.
	store        *Store
	loader       tableLoader
	transferID   uint64
	nextSequence uint64
}

func (s *incomingSnapshot) takeStore() *Store {
	store := s.store
	s.store = nil
	return store
}

func (s *incomingSnapshot) discardStore() {
	_ = s.loader.closeTable() // The table is removed with the store.
	if store := s.takeStore(); store != nil {
		store.isDamaged.Store(false) // A part of a snapshot is not worth setting aside.
		store.discard()
	}
}

func (s *incomingSnapshot) abort() {
	s.discardStore()
	s.transferID = 0
}

// receiveChunk runs under Host.mutex.
func (r *Replica) receiveChunk(from uint64, chunk *protocol.Chunk) {
	if r.node.CanReceiveSnapshot(chunk.Term) {
		r.incoming.from, r.incoming.chunk, r.incoming.idleTicks = from, chunk, 0
		r.snapshotTask.Schedule(0)
	}
}

func (r *Replica) advanceIncomingSnapshot() {
	h, s := r.host, &r.incoming
	h.mutex.Lock()
	from, chunk, hasTimedOut := s.from, s.chunk, s.idleTicks >= snapshotTimeoutTicks
	s.chunk = nil
	h.mutex.Unlock()
	if chunk == nil {
		if hasTimedOut {
			s.abort()
		}
		return
	}
	// An early acknowledgement lets the sender read the next chunk meanwhile. After a failure, that one is rejected.
	isAcknowledgedEarly := !chunk.IsLast && chunk.TransferID == s.transferID && chunk.Sequence == s.nextSequence
	if isAcknowledgedEarly {
		r.answerChunk(from, chunk, true)
	}
	isAccepted, err := r.storeChunk(from, chunk)
	if err != nil {
		r.logger.Error("receiving a snapshot failed", "error", err)
		s.abort()
	}
	if !isAcknowledgedEarly {
		r.answerChunk(from, chunk, isAccepted && err == nil)
	}
}

func (r *Replica) answerChunk(from uint64, chunk *protocol.Chunk, isAccepted bool) {
	r.host.mutex.Lock()
	r.host.outbox.add(&protocol.Envelope{GroupID: r.GroupID(), From: r.ID(), To: from, ChunkReply: &protocol.ChunkReply{
		TransferID: chunk.TransferID, Sequence: chunk.Sequence, IsRejected: !isAccepted,
	}})
	r.host.unlock()
}

func (r *Replica) storeChunk(from uint64, chunk *protocol.Chunk) (isAccepted bool, err error) {
	s := &r.incoming
	if chunk.TransferID != s.transferID {
		if chunk.Sequence != 0 {
			return false, nil
		}
		s.abort()
		if s.store, err = r.host.createStore(r.GroupID()); err != nil {
			return false, err
		}
		s.transferID, s.nextSequence = chunk.TransferID, 0
	}
	if chunk.Sequence != s.nextSequence || s.store == nil {
		return chunk.Sequence < s.nextSequence, nil // A duplicate is acknowledged again.
	}
	if err := s.loader.writeChunk(s.store, chunk, r.host.options.RecoveryThrottle); err != nil {
		return false, err
	}
	s.nextSequence++
	if chunk.IsLast {
		err = r.installSnapshot(from, chunk.Term)
	}
	return true, err
}

// installSnapshot offers the complete store to the protocol, which takes it through Output.Persist
// unless the log has meanwhile made it unnecessary.
func (r *Replica) installSnapshot(from, term uint64) error {
	h, s := r.host, &r.incoming
	position, membership, err := s.store.readMetadata(h.options.ClusterID)
	if err != nil {
		return err
	}
	if position.Index == 0 || membership.Index == 0 {
		return fmt.Errorf("snapshot has applied_index=%d and membership_index=%d, expected neither to be 0", position.Index, membership.Index)
	}
	if err := r.haltUnlessExtendedBy(s.store, position, from); err != nil {
		return err
	}
	r.lock().ReceiveSnapshot(from, term, position, membership)
	h.unlock()
	s.discardStore()
	return nil
}
