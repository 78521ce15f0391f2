// Package salvage rebuilds a group from the stores and logs of replicas that are all damaged.
//
// It advances one state along the log, and tracks which of its keys are unknown. A store supplies keys only at its
// own applied index, so no value is ever older than that of the result.
package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

// termIncrement exceeds the terms that replicas can reach after their directories were copied.
const termIncrement = protocol.TermBlockSize << 20

const unreadableAppliedReason = "its applied index is unreadable"

// genesisPosition is where the log of every group starts, with an empty state.
var genesisPosition = protocol.Position{Term: 1, Index: 1}

// Machine adapts a state machine to a database in which some keys are unknown.
type Machine interface {
	consensus.LossRecorder
	// LoadState precedes the other methods, and follows every change of the database that they did not make.
	LoadState(database *pebble.DB, unknown *UnknownKeys) error
	// ReplayEntry applies and commits entry if that gives the same result as on the whole state. Otherwise it adds
	// every key that the entry may change to the unknown keys.
	ReplayEntry(batch *pebble.Batch, entry consensus.Entry, commitBatch func() error) error
	// CompleteState makes the database consistent without the unknown keys, and describes what is lost.
	CompleteState() (losses []string, err error)
}

// Options describe one salvage.
type Options struct {
	ClusterID   string
	GroupID     uint32
	Inventories []*consensus.Inventory
	Machine     Machine
	// GetVoters is called after Machine.CompleteState, if the membership is unreadable or outdated.
	GetVoters func() []uint64
	// HasLeft, if set, reports a replica that is known to have left the group, perhaps by a lost entry.
	HasLeft func(replicaID uint64) bool
	// OutputPath becomes a Pebble database.
	OutputPath string
	Overrides
}

// Overrides are the decisions that only an operator can make.
type Overrides struct {
	ExcludedStorePaths []string
	// IgnoresManifests reads all table files of a store whose MANIFEST is damaged.
	IgnoresManifests bool
	// AcceptsRollback permits a result that may lack committed log entries.
	AcceptsRollback bool
}

// Store is one source of a salvage.
type Store struct {
	Path    string
	Applied protocol.Position
	// GapCount is the number of unreadable key ranges.
	GapCount int
	// SkipReason is empty if the store was used.
	SkipReason string

	tables        []table
	lacksManifest bool
	membership    protocol.Membership // empty if it is unreadable
	ownLog        *logTree            // that of the store's node
}

// Result describes a salvaged group.
type Result struct {
	consensus.SalvagedGroup
	Stores []*Store
	// Losses is empty if the result has every committed change.
	Losses []string
}

// RebuildGroup writes the newest state that the inventories establish to options.OutputPath.
func RebuildGroup(ctx context.Context, options Options) (result *Result, err error) {
	result = &Result{}
	tree := &logTree{links: map[protocol.Position]logLink{}}
	newest := genesisPosition
	for _, inventory := range options.Inventories {
		ownLog := &logTree{links: map[protocol.Position]logLink{}}
		for _, fragment := range inventory.LogFragments {
			tree.addFragment(fragment)
			ownLog.addFragment(fragment)
		}
		for _, path := range inventory.StorePaths {
			store, err := inspectStore(path, options.Overrides)
			if err != nil {
				return result, fmt.Errorf("store %s: %w", path, err)
			}
			store.ownLog, result.Stores = ownLog, append(result.Stores, store)
			tree.addFragment(protocol.Log{Base: store.Applied})
			if store.Applied.IsAtLeast(newest) {
				newest = store.Applied
			}
		}
	}
	log := tree.buildLog(newest)
	if stores := result.findLastResorts(log); len(stores) > 0 {
		store := stores[0]
		loss := fmt.Sprintf("no store has a readable applied index, and %s may lack the latest changes: older values and deleted keys may return", store.Path)
		if err := result.addRollback(loss, options.Overrides); err != nil {
			return result, err
		}
		if len(stores) > 1 {
			return result, newTieError(stores)
		}
		store.Applied, store.SkipReason, log = tree.newest, "", tree.buildLog(tree.newest)
	}
	if err := result.selectStores(tree, log, options.Overrides); err != nil {
		return result, err
	}
	database, err := consensus.OpenOfflineDatabase(vfs.Default, options.OutputPath, true)
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, database.Close()) }()
	state := &partialState{database: database, machine: options.Machine}
	if err := replayLog(ctx, state, log, result.Stores); err != nil {
		return result, err
	}
	if err := state.collectUnusedKeys(ctx, tree, log, result.Stores); err != nil {
		return result, err
	}
	losses, err := options.Machine.CompleteState()
	if err != nil {
		return result, err
	}
	voters, err := findVoters(result.Stores, log)
	if err != nil {
		return result, err
	}
	if voters == nil || options.HasLeft != nil && slices.ContainsFunc(voters, options.HasLeft) {
		voters = options.GetVoters()
	}
	result.SalvagedGroup = consensus.SalvagedGroup{
		ClusterID: options.ClusterID, GroupID: options.GroupID, Voters: voters,
		Position:  protocol.Position{Term: tree.maxTerm + termIncrement, Index: tree.maxIndex + 1},
		LossEntry: options.Machine.BuildLossEntry(nil),
	}
	if err := result.checkLogQuorum(options.Inventories, options.Overrides); err != nil {
		return result, err
	}
	result.Losses = append(result.Losses, losses...)
	return result, writeResult(database, result)
}

func inspectStore(path string, overrides Overrides) (store *Store, err error) {
	store = &Store{Path: path, SkipReason: "it is excluded"}
	if slices.Contains(overrides.ExcludedStorePaths, path) {
		return store, nil
	}
	if store.tables, err = listTables(path); err != nil && !isEnvironmentError(err) {
		if !overrides.IgnoresManifests {
			store.SkipReason = fmt.Sprintf("its MANIFEST is damaged (%v); see --ignore-manifests", err)
			store.tables, err = listTableFiles(path) // They still name lost keys.
			return store, err
		}
		store.lacksManifest = true
		store.tables, err = listTableFiles(path)
	}
	if err != nil {
		return nil, err
	}
	store.SkipReason = "it is empty"
	for current, err := range scanTables(store.tables) {
		switch {
		case err != nil || string(current.key) > consensus.MembershipKey:
			return store, err
		case string(current.key) == consensus.MembershipKey && current.kind == kindValue:
			if membership, err := consensus.DecodeMembership(current.value); err == nil {
				store.membership = membership
			}
		case string(current.key) > consensus.AppliedKey:
		case current.kind == kindGap:
			store.SkipReason = unreadableAppliedReason
		case string(current.key) == consensus.AppliedKey:
			store.SkipReason = unreadableAppliedReason
			if applied, err := consensus.DecodeApplied(current.value); err == nil {
				store.Applied, store.SkipReason = applied, ""
			}
		}
	}
	return store, nil
}

// findLastResorts returns, if there is no other source, the stores with an unreadable applied index whose nodes were furthest
// along. Replaying an entry that one already has could undo a later one, so it must count as being at the end of the log.
func (r *Result) findLastResorts(log protocol.Log) []*Store {
	candidates := slices.DeleteFunc(slices.Clone(r.Stores), func(store *Store) bool { return store.SkipReason != unreadableAppliedReason })
	if len(candidates) == 0 || startsAtGenesis(log) || slices.ContainsFunc(r.Stores, func(store *Store) bool { return store.SkipReason == "" }) {
		return nil
	}
	compareLogs := func(a, b *Store) int {
		return cmp.Or(cmp.Compare(a.ownLog.maxCommitIndex, b.ownLog.maxCommitIndex),
			cmp.Compare(a.ownLog.newest.Term, b.ownLog.newest.Term), cmp.Compare(a.ownLog.newest.Index, b.ownLog.newest.Index))
	}
	newest := slices.MaxFunc(candidates, compareLogs)
	return slices.DeleteFunc(candidates, func(store *Store) bool { return compareLogs(store, newest) != 0 })
}

// newTieError leaves the choice to the operator, because a store lacks the entries that its node had not flushed.
func newTieError(stores []*Store) error {
	var paths []string
	for _, store := range stores {
		paths = append(paths, store.Path)
	}
	return fmt.Errorf("no store has a readable applied index, and these have equal logs, although some may lack the last entries; "+
		"keep one whose node was stopped cleanly, or else the one with the newest table file, and pass --exclude for the others:\n%s",
		strings.Join(paths, "\n"))
}

func startsAtGenesis(log protocol.Log) bool {
	return log.Base == genesisPosition && len(log.Entries) > 0
}

// selectStores skips the stores that log does not lead through, and checks that log ends at the newest known entry.
func (r *Result) selectStores(tree *logTree, log protocol.Log, overrides Overrides) error {
	slices.SortStableFunc(r.Stores, func(a, b *Store) int { return cmp.Compare(a.Applied.Index, b.Applied.Index) })
	hasSource := startsAtGenesis(log)
	for _, store := range r.Stores {
		switch {
		case store.SkipReason != "":
		case !log.Contains(store.Applied):
			store.SkipReason = "no log has all entries that follow it"
		case store.lacksManifest:
			r.Losses = append(r.Losses, fmt.Sprintf("store %s was read without its MANIFEST: if it lacks a table or has an obsolete one, "+
				"keys that no other store holds may be absent or have older values", store.Path))
		}
		hasSource = hasSource || store.SkipReason == ""
	}
	if !hasSource {
		return errors.New("no store of the group is usable, and no log starts at its first entry")
	}
	if last := log.Last(); !last.IsAtLeast(tree.newest) || last.Index < tree.maxCommitIndex {
		loss := fmt.Sprintf("no log has entry %d, so the changes up to entry %d are lost: older values and deleted keys may return",
			last.Index+1, tree.maxIndex)
		return r.addRollback(loss, overrides)
	}
	return nil
}

func (r *Result) addRollback(loss string, overrides Overrides) error {
	if !overrides.AcceptsRollback {
		return fmt.Errorf("%s; add the directories of other replicas, or pass --accept-rollback", loss)
	}
	r.Losses = append(r.Losses, loss)
	return nil
}

func replayLog(ctx context.Context, state *partialState, log protocol.Log, stores []*Store) error {
	state.unknown = &UnknownKeys{}
	if log.Base != genesisPosition {
		state.unknown.AddSpan(machineSpan)
	}
	err := state.machine.LoadState(state.database, state.unknown)
	for index := log.Base.Index; err == nil && index <= log.Last().Index; index++ {
		if index > log.Base.Index {
			err = errors.Join(ctx.Err(), state.replayEntry(log.Entries[index-log.Base.Index-1]))
		}
		for _, store := range stores {
			if err == nil && store.SkipReason == "" && store.Applied.Index == index {
				err = state.mergeStore(ctx, store)
			}
		}
	}
	if reader, ok := state.machine.(interface{ GetHiddenRecordSpan() *wire.Span }); ok && err == nil {
		return state.addHiddenRecords(ctx, stores, reader.GetHiddenRecordSpan())
	}
	return err
}

// checkLogQuorum adds a rollback unless the intact logs intersect every quorum, and so have every committed entry.
func (r *Result) checkLogQuorum(inventories []*consensus.Inventory, overrides Overrides) error {
	isIntact, voters := map[uint64]bool{}, r.Voters
	for _, inventory := range inventories {
		if inventory.HasEntries() && !inventory.IsLogDamaged && slices.Contains(voters, inventory.ReplicaID) {
			isIntact[inventory.ReplicaID] = true
		}
	}
	if 2*len(isIntact) >= len(voters) {
		return nil
	}
	return r.addRollback(fmt.Sprintf("only %d of %d voters have an intact log, so the latest changes may be lost: "+
		"older values and deleted keys may return", len(isIntact), len(voters)), overrides)
}
