package consensus

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

// Replica is this node's member of one group. Its methods are safe for concurrent use.
type Replica struct {
	host    *Host
	options ReplicaOptions
	logger  *slog.Logger
	status  atomic.Pointer[Status]

	applyTask, readTask, hedgeTask, snapshotTask, scrubTask, archiveTask, voteTask Task

	// Guarded by Host.mutex.
	node                *protocol.Node
	store               *Store // the store that the newest log record names; holds one reference
	nodeGeneration      int    // counts the replacements of node
	preferredSuccessors []uint32
	termRandom          rand.Rand
	isDirty             bool
	isStopped           bool
	applyQueue          applyQueue
	lastReadStart       time.Time
	hedgeIndex          uint64 // the entry whose commit hedgeTask checks, or 0
	outgoing            *outgoingSnapshot
	nextCheckpointTick  uint64
	nextHandOverTick    uint64
	incoming            incomingSnapshot
	scrub               scrubState
	archive             archiveFiles
	conditionalVotes    map[uint64]protocol.Envelope // by voter, until voteTask checks them

	// machineStore is the store of the last Restore. It holds one reference. Only the apply task
	// replaces it, under Host.mutex.
	machineStore *Store
	staleStores  []*Store // predecessors of machineStore that a failed Restore may still use
}

// GroupID returns the id of the group.
func (r *Replica) GroupID() uint32 { return r.options.GroupID }

// ID returns the replica id.
func (r *Replica) ID() uint64 { return r.options.ReplicaID }

// Status returns the current status. It takes no lock.
func (r *Replica) Status() *Status { return r.status.Load() }

// lock locks the host and returns the protocol state. The caller ends with Host.unlock.
func (r *Replica) lock() *protocol.Node {
	r.host.mutex.Lock()
	return r.markDirty()
}

// Propose appends data, which must not be empty or start with a zero byte, to the log. done receives the result of
// StateMachine.Apply after the commit, or an error that matches ErrNotAppended or
// ErrOutcomeUnknown. Entries are applied in the order of the calls. Propose does not retain data.
func (r *Replica) Propose(data []byte, done func(result any, err error)) {
	if len(data) == 0 || len(data) > MaxEntryBytes {
		done(nil, fmt.Errorf("entry has %d bytes, expected 1 to %d: %w", len(data), MaxEntryBytes, ErrNotAppended))
		return
	}
	err := r.lock().Propose(data, done)
	r.host.unlock()
	if err != nil {
		done(nil, err)
	}
}

// ProposeAndWait is the blocking form of Propose. If ctx ends first, the error matches ErrOutcomeUnknown.
func (r *Replica) ProposeAndWait(ctx context.Context, data []byte) (any, error) {
	var result any
	finished := make(chan error, 1)
	r.Propose(data, func(value any, err error) {
		result = value
		finished <- err
	})
	select {
	case err := <-finished:
		return result, err
	case <-ctx.Done():
		return nil, errors.Join(ErrOutcomeUnknown, ctx.Err())
	}
}

// ReadBarrier calls done(nil) once the state machine contains every entry that was committed before
// the call. It works on any member that has caught up. Concurrent calls share one message round.
// Without a leader and a quorum it fails with ErrUnavailable after about 10 ticks.
func (r *Replica) ReadBarrier(done func(err error)) {
	err := r.lock().AddReadBarrier(done)
	r.host.unlock()
	if err != nil {
		done(err)
	}
}

// WaitForReadBarrier is the blocking form of ReadBarrier.
func (r *Replica) WaitForReadBarrier(ctx context.Context) error {
	finished := make(chan error, 1)
	r.ReadBarrier(func(err error) { finished <- err })
	select {
	case err := <-finished:
		return err
	case <-ctx.Done():
		return errors.Join(ErrUnavailable, ctx.Err())
	}
}

// SetPeers replaces ReplicaOptions.Peers.
func (r *Replica) SetPeers(nodeIDs []uint32) {
	defer r.host.unlock()
	node := r.lock()
	r.options.Peers = slices.Clone(nodeIDs)
	node.SetPeers(r.options.Peers)
}

// SetPreferredSuccessors names the nodes whose voters campaign first, and receive entries at once. Voters that
// disagree on them risk only a split vote.
func (r *Replica) SetPreferredSuccessors(nodeIDs []uint32) {
	defer r.host.unlock()
	node := r.lock()
	r.preferredSuccessors = slices.Clone(nodeIDs)
	node.SetPreferredSuccessors(r.preferredSuccessors)
}

// TransferLeadership starts a transfer to the voter on nodeID. Only the leader accepts it, and only
// for a voter that is responsive, nearly up to date and not known to be damaged or slow. It waits for
// the end of a large snapshot, which another leader would have to send from the start.
func (r *Replica) TransferLeadership(nodeID uint32) error {
	defer r.host.unlock()
	node := r.lock()
	if r.scrub.digests.hasUnreadableStore(nodeID) {
		return fmt.Errorf("the last scrub could not read the store of group %d on node_id=%d", r.GroupID(), nodeID)
	}
	if r.outgoing.isLarge() || r.scrub.snapshotGate.hasLargePrefetch() {
		return fmt.Errorf("the leader of group %d is sending a snapshot", r.GroupID())
	}
	return node.TransferLeadership(nodeID)
}

// ConvergeVoters makes the leader move the group to exactly these voters: it adds learners, waits
// until they have caught up, and changes the voters by joint consensus. It does not block. Call it
// periodically on the current leader until isDone. Each new replica must be started on its node.
func (r *Replica) ConvergeVoters(voters []uint64) (isDone bool, err error) {
	defer r.host.unlock()
	return r.lock().ConvergeVoters(voters)
}

// ListProgress returns the progress of all members, or nil if this replica is not the leader.
func (r *Replica) ListProgress() []PeerProgress {
	defer r.host.unlock()
	return r.lock().ListProgress()
}

// ListSuccessors returns the up-to-date voters in the order in which they would replace this leader.
func (r *Replica) ListSuccessors() []uint64 {
	defer r.host.unlock()
	return r.lock().ListFitSuccessors(func(PeerProgress) bool { return true })
}

// DeclareLost is the operator's assertion that the voters on nodeIDs will never return. The other
// voters, which must all be running, continue from the most up-to-date log among them and remove the
// lost voters. Entries that only lost voters held are lost. One call on any survivor suffices.
func (r *Replica) DeclareLost(nodeIDs []uint32) error {
	defer r.host.unlock()
	return r.lock().DeclareLost(nodeIDs)
}
