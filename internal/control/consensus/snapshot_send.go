package consensus

import (
	"errors"
	"fmt"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

const (
	// The wait before chunks are sent again doubles, and starts at twice the time of the previous chunk. On a slow link,
	// duplicates would otherwise delay each chunk more than the last, until the transfer times out.
	chunkRetryTicks      = 10
	maxChunkRetryTicks   = 100
	snapshotTimeoutTicks = 300 // without progress, on either side
	// snapshotStallTicks without progress end a transfer whose receiver is silent, or whose sender no longer leads.
	snapshotStallTicks = 50
	// The window of chunks in flight grows while each is acknowledged within promptChunkTicks, and is 1 otherwise.
	maxWindowChunks  = 8
	promptChunkTicks = 1
	// minResumedChunks are worth a transfer of the leadership, or a longer permit of the gate.
	minResumedChunks = 64
	// checkpointRetryTicks follow a failed transfer of files, because each start flushes the store.
	checkpointRetryTicks = 5
	// handOverRetryTicks follow a transfer of the leadership to a faster sender, which stalls writes if that declines it.
	handOverRetryTicks = 100
)

// snapshotReader reads one state of a store, which contains only committed entries.
type snapshotReader interface {
	// readChunk takes the receiver's answer to chunk 0.
	readChunk(missingFiles []uint64) (data []byte, isLast bool, err error)
	close()
}

// outgoingSnapshot is a transfer to one replica. A replica sends one at a time, which survives its re-election.
type outgoingSnapshot struct {
	to, transferID uint64
	kind           protocol.ChunkKind
	store          *Store         // holds one reference
	reader         snapshotReader // owned by the snapshot task

	// Guarded by Host.mutex.
	inFlight     []*protocol.Chunk
	windowChunks int
	nextSequence uint64
	hasReadLast  bool
	missingFiles []uint64
	idleTicks    int
	retryTicks   int // the idleTicks from which the chunks are sent again
	isFinished   bool
	isDelivered  bool
}

func (s *outgoingSnapshot) needsChunk() bool {
	return !s.isFinished && !s.hasReadLast && len(s.inFlight) < s.windowChunks
}

func (s *outgoingSnapshot) isLarge() bool { return s != nil && s.nextSequence >= minResumedChunks }

func (s *outgoingSnapshot) close() {
	s.reader.close()
	s.store.Release()
}

// startSnapshot runs under Host.mutex. While the gate waits for its scrub, a prefetch sends the files, of which the
// receiver installs nothing. The admitted snapshot then sends only those that have changed.
func (r *Replica) startSnapshot(to uint64) bool {
	if s := r.outgoing; s != nil {
		if s.kind == protocol.ChunkOfPrefetch && r.scrub.hasPermit(s.to) {
			r.finishOutgoingSnapshot(false)
		}
		return s.kind != protocol.ChunkOfPrefetch && s.to == to && !s.isFinished
	}
	hasFiles := r.host.hasFeatureLevel3()
	if r.scrub.tickCount < r.nextCheckpointTick {
		return false
	}
	if !r.scrub.admitSnapshot(to, r.Status().Membership.ListVoters()) {
		if hasFiles && r.scrub.needsPrefetch(to) {
			r.startTransfer(to, protocol.ChunkOfPrefetch)
		}
		return false
	}
	if hasFiles {
		r.startTransfer(to, protocol.ChunkOfFiles)
	} else {
		r.startTransfer(to, protocol.ChunkOfRecords)
	}
	return true
}

func (r *Replica) startTransfer(to uint64, kind protocol.ChunkKind) {
	h, s := r.host, &outgoingSnapshot{to: to, transferID: drawRandomID(), kind: kind, store: r.machineStore, windowChunks: 1}
	s.store.Retain()
	if kind == protocol.ChunkOfRecords {
		s.reader = &recordReader{store: s.store, options: &h.options}
	} else {
		name := fmt.Sprintf(storeNameFormat+checkpointSuffix, r.GroupID(), s.transferID)
		s.reader = &checkpointReader{store: s.store, path: h.directory.join(outgoingDirectoryName, name), options: &h.options}
	}
	r.outgoing = s
	r.snapshotTask.Schedule(0)
}

func (r *Replica) runSnapshotTask() {
	r.advanceOutgoingSnapshot()
	r.advanceIncomingSnapshot()
}

func (r *Replica) advanceOutgoingSnapshot() {
	h := r.host
	h.mutex.Lock()
	s := r.outgoing
	isFinished, needsChunk := s != nil && s.isFinished, s != nil && s.needsChunk()
	var missingFiles []uint64
	if needsChunk {
		missingFiles = s.missingFiles
	}
	h.mutex.Unlock()
	r.saveFindings()
	if isFinished {
		r.closeOutgoingSnapshot(s)
	} else if needsChunk {
		r.sendNextChunk(s, missingFiles)
	}
}

func (r *Replica) closeOutgoingSnapshot(s *outgoingSnapshot) {
	s.close()
	defer r.host.unlock()
	node := r.lock()
	r.outgoing = nil
	if s.kind != protocol.ChunkOfRecords && !s.isDelivered {
		r.nextCheckpointTick = r.scrub.tickCount + checkpointRetryTicks
	}
	r.scrub.recordTransfer(s)
	if s.kind != protocol.ChunkOfPrefetch {
		node.CompleteSnapshot(s.to, s.isDelivered)
	}
}

func (r *Replica) sendNextChunk(s *outgoingSnapshot, missingFiles []uint64) {
	data, isLast, err := s.reader.readChunk(missingFiles)
	if err == nil && s.store.isDamaged.Load() {
		err = errStoreDamaged
	}
	if err != nil {
		r.logger.Error("reading a snapshot failed", "error", err)
	}
	defer r.host.unlock()
	r.lock()
	if err != nil {
		if !errors.Is(err, ErrStopped) { // A flush that has timed out says nothing about the files.
			s.nextSequence = 0 // They are not worth resuming.
			r.scrub.recordFailedRead()
		}
		r.finishOutgoingSnapshot(false)
		return
	}
	chunk := &protocol.Chunk{Kind: s.kind, TransferID: s.transferID, Sequence: s.nextSequence, IsLast: isLast, Data: data}
	s.inFlight, s.nextSequence, s.hasReadLast = append(s.inFlight, chunk), s.nextSequence+1, isLast
	r.sendChunks(chunk)
	if s.needsChunk() {
		r.snapshotTask.Schedule(0)
	}
}

func (r *Replica) sendChunks(chunks ...*protocol.Chunk) {
	if !r.node.IsLeader() || r.outgoing.isFinished {
		return
	}
	for _, chunk := range chunks {
		chunk.Term = r.node.Status().Term
		r.host.outbox.add(&protocol.Envelope{GroupID: r.GroupID(), From: r.ID(), To: r.outgoing.to, Chunk: chunk})
	}
}

// receiveChunkReply takes an acknowledgement for one of all earlier chunks too.
func (r *Replica) receiveChunkReply(reply *protocol.ChunkReply) {
	s := r.outgoing
	if s == nil || s.isFinished || reply.TransferID != s.transferID || len(s.inFlight) == 0 ||
		reply.Sequence < s.inFlight[0].Sequence || reply.Sequence >= s.nextSequence {
		return
	}
	if s.inFlight = s.inFlight[reply.Sequence+1-s.inFlight[0].Sequence:]; reply.IsRejected || s.hasReadLast && len(s.inFlight) == 0 {
		r.finishOutgoingSnapshot(!reply.IsRejected)
		return
	}
	if reply.Sequence == 0 {
		s.missingFiles = reply.MissingFiles
	}
	if s.kind != protocol.ChunkOfRecords && s.idleTicks <= promptChunkTicks {
		s.windowChunks = min(s.windowChunks+1, maxWindowChunks)
	} else {
		s.windowChunks = 1
	}
	s.idleTicks, s.retryTicks = 0, min(2*s.idleTicks, maxChunkRetryTicks)
	r.snapshotTask.Schedule(0)
	// Only a leader sends, and each replica has its own files. So a transfer resumes when its sender leads again.
	if reply.FasterSender != 0 && r.scrub.tickCount >= r.nextHandOverTick && r.markDirty().TransferLeadership(reply.FasterSender) == nil {
		r.nextHandOverTick = r.scrub.tickCount + handOverRetryTicks
	}
}

func (r *Replica) finishOutgoingSnapshot(isDelivered bool) {
	if s := r.outgoing; !s.isFinished {
		s.isFinished, s.isDelivered = true, isDelivered
		r.snapshotTask.Schedule(0)
	}
}

func (r *Replica) tickOutgoingSnapshot() {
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
		r.sendChunks(s.inFlight...)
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
	r.incoming.abort()
}
