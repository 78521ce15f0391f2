package state

import (
	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

// applyTime precedes the entry's command.
func (m *Machine) applyTime(entry *wire.IndexEntry) error {
	previousOffsetMs := m.next.TimeMs - m.next.GetElapsedMs()
	// While group time stays at rewind_from_ms, no head that has expired by then can be added. So none returns.
	isRewind := entry.TimeMs != 0 && entry.TimeMs < m.next.TimeMs && entry.RewindFromMs == m.next.TimeMs && !m.next.hasMovingHistory()
	if isRewind {
		if m.next.HasFeatureLevel(release.FeatureLevel3) {
			m.recordRewind(m.next.TimeMs)
		}
		m.next.TimeMs, m.next.rescanIndex = entry.TimeMs, m.next.AppliedIndex
	}
	m.next.TimeMs = max(m.next.TimeMs, entry.TimeMs)
	m.next.stampedElapsed = newRedundantTime(max(m.next.stampedElapsed.getMs(), entry.ElapsedMs))
	if entry.AcceptedClock != nil {
		m.next.AcceptedClock = entry.AcceptedClock
		encoded, err := entry.AcceptedClock.MarshalVT()
		if err != nil {
			return err
		}
		m.set([]byte{store.AcceptedClockPrefix}, encoded)
	}
	// The target compared its time with that of each chunk, and will take over the time of the release.
	isStep := isRewind || m.next.TimeMs-m.next.GetElapsedMs() > previousOffsetMs+clocks.MaxImmediateStepMs
	if isStep && IsServingExports(m.next.Ownership.Move) {
		return m.cancelExport()
	}
	return nil
}

func (m *Machine) loadAcceptedClock(_, value []byte) error {
	m.next.AcceptedClock = &wire.AcceptedClock{}
	return wire.DecodeKnown(m.next.AcceptedClock, value)
}

// isWriteUndecided reports whether the result of mutation depends on which of the entry's times is true.
func (m *Machine) isWriteUndecided(entry *wire.IndexEntry, mutation *wire.Mutation, previous store.HeadSummary) bool {
	ttlMs, expiresAtMs := mutation.GetExpiry()
	clock := clocks.Reading{
		NowMs: m.next.TimeMs, LatestMs: entry.LatestTimeMs, ElapsedMs: entry.ElapsedMs, OutageCount: m.next.AcceptedClock.GetOutageCount(),
	}
	// Only a leader at feature level 2 stamps such an entry.
	if entry.LatestTimeMs >= clocks.UnboundedTimeMs && (ttlMs != 0 || expiresAtMs != 0) {
		return true
	}
	needsRewind := entry.LatestTimeMs != 0 && expiresAtMs > entry.TimeMs && expiresAtMs <= m.next.TimeMs
	if !m.next.HasFeatureLevel(release.FeatureLevel2) {
		return needsRewind || mutation.IsConditional() && clock.IsUndecidedBeyond(previous.Expiry, clocks.MaxSkewMs)
	}
	return needsRewind || mutation.IsConditional() && clock.IsUndecided(previous.Expiry) ||
		clock.IsUndecided(store.Expiry{ExpiresAtMs: expiresAtMs}) && m.mustWaitForStep(previous)
}

// mustWaitForStep decides on a write whose own expiry may have passed. A pending step forward that is no downtime
// probably comes from wrong clocks, so it delays only a write that could replace a live value with an expired one.
func (m *Machine) mustWaitForStep(previous store.HeadSummary) bool {
	step := m.next.AcceptedClock.GetPendingStep()
	return step.GetMayBeDowntime() || m.next.AcceptedClock.GetIsContradicted() ||
		step.GetSizeMs() > 0 && previous.Exists() && !store.IsExpired(previous.ExpiresAtMs, m.next.TimeMs)
}

// computeExpiry counts a TTL from the latest time that may be true, so that it cannot end early, and from elapsed
// time, so that it also ends if the clocks were ahead. The earliest time bounds it once elapsed time has missed an outage.
func (m *Machine) computeExpiry(entry *wire.IndexEntry, mutation *wire.Mutation) store.Expiry {
	ttlMs, expiresAtMs := mutation.GetExpiry()
	if ttlMs == 0 {
		return store.Expiry{ExpiresAtMs: expiresAtMs}
	}
	computed := store.Expiry{ExpiresAtMs: max(m.next.TimeMs, entry.LatestTimeMs) + ttlMs}
	if entry.ElapsedMs != 0 {
		computed.ElapsedExpiryMs = m.next.GetElapsedMs() + ttlMs
	}
	if entry.EarliestTimeMs != 0 && m.next.HasFeatureLevel(release.FeatureLevel3) {
		computed.EarliestExpiryMs, computed.OutageCount = entry.EarliestTimeMs+ttlMs, m.next.AcceptedClock.GetOutageCount()
	}
	return computed
}

// hasExpired is the sweeper's test. The elapsed expiry of an exported key waits, because its copy would outlive it.
func (s *Summary) hasExpired(key []byte, head store.Expiry) bool {
	if s.hasMovingHistory() && keyspan.Contains(s.Ownership.Move.Span, key) {
		return false
	}
	return store.IsExpired(head.ExpiresAtMs, s.TimeMs) ||
		store.IsExpired(head.ElapsedExpiryMs, s.GetElapsedMs()) && !s.IsMoving(key, PhaseExporting) && !s.IsMoving(key, PhaseFrozen)
}
