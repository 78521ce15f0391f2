package index

import (
	"bytes"
	"slices"

	"github.com/corvane/certkv/internal/keyspan"
	"github.com/corvane/certkv/internal/rpc"
	"github.com/corvane/certkv/internal/wire"
)

const (
	// These keep the import of one chunk from delaying the target's writes by more than a few milliseconds.
	maxChunkKeyCount = 1024
	maxChunkBytes    = 512 << 10
	// The change log must be copied faster than it grows, but the heads need not.
	maxChunkHeadCount = 256
)

// StepMove serves wire.StepMove.
func (s *Service) StepMove(request *wire.StepMoveRequest, reply func(*wire.StepMoveResponse, error)) {
	g, _, err := s.getLedGroup(request.GroupId)
	if err == nil {
		err = checkMoveStep(request)
	}
	if err == nil && request.Chunk != nil {
		err = g.checkSourceTime(request.Chunk.TimeMs)
	}
	if err != nil {
		reply(nil, err)
		return
	}
	g.maintainer.recordMoveActivity()
	s.listWorkers.submit(job{fail: func(err error) { reply(nil, err) }, run: func() {
		entry := &wire.IndexEntry{MoveStep: request}
		g.attachPreviousHeads(entry, request.Chunk.GetKeys(), false)
		g.propose(entry, func(result any, err error) {
			response, _ := result.(*wire.StepMoveResponse)
			if isPurging(response.GetProgress()) {
				g.maintainer.task.Schedule(purgeInterval)
			}
			reply(response, err)
		})
	}})
}

func checkMoveStep(step *wire.StepMoveRequest) error {
	chunk := step.Chunk
	switch {
	case step.Number == 0 || step.Span == nil || !keyspan.IsBeforeEnd(step.Span.Start, step.Span.End):
		return rpc.Errorf(rpc.CodeInvalid, "move has number %d and span %v, expected a positive number and a span that is not empty", step.Number, step.Span)
	case step.Phase == phasePurged || step.Phase == phaseDiscarded:
		return rpc.Errorf(rpc.CodeInvalid, "only the group itself enters phase %s", step.Phase)
	case step.Phase == phaseActive && step.Handover == nil:
		return rpc.Errorf(rpc.CodeInvalid, "phase %s requires a handover", step.Phase)
	case len(chunk.GetKeys()) != len(chunk.GetHeads()) || len(chunk.GetResults())%resultRecordSize != 0:
		return rpc.Errorf(rpc.CodeInvalid, "chunk has %d keys, %d heads and %d bytes of results", len(chunk.Keys), len(chunk.Heads), len(chunk.Results))
	}
	if err := wire.CheckKnownHeads(chunk.GetHeads()...); err != nil {
		return rpc.Errorf(rpc.CodeInvalid, "%v", err)
	}
	return checkKeys(chunk.GetKeys()...)
}

// checkSourceTime keeps the wrong time of one group from expiring the keys of the other.
func (g *group) checkSourceTime(timeMs int64) error {
	clock, err := g.readClock()
	if differenceMs := timeMs - max(clock.nowMs, g.machine.getState().timeMs); err == nil && !isWithin(differenceMs, maxImmediateStepMs) {
		return rpc.Errorf(rpc.CodeInvalid, "the source's time differs from that of group %d by %d ms; the limit is %d",
			g.id, differenceMs, maxImmediateStepMs)
	}
	return err
}

// ExportMove serves wire.ExportMove. It fails with rpc.CodeInvalid once the move is decided.
func (s *Service) ExportMove(request *wire.ExportMoveRequest, reply func(*wire.MoveChunk, error)) {
	g, status, err := s.getLedGroup(request.GroupId)
	if err != nil {
		reply(nil, err)
		return
	}
	g.maintainer.recordMoveActivity()
	serveAfterBarrier(g, s.listWorkers, func(read *snapshot) (*wire.MoveChunk, error) {
		clock, err := g.readClock()
		if err != nil {
			return nil, err
		}
		return read.exportChunk(request, status.LeaderNode, clock)
	}, reply)
}

func (s *snapshot) getExportedMove(number uint64) (*wire.MoveProgress, error) {
	move := s.ownership.Move
	if move.GetNumber() != number || !isServingExports(move) {
		return nil, rpc.Errorf(rpc.CodeInvalid, "cannot export move %d: the group has move %d in phase %s", number, move.GetNumber(), move.GetPhase())
	}
	return move, nil
}

// exportChunk continues a scan of the span's heads, then of the stored results, and then of the change
// log. Every write since the move began is in the change log, so the chunks need not share a snapshot.
func (s *snapshot) exportChunk(request *wire.ExportMoveRequest, nodeID uint32, clock clockReading) (*wire.MoveChunk, error) {
	move, err := s.getExportedMove(request.Number)
	if err != nil {
		return nil, err
	}
	chunk := &wire.MoveChunk{Cursor: request.Cursor, NextCursor: request.Cursor, IsCaughtUp: true}
	chunk.TimeMs, chunk.ElapsedMs = max(clock.nowMs, s.timeMs), clock.elapsedMs
	chunk.AppliedIndex, chunk.ExporterNodeId = s.appliedIndex, nodeID
	e := &exporter{snapshot: s, span: move.Span, chunk: chunk}
	e.scanSection(getHeadBounds(move.Span), maxChunkHeadCount, e.addHead)
	e.scanSection(getPrefixBounds(resultPrefix), maxChunkKeyCount, e.addResults)
	e.scanSection(getPrefixBounds(changePrefix), maxChunkKeyCount, e.addChange)
	if e.err != nil {
		return nil, e.err
	}
	chunk.IsFinal = chunk.IsCaughtUp && move.Phase == phaseFrozen
	return chunk, s.readHeads(chunk.Keys, chunk.Heads, e.changedIndexes)
}

// HasMoreHeads reports whether the export that follows chunk continues with the span's heads.
func HasMoreHeads(chunk *wire.MoveChunk) bool {
	return !chunk.IsCaughtUp && bytes.HasPrefix(chunk.NextCursor, []byte{headPrefix})
}

type exporter struct {
	snapshot *snapshot
	span     *wire.Span
	chunk    *wire.MoveChunk
	copies   arena
	// changedIndexes are the positions in chunk.Keys whose heads must still be read.
	changedIndexes []int
	scannedBytes   int
	err            error
}

func (e *exporter) scanSection(section bounds, maxKeyCount int, add func(key, value []byte)) {
	if e.err != nil || !e.chunk.IsCaughtUp {
		return
	}
	section.lower = slices.MaxFunc([][]byte{section.lower, e.chunk.NextCursor}, bytes.Compare)
	cursor := bytes.Clone(section.lower)
	e.err = e.snapshot.scan(section, func(key, value []byte) bool {
		if len(e.chunk.Keys) >= maxKeyCount || e.scannedBytes >= maxChunkBytes {
			e.chunk.IsCaughtUp = false
			return false
		}
		add(key, value)
		e.scannedBytes += len(key) + len(value)
		cursor = append(append(cursor[:0], key...), 0)
		return true
	})
	e.chunk.NextCursor = cursor
}

func (e *exporter) addHead(key, head []byte) {
	e.chunk.Keys, e.chunk.Heads = append(e.chunk.Keys, e.copies.clone(key[1:])), append(e.chunk.Heads, e.copies.clone(head))
}

// addResults selects by tenant, because results do not store their keys. A result is true in any group.
func (e *exporter) addResults(_, packed []byte) {
	for record := range parseResultRecords(packed) {
		if record.keepUntilMs >= e.chunk.ElapsedMs && keyspan.Overlaps(e.span, keyspan.ForTenant(record.tenantID)) {
			e.chunk.Results = record.appendTo(e.chunk.Results)
		}
	}
}

func (e *exporter) addChange(_, change []byte) {
	e.chunk.Results = append(e.chunk.Results, change[:resultRecordSize]...)
	e.changedIndexes = append(e.changedIndexes, len(e.chunk.Keys))
	e.chunk.Keys, e.chunk.Heads = append(e.chunk.Keys, e.copies.clone(change[resultRecordSize:])), append(e.chunk.Heads, nil)
}
