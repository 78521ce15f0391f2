package state

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

// These keep the import of one chunk from delaying the target's writes by more than a few milliseconds.
const (
	MaxChunkKeyCount = 1024
	maxChunkBytes    = 512 << 10
	// On a slow link, larger entries delay the heartbeats of the target until it elects another leader.
	maxInitialChunkBytes = 128 << 10
)

func (s *Snapshot) getExportedMove(number uint64) (*wire.MoveProgress, error) {
	move := s.Ownership.Move
	if move.GetNumber() != number || !IsServingExports(move) {
		return nil, rpc.Errorf(rpc.CodeInvalid, "cannot export move %d: the group has move %d in phase %s", number, move.GetNumber(), move.GetPhase())
	}
	return move, nil
}

// section is a part of an export. A cursor in it is tag, followed by a database key.
type section struct {
	tag []byte
	store.Bounds
}

var changeSection = section{Bounds: store.GetPrefixBounds(store.ChangePrefix)}

// clipSection returns the database keys between two cursors. An end of nil is no limit.
func (s section) clipSection(start, end []byte) store.Bounds {
	lower, upper := slices.MaxFunc([][]byte{slices.Concat(s.tag, s.Lower), start}, bytes.Compare), keyspan.MinEnd(slices.Concat(s.tag, s.Upper), end)
	if bytes.Compare(lower, upper) >= 0 {
		return store.Bounds{}
	}
	return store.Bounds{Lower: lower[len(s.tag):], Upper: upper[len(s.tag):]}
}

// ExportChunk continues a scan of the span's histories, heads and history records, then of the stored results, and then
// of the change log. Every write since the move began is in the change log, so the chunks need not share a snapshot.
func (s *Snapshot) ExportChunk(request *wire.ExportMoveRequest, nodeID uint32, clock clocks.Reading) (*wire.MoveChunk, error) {
	move, err := s.getExportedMove(request.Number)
	if err != nil {
		return nil, err
	}
	chunk := &wire.MoveChunk{Cursor: request.Cursor, NextCursor: request.Cursor, IsCaughtUp: true}
	chunk.TimeMs, chunk.ElapsedMs = max(clock.NowMs, s.TimeMs), clock.ElapsedMs
	chunk.AppliedIndex, chunk.ExporterNodeId = s.AppliedIndex, nodeID
	e := &exporter{snapshot: s, span: move.Span, chunk: chunk}
	if move.HasHistory {
		e.scanSection(getHistorySection(move.Span), maxInitialChunkBytes, e.addHistory)
	}
	e.scanSection(section{Bounds: store.GetHeadBounds(move.Span)}, maxInitialChunkBytes, e.addHead)
	if move.HasHistory {
		e.scanSection(getRecordSection(move.Span), maxInitialChunkBytes, e.addRecord)
	}
	e.scanSection(section{Bounds: store.GetPrefixBounds(store.ResultPrefix)}, maxInitialChunkBytes, e.addResults)
	e.scanSection(changeSection, maxChunkBytes, e.addChange)
	if err := cmp.Or(e.err, e.decodeErr, e.addChangedRecords()); err != nil {
		return nil, err
	}
	chunk.IsFinal = chunk.IsCaughtUp && move.Phase == PhaseFrozen
	return chunk, s.readHeads(chunk.Keys, chunk.Heads, e.changedIndexes)
}

type exporter struct {
	snapshot *Snapshot
	span     *wire.Span
	chunk    *wire.MoveChunk
	copies   store.Arena
	// changedIndexes are the positions in chunk.Keys whose heads must still be read.
	changedIndexes []int
	// changedRecordKeys are the database keys of the history records that must still be read.
	changedRecordKeys [][]byte
	scannedBytes      int
	err, decodeErr    error
}

func (e *exporter) scanSection(scanned section, maxBytes int, add func(key, value []byte)) {
	if e.err != nil || !e.chunk.IsCaughtUp {
		return
	}
	cursor := bytes.Clone(slices.MaxFunc([][]byte{slices.Concat(scanned.tag, scanned.Lower), e.chunk.NextCursor}, bytes.Compare))
	e.err = e.snapshot.scan(scanned.clipSection(cursor, nil), func(key, value []byte) bool {
		if len(e.chunk.Keys)+len(e.chunk.HistoryRecords)+len(e.changedRecordKeys) >= MaxChunkKeyCount || e.scannedBytes >= maxBytes {
			e.chunk.IsCaughtUp = false
			return false
		}
		add(key, value)
		e.scannedBytes += len(key) + len(value)
		cursor = append(append(append(cursor[:0], scanned.tag...), key...), 0)
		return true
	})
	e.chunk.NextCursor = cursor
}

func (e *exporter) addHead(key, record []byte) {
	head := e.snapshot.codec.Decode(key[1:], record)
	e.chunk.Keys, e.chunk.Heads = append(e.chunk.Keys, e.copies.Clone(key[1:])), append(e.chunk.Heads, e.copies.Clone(head))
}

// addResults selects by tenant, because results do not store their keys. A result is true in any group.
func (e *exporter) addResults(_, packed []byte) {
	for record := range parseResultRecords(packed) {
		if record.keepUntilMs >= e.chunk.ElapsedMs && keyspan.Overlaps(e.span, keyspan.ForTenant(record.tenantID)) {
			e.chunk.Results = record.appendTo(e.chunk.Results)
		}
	}
}

func (e *exporter) addChange(databaseKey, change []byte) {
	if isRecordChange(databaseKey) {
		e.changedRecordKeys = append(e.changedRecordKeys, e.copies.Clone(databaseKey[changedRecordKeyOffset:]))
		return
	}
	e.chunk.Results = append(e.chunk.Results, change[:ResultRecordSize]...)
	e.changedIndexes = append(e.changedIndexes, len(e.chunk.Keys))
	e.chunk.Keys, e.chunk.Heads = append(e.chunk.Keys, e.copies.Clone(change[ResultRecordSize:])), append(e.chunk.Heads, nil)
}
