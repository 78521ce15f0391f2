package protocol

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Envelope is one message between two replicas of a group. Exactly one field after To is set.
type Envelope struct {
	GroupID  uint32
	From, To uint64 // To of a Poll has generation 0: it addresses whichever replica the node hosts

	Raft         *pb.Message
	Poll         *Poll
	Report       *Report
	Confirmation *Confirmation
	Lost         []uint64 // voters that the operator declared lost
	Chunk        *Chunk
	ChunkReply   *ChunkReply
	Conflict     *Conflict
	Digest       *DigestReport
	Probe        *Probe // between nodes: GroupID is 0, and From and To are node ids
}

// Poll asks a peer to raise its term durably to MinimumTerm and to send a Report.
type Poll struct {
	Nonce, MinimumTerm uint64
	NeedsConfirmation  bool // the sender is empty, and asks a leader for a Confirmation
}

// Report describes the durable state of a peer after it executed a Poll.
type Report struct {
	Nonce, Term uint64
	Last        Position
	Membership  Membership
}

// Confirmation tells an empty replica that it was a member at some time after its Poll.
type Confirmation struct{ Nonce uint64 }

// ChunkKind is the format of a snapshot.
type ChunkKind uint64

// The kinds after ChunkOfRecords need feature level 3.
const (
	ChunkOfRecords ChunkKind = iota
	ChunkOfFiles
	// ChunkOfPrefetch has files that the receiver keeps for a later snapshot, and does not install.
	ChunkOfPrefetch
)

// Chunk is a part of a snapshot. Sequence counts from 0.
type Chunk struct {
	TransferID, Sequence, Term uint64
	IsLast                     bool
	Data                       []byte
	Kind                       ChunkKind
}

// ChunkReply acknowledges a Chunk, or ends its transfer.
type ChunkReply struct {
	TransferID, Sequence uint64
	IsRejected           bool
	// FasterSender is 0, or a node of whose files the receiver lacks far fewer bytes. Only a chunk with files gets one.
	FasterSender uint32
	// MissingFiles are indexes into the catalog, in the answer to that.
	MissingFiles []uint64
}

// Digest is the result of the sender's scrub of its state as of the log entry Index.
type Digest struct {
	Index, Hash    uint64
	PrimaryHash    uint64 // omits the records that the state machine can compute from the others
	IsInconsistent bool   // the derived records contradict the primary ones
	IsUnreadable   bool   // the store has a damaged file, and the hashes are 0
}

// DigestReport announces the sender's last Digest.
type DigestReport struct {
	Digest
	// UnconfirmedCopies are the replicas that got a snapshot of the sender's state, which no later scrub has confirmed.
	UnconfirmedCopies []uint64
	// IsComparison marks the digest of a scan without the audit.
	IsComparison bool
}

// Probe measures a round trip, and carries its sender's recent latencies, which are 0 if it has none.
type Probe struct {
	Sequence      uint64 // an answer repeats it
	IsAnswer      bool
	IsAvoided     bool          // the sender is slow, or was recently
	ReceiverDelay time.Duration // of the sender's probes to the receiver
	OtherDelay    time.Duration // of its probes to other nodes, or of its own timers
	SyncLatency   time.Duration
}

const (
	kindRaft = iota + 1
	kindPoll
	kindReport
	kindConfirmation
	kindLost
	kindChunk
	kindChunkReply
	kindConflict
	kindDigest
	kindProbe // from feature level 3 on
	kindFileChunk
	kindFileChunkReply
	kindComparison
)

const (
	frameVersion = 1
	// FrameHeaderBytes is the size of the header that precedes the envelopes of a frame.
	FrameHeaderBytes = 9
)

// PutFrameHeader writes the header, with a sample of the sender's wall clock, to the start of frame.
func PutFrameHeader(frame []byte, unixMillis int64) {
	frame[0] = frameVersion
	binary.LittleEndian.PutUint64(frame[1:], uint64(unixMillis))
}

// DecodeFrame appends the envelopes of frame to envelopes. They share no memory with frame.
func DecodeFrame(envelopes []Envelope, frame []byte) (_ []Envelope, unixMillis int64, err error) {
	if len(frame) < FrameHeaderBytes {
		return nil, 0, fmt.Errorf("frame of %d bytes: %w", len(frame), ErrMalformed)
	}
	if frame[0] != frameVersion {
		return nil, 0, fmt.Errorf("frame has format_version=%d, expected %d: %w", frame[0], frameVersion, ErrMalformed)
	}
	d := Decoder{data: frame[FrameHeaderBytes:]}
	for d.HasMore() {
		envelopes = append(envelopes, d.readEnvelope())
	}
	return envelopes, int64(binary.LittleEndian.Uint64(frame[1:])), d.err
}

// AppendEnvelope appends e to a frame.
func AppendEnvelope(frame []byte, e *Envelope) []byte {
	frame = AppendUints(frame, uint64(e.GroupID), e.From, e.To)
	switch {
	case e.Raft != nil:
		m := e.Raft
		frame = AppendUints(frame, kindRaft, uint64(m.GetType()), m.GetTerm(), m.GetLogTerm(), m.GetIndex(),
			m.GetCommit(), m.GetRejectHint(), encodeBool(m.GetReject()))
		return appendEntries(AppendBytes(frame, m.GetContext()), m.GetEntries())
	case e.Poll != nil:
		return AppendUints(frame, kindPoll, e.Poll.Nonce, e.Poll.MinimumTerm, encodeBool(e.Poll.NeedsConfirmation))
	case e.Report != nil:
		r := e.Report
		return AppendMembership(AppendUints(frame, kindReport, r.Nonce, r.Term, r.Last.Term, r.Last.Index), r.Membership)
	case e.Confirmation != nil:
		return AppendUints(frame, kindConfirmation, e.Confirmation.Nonce)
	case e.Chunk != nil && e.Chunk.Kind != ChunkOfRecords:
		c := e.Chunk
		return AppendUints(AppendBytes(AppendUints(frame, kindFileChunk, c.TransferID, c.Sequence, c.Term, encodeBool(c.IsLast)), c.Data), uint64(c.Kind))
	case e.ChunkReply != nil && (e.ChunkReply.FasterSender != 0 || len(e.ChunkReply.MissingFiles) > 0):
		r := e.ChunkReply
		return AppendIDs(AppendUints(frame, kindFileChunkReply, r.TransferID, r.Sequence, encodeBool(r.IsRejected), uint64(r.FasterSender)), r.MissingFiles)
	case e.Chunk != nil:
		c := e.Chunk
		return AppendBytes(AppendUints(frame, kindChunk, c.TransferID, c.Sequence, c.Term, encodeBool(c.IsLast)), c.Data)
	case e.ChunkReply != nil:
		r := e.ChunkReply
		return AppendUints(frame, kindChunkReply, r.TransferID, r.Sequence, encodeBool(r.IsRejected))
	case e.Digest != nil:
		r, kind := e.Digest, uint64(kindDigest)
		if r.IsComparison {
			kind = kindComparison
		}
		return AppendIDs(AppendUints(frame, kind, r.Index, r.Hash, r.PrimaryHash, encodeBool(r.IsInconsistent), encodeBool(r.IsUnreadable)), r.UnconfirmedCopies)
	case e.Probe != nil:
		p := e.Probe
		return AppendUints(frame, kindProbe, p.Sequence, encodeBool(p.IsAnswer), encodeBool(p.IsAvoided),
			uint64(p.ReceiverDelay), uint64(p.OtherDelay), uint64(p.SyncLatency))
	case e.Conflict != nil:
		return AppendUints(frame, kindConflict, e.Conflict.Witness, e.Conflict.Leader, e.Conflict.Index)
	default:
		return AppendIDs(AppendUints(frame, kindLost), e.Lost)
	}
}

func (d *Decoder) readEnvelope() Envelope {
	e := Envelope{GroupID: uint32(d.ReadUint()), From: d.ReadUint(), To: d.ReadUint()}
	switch kind := d.ReadUint(); kind {
	case kindRaft:
		e.Raft = d.readRaftMessage(e.From, e.To)
	case kindPoll:
		e.Poll = &Poll{d.ReadUint(), d.ReadUint(), d.ReadUint() != 0}
	case kindReport:
		e.Report = &Report{d.ReadUint(), d.ReadUint(), d.ReadPosition(), d.ReadMembership()}
	case kindConfirmation:
		e.Confirmation = &Confirmation{d.ReadUint()}
	case kindConflict:
		e.Conflict = &Conflict{d.ReadUint(), d.ReadUint(), d.ReadUint()}
	case kindProbe:
		e.Probe = &Probe{d.ReadUint(), d.ReadUint() != 0, d.ReadUint() != 0,
			time.Duration(d.ReadUint()), time.Duration(d.ReadUint()), time.Duration(d.ReadUint())}
	case kindLost:
		e.Lost = d.ReadIDs()
	case kindChunk:
		e.Chunk = &Chunk{d.ReadUint(), d.ReadUint(), d.ReadUint(), d.ReadUint() != 0, bytes.Clone(d.ReadBytes()), ChunkOfRecords}
	case kindFileChunk:
		e.Chunk = &Chunk{d.ReadUint(), d.ReadUint(), d.ReadUint(), d.ReadUint() != 0, bytes.Clone(d.ReadBytes()), ChunkKind(d.ReadUint())}
		d.require(e.Chunk.Kind == ChunkOfFiles || e.Chunk.Kind == ChunkOfPrefetch)
	case kindChunkReply:
		e.ChunkReply = &ChunkReply{TransferID: d.ReadUint(), Sequence: d.ReadUint(), IsRejected: d.ReadUint() != 0}
	case kindFileChunkReply:
		e.ChunkReply = &ChunkReply{d.ReadUint(), d.ReadUint(), d.ReadUint() != 0, uint32(d.ReadUint()), d.ReadIDs()}
	case kindDigest, kindComparison:
		e.Digest = &DigestReport{Digest{d.ReadUint(), d.ReadUint(), d.ReadUint(), d.ReadUint() != 0, d.ReadUint() != 0}, d.ReadIDs(), kind == kindComparison}
	default:
		d.require(false)
	}
	return e
}

// messageFields holds a message and the targets of its pointers in one allocation.
type messageFields struct {
	message                                            pb.Message
	from, to, term, logTerm, index, commit, rejectHint uint64
	messageType                                        pb.MessageType
	isRejected                                         bool
}

func (d *Decoder) readRaftMessage(from, to uint64) *pb.Message {
	f := &messageFields{
		from: from, to: to, messageType: pb.MessageType(d.ReadUint()), term: d.ReadUint(), logTerm: d.ReadUint(),
		index: d.ReadUint(), commit: d.ReadUint(), rejectHint: d.ReadUint(), isRejected: d.ReadUint() != 0,
	}
	m := &f.message
	m.Type, m.From, m.To, m.Term, m.LogTerm = &f.messageType, &f.from, &f.to, &f.term, &f.logTerm
	m.Index, m.Commit, m.RejectHint, m.Reject = &f.index, &f.commit, &f.rejectHint, &f.isRejected
	m.Context, m.Entries = bytes.Clone(d.ReadBytes()), d.readEntries()
	d.require(isWellFormed(m))
	return m
}

// isWellFormed excludes local message types, and contents on which the library would panic.
func isWellFormed(m *pb.Message) bool {
	switch m.GetType() {
	case pb.MsgApp:
		return m.GetTerm() != 0 && (len(m.Entries) == 0 || m.Entries[0].GetIndex() == m.GetIndex()+1)
	case pb.MsgHeartbeat, pb.MsgHeartbeatResp:
		return m.GetTerm() != 0 && (len(m.Context) == 0 || len(m.Context) == 8)
	case pb.MsgReadIndex, pb.MsgReadIndexResp:
		return len(m.Entries) == 1
	case pb.MsgAppResp, pb.MsgVote, pb.MsgVoteResp, pb.MsgPreVote, pb.MsgPreVoteResp, pb.MsgTimeoutNow:
		return m.GetTerm() != 0
	default:
		return false
	}
}
