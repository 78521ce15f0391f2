package state

import (
	"maps"
	"slices"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// recordUncertainTimes follows each entry. Its changes have group time, but happened at any time up to entry.LatestTimeMs,
// so no read between those may be answered.
func (m *Machine) recordUncertainTimes(entry *wire.IndexEntry) error {
	tenantIDs := m.changedHistoryIDs
	m.changedHistoryIDs = tenantIDs[:0]
	if entry.TimeMs != 0 {
		m.limitUncertainTimes(max(m.next.TimeMs, entry.LatestTimeMs))
	}
	if entry.LatestTimeMs <= m.next.TimeMs {
		return nil
	}
	move, isExportOutdated := m.next.Ownership.Move, false
	slices.Sort(tenantIDs)
	for _, tenantID := range slices.Compact(tenantIDs) {
		history := m.histories[tenantID]
		if history == nil {
			continue
		}
		next := withRanges(history, getRanges(history))
		if next.UncertainTimes.GetEndMs() < getPeriodStartMs(history, m.next.TimeMs) {
			next.UncertainTimes = nil
		}
		next.UncertainTimes = joinIntervals(next.UncertainTimes, &wire.TimeInterval{StartMs: m.next.TimeMs, EndMs: entry.LatestTimeMs})
		m.saveHistory(tenantID, next)
		isExportOutdated = isExportOutdated || IsServingExports(move) && keyspan.Overlaps(move.Span, keyspan.ForTenant(tenantID))
	}
	if isExportOutdated {
		return m.cancelExport()
	}
	return nil
}

// limitUncertainTimes ends every interval by latestMs, the latest time of an entry that followed its changes.
func (m *Machine) limitUncertainTimes(latestMs int64) {
	if m.maxUncertainEndMs <= latestMs {
		return
	}
	m.maxUncertainEndMs = latestMs
	for _, tenantID := range slices.Sorted(maps.Keys(m.histories)) {
		if history := m.histories[tenantID]; history.UncertainTimes.GetEndMs() > latestMs {
			next := withRanges(history, getRanges(history))
			next.UncertainTimes = &wire.TimeInterval{StartMs: history.UncertainTimes.StartMs, EndMs: latestMs}
			m.saveHistory(tenantID, next)
		}
	}
}

// joinIntervals returns the shortest interval that contains both. Either may be nil.
func joinIntervals(a, b *wire.TimeInterval) *wire.TimeInterval {
	switch {
	case a == nil:
		return b
	case b == nil:
		return a
	}
	return &wire.TimeInterval{StartMs: min(a.StartMs, b.StartMs), EndMs: max(a.EndMs, b.EndMs)}
}
