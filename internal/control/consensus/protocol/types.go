// Package protocol is the consensus protocol of one replica: the Raft library's RawNode, rejoin,
// election timing, read barriers and membership changes. It has no goroutine, clock or I/O. Time
// arrives as ticks, and effects leave through an Output.
package protocol

import (
	"errors"
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Position identifies a log entry.
type Position struct{ Term, Index uint64 }

// IsAtLeast reports whether a log that ends at p is at least as up to date as one that ends at other.
func (p Position) IsAtLeast(other Position) bool {
	return p.Term > other.Term || p.Term == other.Term && p.Index >= other.Index
}

// HardState is the durable state of Raft besides the log. Commit may lag.
type HardState struct{ Term, Vote, Commit uint64 }

// Log is a hard state and the consecutive entries that follow Base.
type Log struct {
	HardState HardState
	Base      Position
	Entries   []*pb.Entry
}

// Write is a change that must become durable. Writes complete in order.
type Write struct {
	// Log.Entries replace the stored entries from their first index on. Log.Base is set only with
	// IsSnapshot, which replaces the whole log and the state machine.
	Log
	IsSnapshot bool
}

// Committed is an entry for the state machine.
type Committed struct {
	Position
	Data       []byte                      // empty unless the entry is a proposal
	Membership *Membership                 // set if the entry changed the membership
	Done       func(result any, err error) // set if the entry was proposed on this node

	entry *pb.Entry
}

// Batch is a run of committed entries. Batches are applied in order.
type Batch struct {
	Entries   []Committed
	responses []*pb.Message
}

// Output receives the effects of a Node. Its methods must not call the Node.
type Output interface {
	// Send sends an envelope, with no guarantee of delivery. It must not retain the envelope's pointers.
	Send(envelope Envelope)
	// Persist starts a write, which ends with Node.CompleteWrite.
	Persist(write Write)
	// Apply starts applying a batch, which ends with Node.CompleteApply.
	Apply(batch Batch)
	// StartSnapshot starts sending the state machine to a member, which ends with
	// Node.CompleteSnapshot. It returns false if the transfer cannot start now.
	StartSnapshot(replicaID uint64) bool
	// SaveSegment, LoadSegment and DeleteSegment take effect in the order of the calls. A load ends with
	// Node.CompleteSegmentLoad.
	SaveSegment(segment *Segment, entries []*pb.Entry)
	LoadSegment(segment *Segment)
	DeleteSegment(segment *Segment)
	// EstimateStoreBytes returns a recent size of the state machine on disk.
	EstimateStoreBytes() int64
	// BuildLossEntry returns the data that a leader appends first after the voters on nodeIDs were declared lost.
	BuildLossEntry(nodeIDs []uint32) []byte
	// Notify runs a caller's callback after the current call of the Node has returned.
	Notify(callback func())
}

// Status is the externally visible state of a Node. Package consensus documents the fields.
type Status struct {
	Term             uint64
	LeaderNode       uint32
	IsCaughtUp       bool
	IsServingLeader  bool
	IsRemoved        bool
	AppliedIndex     uint64
	Membership       Membership
	HasPendingChange bool
}

// PeerProgress is the leader's view of one member of its group, itself included.
type PeerProgress struct {
	ReplicaID    uint64
	MatchIndex   uint64 // the last entry known to be durable there
	IsResponsive bool   // it has sent a Raft message within the last election timeout
}

// Errors of proposals and read barriers. Package consensus documents them.
var (
	ErrNotAppended    = errors.New("proposal has no effect")
	ErrOutcomeUnknown = errors.New("outcome of the proposal is unknown")
	ErrOverloaded     = fmt.Errorf("replica is overloaded: %w", ErrNotAppended)
	ErrStopped        = fmt.Errorf("replica has stopped: %w", ErrNotAppended)
	ErrUnavailable    = errors.New("read barrier is unavailable")
)

// NotLeaderError reports a request that only a leader accepts. It matches ErrNotAppended.
type NotLeaderError struct {
	GroupID    uint32
	LeaderNode uint32 // 0 if unknown
}

func (e *NotLeaderError) Error() string {
	return fmt.Sprintf("not the leader of group %d: leader_node=%d", e.GroupID, e.LeaderNode)
}

// Unwrap returns ErrNotAppended.
func (e *NotLeaderError) Unwrap() error { return ErrNotAppended }
