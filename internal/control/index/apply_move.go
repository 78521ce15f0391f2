package index

import (
	"bytes"
	"cmp"

	"github.com/corvane/certkv/internal/keyspan"
	"github.com/corvane/certkv/internal/wire"
)

const (
	phaseNone       = wire.MovePhase_MOVE_PHASE_NONE
	phaseExporting  = wire.MovePhase_MOVE_PHASE_EXPORTING
	phaseFrozen     = wire.MovePhase_MOVE_PHASE_FROZEN
	phaseReleased   = wire.MovePhase_MOVE_PHASE_RELEASED
	phasePurged     = wire.MovePhase_MOVE_PHASE_PURGED
	phaseCanceled   = wire.MovePhase_MOVE_PHASE_CANCELED
	phaseImporting  = wire.MovePhase_MOVE_PHASE_IMPORTING
	phaseImported   = wire.MovePhase_MOVE_PHASE_IMPORTED
	phaseActive     = wire.MovePhase_MOVE_PHASE_ACTIVE
	phaseDiscarding = wire.MovePhase_MOVE_PHASE_DISCARDING
	phaseDiscarded  = wire.MovePhase_MOVE_PHASE_DISCARDED
)

// isTransitionAllowed takes phaseNone for a move that the group has not seen. Release and cancellation
// exclude each other, so the source's log decides the outcome of a move.
func isTransitionAllowed(from, to wire.MovePhase) bool {
	switch from {
	case phaseNone:
		return to == phaseExporting || to == phaseCanceled || to == phaseImporting || to == phaseDiscarding
	case phaseExporting:
		return to == phaseFrozen || to == phaseCanceled
	case phaseFrozen:
		return to == phaseReleased || to == phaseCanceled
	case phaseReleased:
		return to == phasePurged
	case phaseImporting:
		return to == phaseImporting || to == phaseDiscarding
	case phaseImported:
		return to == phaseActive || to == phaseDiscarding
	case phaseDiscarding:
		return to == phaseDiscarded
	default:
		return false
	}
}

func isSettled(move *wire.MoveProgress) bool {
	phase := move.GetPhase()
	return phase == phaseNone || phase == phasePurged || phase == phaseCanceled || phase == phaseActive || phase == phaseDiscarded
}

// isPurging reports whether the heads of the move's span are garbage.
func isPurging(move *wire.MoveProgress) bool {
	return move.GetPhase() == phaseReleased || move.GetPhase() == phaseDiscarding
}

// isServingExports reports whether the group is the source of a move that it has not decided.
func isServingExports(move *wire.MoveProgress) bool {
	return move.GetPhase() == phaseExporting || move.GetPhase() == phaseFrozen
}

func (m *machine) applyMoveStep(entry *wire.IndexEntry) (*wire.StepMoveResponse, error) {
	step, move := entry.MoveStep, m.next.ownership.Move.CloneVT()
	if !m.next.admitsMoveStep(step) {
		return &wire.StepMoveResponse{}, nil
	}
	if step.Number > move.GetNumber() && isSettled(move) {
		move = &wire.MoveProgress{Number: step.Number, Span: step.Span}
	}
	if step.Number == move.GetNumber() && isTransitionAllowed(move.GetPhase(), step.Phase) {
		if err := m.enterPhase(entry, move); err != nil {
			return nil, err
		}
	}
	response := &wire.StepMoveResponse{Progress: m.next.ownership.Move}
	if phase := response.Progress.GetPhase(); phase == phaseReleased || phase == phasePurged {
		response.Handover = m.buildHandover()
	}
	return response, nil
}

func (m *machine) buildHandover() *wire.Handover {
	return &wire.Handover{
		TimeMs:      cmp.Or(m.next.ownership.Move.GetReleasedAtMs(), m.next.timeMs),
		LastVersion: m.next.lastVersion, EpochFloor: m.next.epochFloor,
		TombstoneRuns: m.tenants.tombstones.encodeRuns(),
	}
}

func (m *machine) acceptHandover(handover *wire.Handover) {
	m.next.timeMs = max(m.next.timeMs, handover.TimeMs)
	m.next.lastVersion = max(m.next.lastVersion, handover.LastVersion)
	m.next.epochFloor = max(m.next.epochFloor, handover.EpochFloor)
	m.tenants.mergeTombstones(handover.TombstoneRuns)
}

func (m *machine) enterPhase(entry *wire.IndexEntry, move *wire.MoveProgress) error {
	step, spans := entry.MoveStep, m.next.getOwnedSpans()
	move.Phase = step.Phase
	switch step.Phase {
	case phaseExporting:
		if !spans.Covers(move.Span) {
			move.Phase = phaseCanceled
		}
	case phaseReleased:
		spans = spans.Remove(move.Span)
		if entry.ElapsedMs != 0 {
			move.ReleasedAtMs = m.next.timeMs
		}
		m.deleteRange(getPrefixBounds(changePrefix))
	case phaseCanceled:
		m.next.rescanIndex = m.next.appliedIndex
		m.deleteRange(getPrefixBounds(changePrefix))
	case phaseImporting:
		if spans.Overlaps(move.Span) {
			move.Phase = phaseDiscarded
		} else if step.Chunk != nil && bytes.Equal(step.Chunk.Cursor, move.Cursor) {
			if err := m.importChunk(entry, move); err != nil {
				return err
			}
		}
	case phaseDiscarding:
		if spans.Overlaps(move.Span) {
			move.Phase = phaseDiscarded // It imported nothing.
		}
	case phaseActive:
		spans = spans.Add(move.Span)
		m.acceptHandover(step.Handover)
	default:
	}
	return m.saveOwnership(spans, move)
}

func (m *machine) importChunk(entry *wire.IndexEntry, move *wire.MoveProgress) error {
	chunk, elapsedMs := entry.MoveStep.Chunk, m.next.getElapsedMs()
	shiftMs := elapsedMs - cmp.Or(chunk.ElapsedMs, elapsedMs) // from the source's elapsed time to this group's
	for position, key := range chunk.Keys {
		if !keyspan.Contains(move.Span, key) {
			continue
		}
		previous, err := m.readReplaced(entry, position, key, chunk.Heads[position])
		if err != nil {
			return err
		}
		head := shiftElapsedExpiry(chunk.Heads[position], shiftMs)
		// The sweeper relies on every new expiry being in the future.
		if m.next.hasExpired(key, parseExpiry(head)) || m.tenants.isDeleted(getTenantID(key)) {
			head = nil
		}
		m.replaceHead(key, previous, head)
	}
	for record := range parseResultRecords(chunk.Results) {
		// Results would otherwise multiply when ranges move back and forth. Format 1 stored the duplicates.
		stored, isFound := m.results.find(record.id, elapsedMs)
		isDuplicate := isFound && stored.outcome == record.outcome && stored.fingerprint == record.fingerprint && chunk.ElapsedMs != 0
		if record.keepUntilMs += shiftMs; record.keepUntilMs >= elapsedMs && (!isDuplicate || record.keepUntilMs > stored.keepUntilMs) {
			m.results.add(record)
		}
	}
	move.Cursor = chunk.NextCursor
	if chunk.IsFinal {
		move.Phase = phaseImported
	}
	return nil
}

func (m *machine) saveOwnership(spans keyspan.Set, move *wire.MoveProgress) error {
	// The copy keeps the state from retaining a whole log entry.
	m.next.ownership = (&wire.Ownership{FormatVersion: formatVersion, Spans: spans, Move: move, Recovery: m.next.ownership.Recovery}).CloneVT()
	discardNextSpan(m.next.ownership)
	encoded, err := m.next.ownership.MarshalVT()
	if err == nil {
		m.set([]byte{ownershipPrefix}, encoded)
	}
	return err
}
