package state

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

// The phases of a range move.
const (
	phaseNone       = wire.MovePhase_MOVE_PHASE_NONE
	PhaseExporting  = wire.MovePhase_MOVE_PHASE_EXPORTING
	PhaseFrozen     = wire.MovePhase_MOVE_PHASE_FROZEN
	PhaseReleased   = wire.MovePhase_MOVE_PHASE_RELEASED
	PhasePurged     = wire.MovePhase_MOVE_PHASE_PURGED
	PhaseCanceled   = wire.MovePhase_MOVE_PHASE_CANCELED
	PhaseImporting  = wire.MovePhase_MOVE_PHASE_IMPORTING
	PhaseImported   = wire.MovePhase_MOVE_PHASE_IMPORTED
	PhaseActive     = wire.MovePhase_MOVE_PHASE_ACTIVE
	PhaseDiscarding = wire.MovePhase_MOVE_PHASE_DISCARDING
	PhaseDiscarded  = wire.MovePhase_MOVE_PHASE_DISCARDED
)

// isTransitionAllowed takes phaseNone for a move that the group has not seen. Release and cancellation
// exclude each other, so the source's log decides the outcome of a move.
func isTransitionAllowed(from, to wire.MovePhase) bool {
	switch from {
	case phaseNone:
		return to == PhaseExporting || to == PhaseCanceled || to == PhaseImporting || to == PhaseDiscarding
	case PhaseExporting:
		return to == PhaseFrozen || to == PhaseCanceled
	case PhaseFrozen:
		return to == PhaseReleased || to == PhaseCanceled
	case PhaseReleased:
		return to == PhasePurged
	case PhaseImporting:
		return to == PhaseImporting || to == PhaseDiscarding
	case PhaseImported:
		return to == PhaseActive || to == PhaseDiscarding
	case PhaseDiscarding:
		return to == PhaseDiscarded
	default:
		return false
	}
}

// IsSettled reports whether the group can start another move.
func IsSettled(move *wire.MoveProgress) bool {
	phase := move.GetPhase()
	return phase == phaseNone || phase == PhasePurged || phase == PhaseCanceled || phase == PhaseActive || phase == PhaseDiscarded
}

// IsPurging reports whether the heads of the move's span are garbage.
func IsPurging(move *wire.MoveProgress) bool {
	return move.GetPhase() == PhaseReleased || move.GetPhase() == PhaseDiscarding
}

// IsServingExports reports whether the group is the source of a move that it has not decided.
func IsServingExports(move *wire.MoveProgress) bool {
	return move.GetPhase() == PhaseExporting || move.GetPhase() == PhaseFrozen
}

func (m *Machine) applyMoveStep(entry *wire.IndexEntry) (*wire.StepMoveResponse, error) {
	step, move := entry.MoveStep, m.next.Ownership.Move.CloneVT()
	if !m.next.admitsMoveStep(step) {
		return &wire.StepMoveResponse{}, nil
	}
	if step.Number > move.GetNumber() && IsSettled(move) {
		move = &wire.MoveProgress{Number: step.Number, Span: step.Span}
	}
	if step.Number == move.GetNumber() && isTransitionAllowed(move.GetPhase(), step.Phase) {
		if err := m.enterPhase(entry, move); err != nil {
			return nil, err
		}
	}
	response := &wire.StepMoveResponse{Progress: m.next.Ownership.Move}
	if phase := response.Progress.GetPhase(); phase == PhaseReleased || phase == PhasePurged {
		response.Handover = m.buildHandover()
	}
	return response, nil
}

func (m *Machine) buildHandover() *wire.Handover {
	return &wire.Handover{
		TimeMs:      cmp.Or(m.next.Ownership.Move.GetReleasedAtMs(), m.next.TimeMs),
		LastVersion: m.next.lastVersion, EpochFloor: m.next.EpochFloor,
		TombstoneRuns: m.Tenants.Tombstones.EncodeRuns(),
		RoutesEpoch:   m.next.Ownership.Move.GetRouteChange().GetRoutesEpoch(),
	}
}

func (m *Machine) acceptHandover(handover *wire.Handover) {
	m.next.TimeMs = max(m.next.TimeMs, handover.TimeMs)
	m.next.lastVersion = max(m.next.lastVersion, handover.LastVersion)
	m.next.EpochFloor = max(m.next.EpochFloor, handover.EpochFloor)
	m.Tenants.mergeTombstones(handover.TombstoneRuns)
}

func (m *Machine) enterPhase(entry *wire.IndexEntry, move *wire.MoveProgress) error {
	step, spans := entry.MoveStep, keyspan.Set(m.next.Ownership.Spans)
	if !m.next.HasFeatureLevel(release.FeatureLevel2) {
		// At level 1, a cancellation during a suspension erases the spans. The route repair finds their heads.
		spans = m.next.GetOwnedSpans()
	}
	startsImport := move.Phase == phaseNone && step.Phase == PhaseImporting && !spans.Overlaps(move.Span)
	if startsImport && !step.KeepsStrayHeads || IsPurging(move) { // Only its end can follow a purge.
		if err := m.removeHeads(move.Span); err != nil {
			return err
		}
	}
	if startsImport || IsPurging(move) {
		if err := m.removeHistory(move.Span); err != nil {
			return err
		}
	}
	if move.HasHistory && step.Phase != PhaseImporting && step.Phase != PhaseFrozen {
		m.next.rescanIndex = m.next.AppliedIndex // The sweeps have skipped the span.
	}
	move.Phase = step.Phase
	switch step.Phase {
	case PhaseExporting:
		if !spans.Covers(move.Span) {
			move.Phase = PhaseCanceled
		}
		move.HasHistory = len(m.listHistoryTenants(move.Span)) > 0
	case PhaseReleased:
		spans, move.RouteChange = spans.Remove(move.Span), step.RouteChange
		if entry.ElapsedMs != 0 {
			move.ReleasedAtMs = m.next.TimeMs
		}
		m.deleteRange(store.GetPrefixBounds(store.ChangePrefix))
	case PhaseCanceled:
		m.next.rescanIndex = m.next.AppliedIndex
		m.deleteRange(store.GetPrefixBounds(store.ChangePrefix))
	case PhaseImporting:
		if spans.Overlaps(move.Span) {
			move.Phase = PhaseDiscarded
		} else if step.Chunk != nil && bytes.Equal(step.Chunk.Cursor, move.Cursor) {
			if err := m.importChunk(entry, move); err != nil {
				return err
			}
		}
	case PhaseDiscarding:
		if spans.Overlaps(move.Span) || step.KeepsStrayHeads {
			move.Phase = PhaseDiscarded // It has nothing to remove.
		}
	case PhaseActive:
		spans = spans.Add(move.Span)
		m.acceptHandover(step.Handover)
		m.recordImport(move.Span, step.Handover.RoutesEpoch)
	default:
	}
	return m.saveOwnership(spans, move)
}

func (m *Machine) cancelExport() error {
	return m.enterPhase(&wire.IndexEntry{MoveStep: &wire.StepMoveRequest{Phase: PhaseCanceled}}, m.next.Ownership.Move.CloneVT())
}

// removeHeads finds a head only if the leader that swept span had lost it. An import would make that a live key again.
func (m *Machine) removeHeads(span *wire.Span) error {
	iterator, err := m.next.store.DB.NewIter(nil)
	if err != nil {
		return err
	}
	var keys [][]byte
	err = store.ScanBounds(iterator, store.GetHeadBounds(span), func(key, _ []byte) bool {
		keys = append(keys, bytes.Clone(key[1:]))
		return true
	})
	if err := errors.Join(err, iterator.Close()); err != nil {
		return err
	}
	for key := range m.pendingHeads {
		if keyspan.Contains(span, []byte(key)) {
			keys = append(keys, []byte(key))
		}
	}
	slices.SortFunc(keys, bytes.Compare) // The journal record has the changed tenants in this order.
	for _, key := range keys {
		head, err := m.readHead(key)
		if err != nil {
			return err
		}
		m.replaceHead(key, store.ParseHeadSummary(head), nil)
	}
	return nil
}

func (m *Machine) importChunk(entry *wire.IndexEntry, move *wire.MoveProgress) error {
	chunk, elapsedMs := entry.MoveStep.Chunk, m.next.GetElapsedMs()
	shiftMs := elapsedMs - cmp.Or(chunk.ElapsedMs, elapsedMs) // from the source's elapsed time to this group's
	if err := m.importHistory(chunk, move); err != nil {
		return err
	}
	for position, key := range chunk.Keys {
		if !keyspan.Contains(move.Span, key) {
			continue
		}
		previous, err := m.readReplaced(entry, position, key, store.ParseHeadSummary(chunk.Heads[position]))
		if err != nil {
			return err
		}
		head := store.ShiftElapsedExpiry(chunk.Heads[position], shiftMs)
		// The sweeper relies on every new expiry being in the future, or on a rescan.
		if !move.HasHistory && m.next.hasExpired(key, store.ParseExpiry(head)) || m.Tenants.IsDeleted(store.GetTenantID(key)) {
			head = nil
		}
		m.replaceHead(key, previous, head)
	}
	for record := range parseResultRecords(chunk.Results) {
		// Results would otherwise multiply when ranges move back and forth. Format 1 stored the duplicates.
		stored, isFound := m.results.find(record.id, elapsedMs)
		if record.keepUntilMs += shiftMs; isFound && record.keepUntilMs >= elapsedMs {
			record.mergePendingCount(stored)
		}
		isDuplicate := isFound && stored.Outcome == record.Outcome && stored.fingerprint == record.fingerprint && chunk.ElapsedMs != 0
		if record.keepUntilMs >= elapsedMs && (!isDuplicate || record.keepUntilMs > stored.keepUntilMs) {
			m.results.add(record)
		}
	}
	move.Cursor = chunk.NextCursor
	if chunk.IsFinal {
		move.Phase = PhaseImported
	}
	return nil
}

func (m *Machine) saveOwnership(spans keyspan.Set, move *wire.MoveProgress) error {
	// The copy keeps the state from retaining a whole log entry.
	m.next.Ownership = (&wire.Ownership{
		FormatVersion: FormatVersion, Spans: spans, Move: move, Recovery: m.next.Ownership.Recovery, FeatureLevel: m.next.Ownership.FeatureLevel,
		Imports: m.next.Ownership.Imports, RoutesEpochFloor: m.next.Ownership.RoutesEpochFloor, Migration: m.next.Ownership.Migration,
		FingerprintKey: m.next.Ownership.FingerprintKey,
	}).CloneVT()
	discardNextSpan(m.next.Ownership)
	encoded, err := m.next.Ownership.MarshalVT()
	if err == nil {
		m.set([]byte{store.OwnershipPrefix}, encoded)
	}
	return err
}
