package consensus

import (
	"fmt"
	"slices"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	// maxQueuedChunks leaves room for a window and its retransmission.
	maxQueuedChunks = 2 * maxWindowChunks
	// stagingTimeoutTicks without a chunk remove the staged files.
	stagingTimeoutTicks = 10 * 60 * 10
)

// incomingSnapshot builds a new store from chunks. No log record names that store before it is
// complete and synced, so a crash at any point leaves the previous store in effect.
type incomingSnapshot struct {
	// Guarded by Host.mutex.
	queue     []receivedChunk // waits for the snapshot task
	idleTicks int

	// Owned by the snapshot task.
	store        *Store
	staging      stagingDirectory
	loader       tableLoader
	transferID   uint64
	nextSequence uint64
	missingFiles []uint64                 // the answer to chunk 0
	earlyChunks  map[uint64]receivedChunk // by sequence; they have overtaken the next one
}

type receivedChunk struct {
	*protocol.Chunk
	from uint64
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

// abort keeps the complete staged files.
func (s *incomingSnapshot) abort() {
	s.discardStore()
	_ = s.staging.closeFile() // A partial file does not match its hash.
	s.transferID, s.nextSequence, s.missingFiles, s.earlyChunks = 0, 0, nil, nil
}

// receiveChunk runs under Host.mutex.
func (r *Replica) receiveChunk(from uint64, chunk *protocol.Chunk) {
	if s := &r.incoming; r.node.CanReceiveSnapshot(chunk.Term) && len(s.queue) < maxQueuedChunks {
		s.queue, s.idleTicks = append(s.queue, receivedChunk{chunk, from}), 0
		r.snapshotTask.Schedule(0)
	}
}

func (r *Replica) tickIncomingSnapshot() {
	s := &r.incoming
	if s.idleTicks++; s.idleTicks == snapshotTimeoutTicks || s.idleTicks == stagingTimeoutTicks {
		r.snapshotTask.Schedule(0)
	}
}

func (r *Replica) advanceIncomingSnapshot() {
	h, s := r.host, &r.incoming
	h.mutex.Lock()
	var chunk receivedChunk
	if len(s.queue) > 0 {
		chunk = s.queue[0]
		if s.queue = slices.Delete(s.queue, 0, 1); len(s.queue) > 0 {
			r.snapshotTask.Schedule(0)
		}
	}
	idleTicks := s.idleTicks
	h.mutex.Unlock()
	if idleTicks >= snapshotTimeoutTicks {
		s.abort()
	}
	if idleTicks >= stagingTimeoutTicks {
		r.removeStagedFiles()
	}
	for ; chunk.Chunk != nil; chunk = s.earlyChunks[s.nextSequence] {
		r.processChunk(chunk)
	}
}

func (r *Replica) removeStagedFiles() {
	if err := r.incoming.staging.removeFiles(); err != nil {
		r.logger.Error("removing the files of a snapshot failed", "error", err)
	}
}

func (r *Replica) processChunk(chunk receivedChunk) {
	s := &r.incoming
	if chunk.TransferID != s.transferID && chunk.Sequence == 0 {
		s.abort()
		s.transferID, s.earlyChunks = chunk.TransferID, map[uint64]receivedChunk{}
	}
	switch {
	case chunk.TransferID != s.transferID || chunk.Sequence >= s.nextSequence+maxQueuedChunks:
		r.answerChunk(chunk, false)
	case chunk.Sequence < s.nextSequence:
		r.answerChunk(chunk, true)
	case chunk.Sequence > s.nextSequence:
		s.earlyChunks[chunk.Sequence] = chunk
	default:
		delete(s.earlyChunks, chunk.Sequence)
		// An early acknowledgement lets the sender read the next chunk meanwhile. After a failure, that one is rejected.
		isAcknowledgedEarly := !chunk.IsLast && chunk.Sequence != 0
		if isAcknowledgedEarly {
			r.answerChunk(chunk, true)
		}
		s.nextSequence++
		err := r.storeChunk(chunk)
		if err != nil {
			r.logger.Error("receiving a snapshot failed", "error", err)
			s.abort()
			r.removeStagedFiles() // They may be damaged, or fill the disk.
		}
		if !isAcknowledgedEarly {
			r.answerChunk(chunk, err == nil)
		}
	}
}

func (r *Replica) answerChunk(chunk receivedChunk, isAccepted bool) {
	h, s := r.host, &r.incoming
	reply := &protocol.ChunkReply{TransferID: chunk.TransferID, Sequence: chunk.Sequence, IsRejected: !isAccepted}
	if chunk.Kind != protocol.ChunkOfRecords {
		reply.FasterSender = s.staging.findFasterSender(minResumedChunks * int64(h.options.SnapshotChunkBytes))
		if chunk.Sequence == 0 {
			reply.MissingFiles = s.missingFiles
		}
	}
	h.mutex.Lock()
	h.outbox.add(&protocol.Envelope{GroupID: r.GroupID(), From: r.ID(), To: chunk.from, ChunkReply: reply})
	h.unlock()
}

func (r *Replica) storeChunk(chunk receivedChunk) (err error) {
	h, s := r.host, &r.incoming
	switch {
	case chunk.Kind == protocol.ChunkOfRecords:
		err = r.storeRecords(chunk.Chunk)
	case chunk.Sequence == 0:
		if err := h.directory.makeDirectory(s.staging.path); err != nil {
			return err
		}
		s.missingFiles, err = s.staging.startTransfer(GetReplicaNodeID(chunk.from), chunk.Data)
		r.logger.Info("receiving a snapshot", "from_node", GetReplicaNodeID(chunk.from), "is_prefetch", chunk.Kind == protocol.ChunkOfPrefetch,
			"byte_count", s.staging.files.countBytes(), "missing_byte_count", s.staging.missing.countBytes())
	default:
		h.options.RecoveryThrottle.Run(func(work *pace.Work) { err = s.staging.writeFiles(chunk.Data, work) })
	}
	if err != nil || !chunk.IsLast || chunk.Kind == protocol.ChunkOfPrefetch {
		return err
	}
	if chunk.Kind == protocol.ChunkOfFiles {
		if s.store, err = h.openStagedStore(r.GroupID(), &s.staging); err != nil {
			return err
		}
	}
	r.removeStagedFiles()
	return r.installSnapshot(chunk.from, chunk.Term)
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
