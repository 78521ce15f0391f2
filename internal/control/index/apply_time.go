package index

import "github.com/corvane/certkv/internal/wire"

// applyTime precedes the entry's command.
func (m *machine) applyTime(entry *wire.IndexEntry) error {
	previousOffsetMs := m.next.timeMs - m.next.getElapsedMs()
	// While group time stays at rewind_from_ms, no head that has expired by then can be added. So none returns.
	isRewind := entry.TimeMs != 0 && entry.TimeMs < m.next.timeMs && entry.RewindFromMs == m.next.timeMs
	if isRewind {
		m.next.timeMs, m.next.rescanIndex = entry.TimeMs, m.next.appliedIndex
	}
	m.next.timeMs = max(m.next.timeMs, entry.TimeMs)
	m.next.stampedElapsedMs = max(m.next.stampedElapsedMs, entry.ElapsedMs)
	if entry.AcceptedClock != nil {
		m.next.acceptedClock = entry.AcceptedClock
		encoded, err := entry.AcceptedClock.MarshalVT()
		if err != nil {
			return err
		}
		m.set([]byte{acceptedClockPrefix}, encoded)
	}
	// The target compared its time with that of each chunk, and will take over the time of the release.
	isStep := isRewind || m.next.timeMs-m.next.getElapsedMs() > previousOffsetMs+maxImmediateStepMs
	if move := m.next.ownership.Move; isStep && isServingExports(move) {
		return m.enterPhase(&wire.IndexEntry{MoveStep: &wire.StepMoveRequest{Phase: phaseCanceled}}, move.CloneVT())
	}
	return nil
}

func (m *machine) loadAcceptedClock(_, value []byte) error {
	m.next.acceptedClock = &wire.AcceptedClock{}
	return wire.DecodeKnown(m.next.acceptedClock, value)
}

// isWriteUndecided reports whether the result of write depends on which of the entry's times is true.
func (m *machine) isWriteUndecided(entry *wire.IndexEntry, write *wire.LoggedWrite, previous identity) bool {
	clock := clockReading{m.next.timeMs, entry.LatestTimeMs, entry.ElapsedMs}
	needsRewind := entry.LatestTimeMs != 0 && write.ExpiresAtMs > entry.TimeMs && write.ExpiresAtMs <= m.next.timeMs
	return needsRewind || write.Condition != nil && clock.isUndecided(previous.expiry)
}

// computeExpiry counts a TTL from the latest time that may be true, so that it cannot end early, and from elapsed
// time, so that it also ends if the clocks were ahead.
func (m *machine) computeExpiry(entry *wire.IndexEntry, write *wire.LoggedWrite) expiry {
	if write.TtlMs == 0 {
		return expiry{expiresAtMs: write.ExpiresAtMs}
	}
	computed := expiry{expiresAtMs: max(m.next.timeMs, entry.LatestTimeMs) + write.TtlMs}
	if entry.ElapsedMs != 0 {
		computed.elapsedExpiryMs = m.next.getElapsedMs() + write.TtlMs
	}
	return computed
}

// hasExpired is the sweeper's test. The elapsed expiry of an exported key waits, because its copy would outlive it.
func (s *state) hasExpired(key []byte, head expiry) bool {
	return isExpired(head.expiresAtMs, s.timeMs) ||
		isExpired(head.elapsedExpiryMs, s.getElapsedMs()) && !s.isMoving(key, phaseExporting) && !s.isMoving(key, phaseFrozen)
}
