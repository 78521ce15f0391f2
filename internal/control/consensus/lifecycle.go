package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

func compareGroupID(r *Replica, groupID uint32) int { return cmp.Compare(r.GroupID(), groupID) }

// Initialize writes the first replicas of a new cluster into an empty directory: one for each
// group that has a voter on options.NodeID. options.Transport is not used.
func Initialize(options Options, groups map[uint32]Genesis) (err error) {
	options.Registerer = nil
	h, err := openHost(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, h.Close(context.Background())) }()
	if _, statErr := h.options.FS.Stat(h.directory.join(damagedDirectoryName)); statErr == nil || len(h.dormant) > 0 {
		return fmt.Errorf("directory=%s has already been used by a control node", options.Directory)
	}
	var records []*logRecord
	for _, groupID := range slices.Sorted(maps.Keys(groups)) {
		genesis := groups[groupID]
		i := slices.IndexFunc(genesis.Voters, func(id uint64) bool { return GetReplicaNodeID(id) == options.NodeID })
		if i < 0 {
			continue
		}
		store, recovered, err := h.createGenesis(groupID, genesis.Voters[i], &genesis)
		if err != nil {
			return err
		}
		records = append(records, &logRecord{recordCheckpoint, groupID, genesis.Voters[i], store.id, recovered.Log})
		store.Release()
	}
	h.mutex.Lock()
	for _, record := range records {
		h.enqueueRecord(record, nil)
	}
	h.unlock()
	return h.syncLog()
}

// createGenesis creates a store at index 1, so that every later member starts from a snapshot.
func (h *Host) createGenesis(groupID uint32, replicaID uint64, genesis *Genesis) (*Store, protocol.Recovered, error) {
	base := protocol.Position{Term: 1, Index: 1}
	recovered := protocol.Recovered{
		Log:     protocol.Log{Base: base, HardState: protocol.HardState{Term: 1, Commit: 1 + uint64(len(genesis.Entries))}},
		Applied: base, Membership: Membership{Index: 1, Voters: slices.Sorted(slices.Values(genesis.Voters))},
	}
	if err := protocol.ValidateVoters(genesis.Voters); err != nil {
		return nil, recovered, fmt.Errorf("genesis of group %d: %w", groupID, err)
	}
	if !slices.Contains(genesis.Voters, replicaID) {
		return nil, recovered, fmt.Errorf("genesis of group %d: voters=%#x lack replica_id=%#x", groupID, genesis.Voters, replicaID)
	}
	for i, data := range genesis.Entries {
		recovered.Log.Entries = append(recovered.Log.Entries, &pb.Entry{Term: new(base.Term), Index: new(uint64(i + 2)), Data: slices.Clone(data)})
	}
	store, err := h.createStore(groupID)
	if err != nil {
		return nil, recovered, err
	}
	if err := h.completeFirstStore(store, base, recovered.Membership); err != nil {
		return nil, recovered, err
	}
	return store, recovered, nil
}

// completeFirstStore writes the host's keys of a store from which a log starts, and flushes it. A failure discards the store.
func (h *Host) completeFirstStore(store *Store, base protocol.Position, membership Membership) error {
	batch := store.DB.NewBatch()
	err := errors.Join(writeApplied(batch, base), writeMembership(batch, h.options.ClusterID, membership),
		batch.Commit(pebble.NoSync), batch.Close())
	if err == nil {
		_, err = store.flush(h.closing)
	}
	if err != nil {
		store.discard()
	}
	return err
}

// StartReplica opens the replica that the directory holds, or else starts an empty one, which joins
// the existing group. It calls Machine.Restore before it returns.
func (h *Host) StartReplica(options ReplicaOptions) (*Replica, error) {
	h.lifecycleMutex.Lock()
	defer h.lifecycleMutex.Unlock()
	h.mutex.Lock()
	stored := h.dormant[options.GroupID]
	h.mutex.Unlock()
	if err := h.checkStart(options, stored); err != nil {
		return nil, fmt.Errorf("start replica_id=%#x of group %d: %w", options.ReplicaID, options.GroupID, err)
	}
	r := newReplica(h, options)
	store, recovered, err := r.load(stored)
	if err != nil {
		r.stopTasks()
		return nil, fmt.Errorf("start replica_id=%#x of group %d: %w", options.ReplicaID, options.GroupID, err)
	}
	store.Retain()
	r.machineStore = store
	h.mutex.Lock()
	r.store = store
	r.restoreFindings()
	needsCheckpoint := stored == nil || stored.storeID != store.id || stored.log.Base != recovered.Log.Base
	if needsCheckpoint {
		h.enqueueRecord(r.makeCheckpoint(recovered.Log), nil)
	}
	r.startNode(recovered)
	delete(h.dormant, options.GroupID)
	i, _ := slices.BinarySearchFunc(h.listRunning(), options.GroupID, compareGroupID)
	h.running.Store(new(slices.Insert(slices.Clone(h.listRunning()), i, r)))
	h.unlock()
	h.resizeBlockCache()
	if needsCheckpoint {
		_ = h.syncLog() // The log task repeats a failed write, and the replica promises nothing before it.
	}
	return r, nil
}

func (h *Host) checkStart(options ReplicaOptions, stored *logRecord) error {
	switch {
	case h.isClosed:
		return ErrStopped
	case options.GroupID == 0 || options.Machine == nil:
		return errors.New("GroupID and Machine must be set")
	case GetReplicaNodeID(options.ReplicaID) != h.options.NodeID:
		return fmt.Errorf("the id does not name node_id=%d", h.options.NodeID)
	case h.Replica(options.GroupID) != nil:
		return fmt.Errorf("a replica is already running: %w", ErrReplicaConflict)
	case stored == nil:
	case stored.kind == recordRemoval && options.ReplicaID <= stored.replicaID:
		return fmt.Errorf("replica_id=%#x was removed: %w", stored.replicaID, ErrReplicaConflict)
	case stored.kind == recordCheckpoint && options.ReplicaID != stored.replicaID:
		return fmt.Errorf("the directory holds replica_id=%#x: %w", stored.replicaID, ErrReplicaConflict)
	}
	return nil
}

// load returns the store that the replica starts with, after the state machine has restored it.
func (r *Replica) load(stored *logRecord) (store *Store, recovered protocol.Recovered, err error) {
	h := r.host
	switch {
	case stored != nil && stored.kind == recordCheckpoint:
		if !hasLengthFile(h.options.FS, h.directory.getStorePath(stored.groupID, stored.storeID)) {
			r.scrub.initialDoubts = append(r.scrub.initialDoubts, unrecordedCopies)
		}
		store, recovered, err = h.recoverStore(stored)
		if err == nil && store.hasUnverifiedTable() {
			r.scrub.initialDoubts = append(r.scrub.initialDoubts, unverifiedTables)
		}
	case r.options.Genesis != nil && (stored == nil || stored.replicaID != 0): // A damaged store leaves no replica id.
		store, recovered, err = h.createGenesis(r.GroupID(), r.ID(), r.options.Genesis)
	default:
		store, err = h.createStore(r.GroupID())
	}
	if err == nil {
		err = r.restoreMachine(store)
	}
	if err == nil {
		return store, recovered, nil
	}
	isDamaged := errors.Is(err, errStoreDamaged) || store != nil && store.isDamagedBy(err)
	shouldRestart := isDamaged && stored != nil && stored.kind == recordCheckpoint
	if shouldRestart {
		r.recordDamage(stored.storeID, stored.log, err)
	}
	if store != nil {
		store.Release()
	}
	if !shouldRestart {
		return nil, recovered, err
	}
	if err := h.directory.setAsideStore(stored.groupID, stored.storeID); err != nil {
		return nil, recovered, err
	}
	return r.load(&logRecord{kind: recordRemoval})
}

// recoverStore opens a store and checks it against its log. It may return a store with an error.
func (h *Host) recoverStore(stored *logRecord) (*Store, protocol.Recovered, error) {
	recovered := protocol.Recovered{Log: stored.log}
	if h.directory.isMarkedDamaged(stored.groupID, stored.storeID) || h.directory.hasFailedRead(stored.groupID, stored.storeID) {
		return nil, recovered, errStoreDamaged
	}
	if err := protocol.VerifyEntries(stored.log.Entries...); err != nil {
		return nil, recovered, errors.Join(errStoreDamaged, err)
	}
	store, err := h.openStore(stored.groupID, stored.storeID, false)
	if err != nil {
		return nil, recovered, err
	}
	recovered.Applied, recovered.Membership, err = store.readMetadata(h.options.ClusterID)
	recovered.ResumedTerm = store.resumedTerm.Load()
	switch applied := recovered.Applied; {
	case err != nil:
	case applied.Index < stored.log.Base.Index:
		err = fmt.Errorf("applied_index=%d, but the log starts after index=%d: %w", applied.Index, stored.log.Base.Index, errStoreDamaged)
	case !stored.log.Contains(applied):
		// The log lost a synced tail. The store holds only committed entries, so it remains valid,
		// and rejoin treats the pair like any other old disk.
		state := stored.log.HardState
		state.Commit = applied.Index
		recovered.Log = protocol.Log{HardState: state, Base: applied}
	}
	return store, recovered, err
}

// RemoveReplica stops the group's replica, deletes its data, and refuses its id from then on. The
// caller must know that a committed configuration excludes the replica.
func (h *Host) RemoveReplica(groupID uint32) error {
	h.lifecycleMutex.Lock()
	defer h.lifecycleMutex.Unlock()
	if h.isClosed {
		return ErrStopped
	}
	r := h.Replica(groupID)
	if r != nil {
		r.stop()
	}
	_ = h.options.FS.RemoveAll(h.directory.getStagingPath(groupID)) // They are only a cache.
	h.mutex.Lock()
	stored := h.dormant[groupID]
	if r != nil {
		stored = r.makeCheckpoint(protocol.Log{})
		h.running.Store(new(slices.DeleteFunc(slices.Clone(h.listRunning()), func(other *Replica) bool { return other == r })))
	}
	if stored != nil && stored.kind != recordRemoval {
		h.dormant[groupID] = &logRecord{kind: recordRemoval, groupID: groupID, replicaID: stored.replicaID}
		h.enqueueRecord(h.dormant[groupID], nil)
	}
	h.unlock()
	h.resizeBlockCache()
	err := h.syncLog()
	switch {
	case r != nil && err == nil:
		r.store.discard()
	case r != nil: // The log task repeats the write, and a full disk needs the store's space.
		h.mutex.Lock()
		h.supersedeStore(r.store, h.dormant[groupID], func() {})
		h.unlock()
	case err == nil && stored != nil && stored.kind != recordRemoval:
		err = h.options.FS.RemoveAll(h.directory.getStorePath(groupID, stored.storeID))
	}
	return err
}

// ListReplicas returns the replicas in the directory, running or not, ordered by group.
func (h *Host) ListReplicas() (replicas []ReplicaInfo) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, r := range h.listRunning() {
		replicas = append(replicas, ReplicaInfo{r.GroupID(), r.ID()})
	}
	for _, stored := range h.dormant {
		if stored.kind == recordCheckpoint {
			replicas = append(replicas, ReplicaInfo{stored.groupID, stored.replicaID})
		}
	}
	slices.SortFunc(replicas, func(a, b ReplicaInfo) int { return cmp.Compare(a.GroupID, b.GroupID) })
	return replicas
}

// replaceStore makes store the replica's current one, in the same record that resets its log. The
// previous store is deleted once that record is durable. The caller holds mutex.
func (r *Replica) replaceStore(store *Store, log protocol.Log, onDurable func()) {
	previous := r.store
	r.store = store
	r.host.supersedeStore(previous, r.makeCheckpoint(log), onDurable)
}

// supersedeStore takes over one reference to previous, and deletes it once record is durable. The caller holds mutex.
func (h *Host) supersedeStore(previous *Store, record *logRecord, onDurable func()) {
	h.superseded = append(h.superseded, previous)
	h.enqueueRecord(record, func() {
		h.superseded = slices.DeleteFunc(h.superseded, func(other *Store) bool { return other == previous })
		h.callbacks = append(h.callbacks, previous.discard)
		onDurable()
	})
}
