package salvage

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
)

// machineSpan has the keys of a state machine.
var machineSpan = &wire.Span{Start: []byte{consensus.ReservedKeyPrefix + 1}}

// partialState is the state of a group at one log index. Its database may hold outdated values of unknown keys.
type partialState struct {
	database    *pebble.DB
	machine     Machine
	unknown     *UnknownKeys
	mergedPaths []string
}

// replayEntry applies entry if the result does not depend on unknown keys.
func (s *partialState) replayEntry(entry *pb.Entry) error {
	if derived, ok := s.machine.(interface{ InvalidateDerived() }); ok && consensus.IsRebuild(entry) {
		derived.InvalidateDerived()
	}
	if !consensus.IsProposal(entry) {
		return nil
	}
	batch := s.database.NewBatch()
	defer batch.Close()
	commitBatch := func() error {
		for reader := batch.Reader(); ; {
			kind, key, _, hasRecord, err := reader.Next()
			if !hasRecord {
				return errors.Join(err, batch.Commit(pebble.NoSync))
			}
			if kind != pebble.InternalKeyKindRangeDelete {
				s.unknown.setKey(key, false)
			}
		}
	}
	return s.machine.ReplayEntry(batch, consensus.Entry{Index: entry.GetIndex(), Data: entry.GetData()}, commitBatch)
}

// mergeStore takes the unknown keys from a store at the same log index, and requires that it agrees on the others.
func (s *partialState) mergeStore(ctx context.Context, store *Store) (err error) {
	own, err := s.database.NewIter(nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, own.Close()) }()
	own.First()
	unreadable := &UnknownKeys{}
	mergeAbsentKeys := func(end []byte) (err error) {
		for ; err == nil && own.Valid() && keyspan.IsBeforeEnd(own.Key(), end); own.Next() {
			if !unreadable.Contains(own.Key()) {
				err = s.mergeRecord(store, own, &record{kind: kindDeletion, key: own.Key()})
			}
		}
		return err
	}
	for current, err := range scanTables(store.tables) {
		switch {
		case err != nil:
		case current.kind == kindGap:
			unreadable.spans = unreadable.spans.Add(&wire.Span{Start: current.key, End: current.end})
		case keyspan.Contains(machineSpan, current.key):
			err = errors.Join(ctx.Err(), mergeAbsentKeys(current.key), s.mergeRecord(store, own, current))
			unreadable.setKey(current.key, false)
			if own.Valid() && bytes.Equal(own.Key(), current.key) {
				own.Next()
			}
		}
		if err != nil {
			return err
		}
	}
	if err := mergeAbsentKeys(nil); err != nil {
		return err
	}
	s.unknown, s.mergedPaths = s.unknown.intersect(unreadable), append(s.mergedPaths, store.Path)
	store.GapCount = len(unreadable.spans)
	return s.machine.LoadState(s.database, s.unknown)
}

// mergeRecord takes an iterator at the first key of the database that is not before the record's.
func (s *partialState) mergeRecord(store *Store, own *pebble.Iterator, merged *record) error {
	isPresent := own.Valid() && bytes.Equal(own.Key(), merged.key)
	switch {
	case isPresent == (merged.kind == kindValue) && (!isPresent || bytes.Equal(own.Value(), merged.value)):
		return nil
	case !s.unknown.Contains(merged.key):
		return fmt.Errorf("store %s contradicts the log and the stores %v at database key %x; exclude the store that is wrong, "+
			"such as one that a scrub has replaced", store.Path, s.mergedPaths, merged.key)
	case merged.kind == kindValue:
		return s.database.Set(merged.key, merged.value, pebble.NoSync)
	}
	return s.database.Delete(merged.key, pebble.NoSync)
}

// addHiddenRecords gives each unknown key of span its last readable value. The key stays unknown.
func (s *partialState) addHiddenRecords(ctx context.Context, stores []*Store, span *wire.Span) error {
	for _, store := range stores {
		if store.SkipReason != "" || !s.unknown.GetSpans().Overlaps(span) {
			continue
		}
		for current, err := range scanReadable(store.tables, true) {
			switch err = errors.Join(err, ctx.Err()); {
			case err != nil || !keyspan.Contains(span, current.key) || !s.unknown.Contains(current.key):
			case current.kind == kindValue:
				err = s.database.Set(current.key, current.value, pebble.NoSync)
			case current.kind == kindDeletion:
				err = s.database.Delete(current.key, pebble.NoSync)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
