package consensus

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

// ReservedKeyPrefix starts the keys that the host keeps in a replica's database. A state machine
// must neither write nor delete such keys.
const ReservedKeyPrefix byte = 0x00

// MaxEntryBytes is the largest proposal.
const MaxEntryBytes = 8 << 20

// MakeReplicaID returns the Raft id of a replica. A node that joins a group again after it was
// removed needs a higher generation, so that no id is ever reused. nodeID must not be 0.
func MakeReplicaID(generation, nodeID uint32) uint64 { return uint64(generation)<<32 | uint64(nodeID) }

// GetReplicaNodeID returns the node that hosts replicaID.
func GetReplicaNodeID(replicaID uint64) uint32 { return protocol.GetReplicaNodeID(replicaID) }

// Membership is the configuration of a group: Voters, Outgoing voters and Learners, as replica ids.
type Membership = protocol.Membership

// Entry is a committed proposal. Data is immutable and may be retained.
type Entry struct {
	Index uint64
	Data  []byte
}

// StateMachine is the replicated state of one replica. The host calls its methods one at a time.
//
// All durable state must be written to the batch: a snapshot is a copy of the database, and after a
// crash the host applies again the entries that the database had not flushed.
type StateMachine interface {
	// Restore replaces all in-memory state by that of store. The host calls it when the replica
	// starts, after it installed a snapshot, and after it replaced a damaged database by an empty
	// one, whose state must not answer reads. The previous store is closed once Restore has returned
	// and its readers have released it.
	Restore(store *Store) error

	// Apply adds the effects of entry to batch, and returns the result for the proposer. It must be
	// deterministic, and must not yet publish anything to readers. One batch serves several
	// consecutive entries. A refused command is a result; an error means that the database could
	// not be read, and is followed by Restore or Close.
	Apply(batch *pebble.Batch, entry Entry) (result any, err error)

	// Commit follows one or more calls of Apply. It must call commitBatch exactly once and return
	// its error, typically under the lock with which it publishes its in-memory state. Proposers and
	// read barriers are notified after Commit returns.
	Commit(commitBatch func() error) error

	// ListCheckedKinds returns the first bytes of the keys that the host verifies before each Restore. Only Apply
	// writes them, and each write costs a read. A range deletion must stay within one kind.
	ListCheckedKinds() []byte

	// Close ends the machine's use of the store: afterwards it must start no read.
	Close()
}

// Genesis is the initial state of a group. It must be identical on all of the group's voters.
type Genesis struct {
	Voters  []uint64 // replica ids
	Entries [][]byte // committed entries that every replica applies first; optional
}

// ReplicaInfo identifies a replica that a data directory holds.
type ReplicaInfo struct {
	GroupID   uint32
	ReplicaID uint64
}

// ReplicaTerm is the current term of a replica that has caught up.
type ReplicaTerm struct {
	GroupID   uint32
	ReplicaID uint64
	Term      uint64
}

// Status is an immutable view of a replica. It is published before any message that depends on it
// leaves the node, so Term is never lower than a term in which the replica has voted.
type Status struct {
	Term       uint64
	LeaderNode uint32 // 0 if unknown
	// IsCaughtUp reports that rejoin has completed. Until then Term and the state machine may be
	// arbitrarily old. It does not imply that the log has been applied; a read barrier does.
	IsCaughtUp bool
	// IsServingLeader reports that this replica is the leader of Term and has applied an entry of
	// Term, so its state contains every result that any proposer received in Term or before.
	IsServingLeader bool
	// IsRemoved reports that a committed configuration no longer contains this replica.
	IsRemoved    bool
	AppliedIndex uint64
	Membership   Membership // the newest committed configuration that the replica has processed
	// HasPendingChange reports that the log may hold a later configuration, which the group can
	// commit with this replica's acknowledgement.
	HasPendingChange bool
}

// PeerProgress is the leader's view of one member of its group: ReplicaID, MatchIndex and IsResponsive.
type PeerProgress = protocol.PeerProgress

// NotLeaderError reports a request that only a leader accepts. It matches ErrNotAppended, and its
// LeaderNode is a hint, or 0.
type NotLeaderError = protocol.NotLeaderError

var (
	// ErrNotAppended matches every error after which a proposal will certainly never be applied.
	ErrNotAppended = protocol.ErrNotAppended
	// ErrOutcomeUnknown reports a proposal that may have been applied, or may be applied later.
	ErrOutcomeUnknown = protocol.ErrOutcomeUnknown
	// ErrOverloaded reports that a bounded queue is full. It matches ErrNotAppended.
	ErrOverloaded = protocol.ErrOverloaded
	// ErrStopped reports that the replica or its host has stopped. It matches ErrNotAppended.
	ErrStopped = protocol.ErrStopped
	// ErrUnavailable reports a read barrier that did not complete within its timeout.
	ErrUnavailable = protocol.ErrUnavailable
	// ErrReplicaConflict reports that the directory holds another replica of the group, or records
	// that the requested replica was removed.
	ErrReplicaConflict = errors.New("replica id conflicts with the data directory")
)
