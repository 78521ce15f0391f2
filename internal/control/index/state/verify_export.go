package state

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

// VerifyChunk skips the keys that have a change record from after the export, because a later chunk has them.
func (m *Machine) VerifyChunk(read *Snapshot, number uint64, chunk *wire.MoveChunk) error {
	move, err := read.getExportedMove(number)
	if err != nil {
		return err
	}
	exported := map[string][]byte{}
	if err := read.visitCoveredKeys(move.Span, chunk, func(key []byte) { exported[string(key)] = nil }); err != nil {
		return err
	}
	for position, key := range chunk.Keys {
		exported[string(key)] = chunk.Heads[position]
	}
	var keys [][]byte
	var indexes []int
	for index, key := range slices.Sorted(maps.Keys(exported)) {
		keys, indexes = append(keys, []byte(key)), append(indexes, index)
	}
	heads := make([][]byte, len(keys))
	if err := read.readHeads(keys, heads, indexes); err != nil {
		return err
	}
	changedKeys, laterRecordKeys := map[string]bool{}, map[string]bool{}
	laterChanges := store.GetPrefixBounds(store.ChangePrefix)
	laterChanges.Lower = store.AppendNumberedKey(nil, store.ChangePrefix, chunk.AppliedIndex+1, 0)
	if err := read.scan(laterChanges, func(databaseKey, change []byte) bool {
		if isRecordChange(databaseKey) {
			laterRecordKeys[string(databaseKey[changedRecordKeyOffset:])] = true
		} else {
			changedKeys[string(change[ResultRecordSize:])] = true
		}
		return true
	}); err != nil {
		return err
	}
	for index, key := range keys {
		head := exported[string(key)]
		// A sweep leaves no change record. The target drops such a head by the same rule.
		isSwept := len(heads[index]) == 0 && (read.hasExpired(key, store.ParseExpiry(head)) || m.Tenants.lockAndCheckDeleted(store.GetTenantID(key)))
		if !bytes.Equal(head, heads[index]) && !changedKeys[string(key)] && !isSwept {
			return rpc.Errorf(rpc.CodeInvalid, "a replica is damaged: node %d exported version %d of index key %x, and another has a different head of version %d",
				chunk.ExporterNodeId, store.ParseHeadSummary(head).Version, key, store.ParseHeadSummary(heads[index]).Version)
		}
	}
	if move.HasHistory {
		return m.verifyHistory(read, move.Span, chunk, laterRecordKeys)
	}
	return nil
}

// visitCoveredKeys visits the keys of the heads and change records that lie between the chunk's cursors.
func (s *Snapshot) visitCoveredKeys(span *wire.Span, chunk *wire.MoveChunk, visit func(key []byte)) error {
	return errors.Join(
		s.scanCovered(section{Bounds: store.GetHeadBounds(span)}, chunk, func(databaseKey, _ []byte) { visit(databaseKey[1:]) }),
		s.scanCovered(changeSection, chunk, func(databaseKey, change []byte) {
			if !isRecordChange(databaseKey) {
				visit(change[ResultRecordSize:])
			}
		}),
	)
}

// scanCovered visits the records of a section that lie between the chunk's cursors.
func (s *Snapshot) scanCovered(scanned section, chunk *wire.MoveChunk, visit func(databaseKey, value []byte)) error {
	end := chunk.NextCursor
	if chunk.IsCaughtUp {
		end = store.AppendNumberedKey(nil, store.ChangePrefix, chunk.AppliedIndex+1, 0)
	}
	return s.scan(scanned.clipSection(chunk.Cursor, end), func(databaseKey, value []byte) bool {
		visit(databaseKey, value)
		return true
	})
}
