package consensus

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

var errNotImplemented = errors.New("consensus host is not implemented yet")

// Store is the reference-counted database of a replica. A state machine may use the store of its
// last Restore until the next Restore or Close returns. A reader that may outlast that, because it
// does not hold the machine's lock, calls Retain under that lock and Release when it has finished.
type Store struct {
	// DB has no write-ahead log. Write to it only through the batch of StateMachine.Apply.
	DB *pebble.DB
}

// Retain keeps DB open until the matching Release.
func (s *Store) Retain() {}

// Release undoes one Retain. The caller must have closed its iterators and snapshots.
func (s *Store) Release() {}

// NewMemoryStore returns an empty in-memory store with one reference, for tests of a state machine.
func NewMemoryStore() (*Store, error) { return nil, errNotImplemented }

// Initialize writes the first replicas of a new cluster into an empty directory: one for each
// group that has a voter on options.NodeID. options.Transport is not used.
func Initialize(options Options, groups map[uint32]Genesis) error { return errNotImplemented }

// Host runs the replicas of one control node.
type Host struct{}

// Open locks the directory, creating it if necessary, and recovers the log. It starts no replica.
func Open(options Options) (*Host, error) { return nil, errNotImplemented }

// Deliver processes a frame from the authenticated control node fromNode. It does not block on I/O
// and does not retain frame.
func (h *Host) Deliver(fromNode uint32, frame []byte) error { return errNotImplemented }

// StartReplica opens the replica that the directory holds, or else starts an empty one, which joins
// the existing group. It calls Machine.Restore before it returns.
func (h *Host) StartReplica(options ReplicaOptions) (*Replica, error) { return nil, errNotImplemented }

// RemoveReplica stops the group's replica, deletes its data, and refuses its id from then on. The
// caller must know that a committed configuration excludes the replica.
func (h *Host) RemoveReplica(groupID uint32) error { return errNotImplemented }

// Replica returns the group's running replica, or nil. It takes no lock.
func (h *Host) Replica(groupID uint32) *Replica { return nil }

// ListReplicas returns the replicas in the directory, running or not, ordered by group.
func (h *Host) ListReplicas() []ReplicaInfo { return nil }

// AppendTerms appends the term of each replica that has caught up. It takes no lock.
func (h *Host) AppendTerms(terms []ReplicaTerm) []ReplicaTerm { return terms }

// Failed returns a channel that is closed when the host meets an error that only a restart of the
// process can resolve. Err returns that error.
func (h *Host) Failed() <-chan struct{} { return nil }

// Err returns the error that closed Failed, or nil.
func (h *Host) Err() error { return nil }

// Close hands over leadership, waiting for at most a few ticks or until ctx ends, and then stops
// all replicas. The transport must still work when it is called.
func (h *Host) Close(ctx context.Context) error { return nil }

// Replica is this node's member of one group.
type Replica struct{}

// GroupID returns the id of the group.
func (r *Replica) GroupID() uint32 { return 0 }

// ID returns the replica id.
func (r *Replica) ID() uint64 { return 0 }

// Status returns the current status. It takes no lock.
func (r *Replica) Status() *Status { return &Status{} }

// Propose appends data, which must not be empty, to the log. done receives the result of
// StateMachine.Apply after the commit, or an error that matches ErrNotAppended or
// ErrOutcomeUnknown. Entries are applied in the order of the calls. Propose does not retain data.
func (r *Replica) Propose(data []byte, done func(result any, err error)) { done(nil, ErrStopped) }

// ProposeAndWait is the blocking form of Propose. If ctx ends first, the error matches ErrOutcomeUnknown.
func (r *Replica) ProposeAndWait(ctx context.Context, data []byte) (any, error) {
	return nil, ErrStopped
}

// ReadBarrier calls done(nil) once the state machine contains every entry that was committed before
// the call. It works on any member that has caught up. Concurrent calls share one message round.
func (r *Replica) ReadBarrier(done func(err error)) { done(ErrStopped) }

// WaitForReadBarrier is the blocking form of ReadBarrier.
func (r *Replica) WaitForReadBarrier(ctx context.Context) error { return ErrStopped }

// MedianTime returns the lower median of the voters' wall clocks, in Unix milliseconds. ok is false
// without fresh samples from a quorum, which normally only the leader has.
func (r *Replica) MedianTime() (unixMillis int64, ok bool) { return 0, false }

// SetPeers replaces ReplicaOptions.Peers.
func (r *Replica) SetPeers(nodeIDs []uint32) {}

// TransferLeadership starts a transfer to the voter on nodeID. Only the leader accepts it, and only
// for a voter that is responsive and nearly up to date.
func (r *Replica) TransferLeadership(nodeID uint32) error { return ErrStopped }

// ConvergeVoters makes the leader move the group to exactly these voters: it adds learners, waits
// until they have caught up, and changes the voters by joint consensus. It does not block. Call it
// periodically on the current leader until isDone. Each new replica must be started on its node.
func (r *Replica) ConvergeVoters(voters []uint64) (isDone bool, err error) { return false, ErrStopped }

// ListProgress returns the progress of all members, or nil if this replica is not the leader.
func (r *Replica) ListProgress() []PeerProgress { return nil }

// DeclareLost is the operator's assertion that the voters on nodeIDs will never return. The other
// voters, which must all be running, continue from the most up-to-date log among them and remove the
// lost voters. Entries that only lost voters held are lost. One call on any survivor suffices.
func (r *Replica) DeclareLost(nodeIDs []uint32) error { return ErrStopped }
