package state

import (
	"maps"
	"slices"

	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

// Beyond maxUncertainIntervalCount, a tenant's first two intervals are replaced by one that contains both.
const maxUncertainIntervalCount = 256

// recordUncertainTimes follows each entry. Its changes have group time, but happened at any time up to entry.LatestTimeMs.
// If those differ by more than skew explains, no read between them may be answered.
func (m *Machine) recordUncertainTimes(entry *wire.IndexEntry) error {
	spans := m.changedHistorySpans
	m.changedHistorySpans = spans[:0]
	if entry.TimeMs != 0 {
		m.limitUncertainTimes(max(m.next.TimeMs, entry.LatestTimeMs))
	}
	if !(clocks.Reading{NowMs: m.next.TimeMs, LatestMs: entry.LatestTimeMs}).IsUncertain() {
		return nil
	}
	move, isExportOutdated := m.next.Ownership.Move, false
	for _, span := range slices.Compact(spans) {
		if history := m.histories[store.GetTenantID(span.Start)].CloneVT(); history != nil {
			history.UncertainTimes = slices.DeleteFunc(history.UncertainTimes, func(old *wire.UncertainInterval) bool {
				return old.EndMs < getPeriodStartMs(history, m.next.TimeMs)
			})
			addUncertainInterval(history, &wire.UncertainInterval{Span: span, StartMs: m.next.TimeMs, EndMs: entry.LatestTimeMs})
			m.saveHistory(history.TenantId, history)
			isExportOutdated = isExportOutdated || IsServingExports(move) && keyspan.Overlaps(move.Span, span)
		}
	}
	if isExportOutdated {
		return m.cancelExport()
	}
	return nil
}

// addUncertainInterval modifies history.
func addUncertainInterval(history *wire.TenantHistory, added *wire.UncertainInterval) {
	for _, old := range history.UncertainTimes {
		if old.Span.EqualVT(added.Span) && old.StartMs <= added.EndMs && added.StartMs <= old.EndMs {
			old.StartMs, old.EndMs = min(old.StartMs, added.StartMs), max(old.EndMs, added.EndMs)
			return
		}
	}
	intervals := append(history.UncertainTimes, added) //nolint:gocritic // It is stored below.
	if len(intervals) > maxUncertainIntervalCount {
		first, second := intervals[0], intervals[1]
		second.Span, second.StartMs, second.EndMs = keyspan.ForTenant(history.TenantId), min(first.StartMs, second.StartMs), max(first.EndMs, second.EndMs)
		intervals = intervals[1:]
	}
	history.UncertainTimes = intervals
}

// importUncertainTimes returns history with the parts of imported that concern span.
func importUncertainTimes(history *wire.TenantHistory, imported []*wire.UncertainInterval, span *wire.Span) *wire.TenantHistory {
	history = history.CloneVT()
	for _, interval := range imported {
		for _, part := range (keyspan.Set{span}).Clip(interval.Span) {
			addUncertainInterval(history, &wire.UncertainInterval{Span: part, StartMs: interval.StartMs, EndMs: interval.EndMs})
		}
	}
	return history
}

// coversUncertainTimes reports whether exported has every interval of later in span. An interval can shrink or
// expire after an export, but a new one cancels it.
func coversUncertainTimes(exported, later *wire.TenantHistory, span *wire.Span) bool {
	return !slices.ContainsFunc(later.UncertainTimes, func(needed *wire.UncertainInterval) bool {
		return keyspan.Overlaps(needed.Span, span) && !slices.ContainsFunc(exported.UncertainTimes, func(interval *wire.UncertainInterval) bool {
			return interval.Span.EqualVT(needed.Span) && interval.StartMs <= needed.StartMs && needed.EndMs <= interval.EndMs
		})
	})
}

// limitUncertainTimes ends every interval by latestMs, the latest time of an entry that followed its changes.
func (m *Machine) limitUncertainTimes(latestMs int64) {
	if m.maxUncertainEndMs <= latestMs {
		return
	}
	m.maxUncertainEndMs = latestMs
	for _, tenantID := range slices.Sorted(maps.Keys(m.histories)) {
		if getUncertainEndMs(m.histories[tenantID]) > latestMs {
			history := m.histories[tenantID].CloneVT()
			for _, interval := range history.UncertainTimes {
				interval.EndMs = min(interval.EndMs, latestMs)
			}
			m.saveHistory(tenantID, history)
		}
	}
}

func getUncertainEndMs(history *wire.TenantHistory) (endMs int64) {
	for _, interval := range history.UncertainTimes {
		endMs = max(endMs, interval.EndMs)
	}
	return endMs
}

// findUncertainInterval returns nil if the state of span at timeMs is known.
func findUncertainInterval(history *wire.TenantHistory, span *wire.Span, timeMs int64) *wire.UncertainInterval {
	for _, interval := range history.UncertainTimes {
		if interval.StartMs <= timeMs && timeMs < interval.EndMs && keyspan.Overlaps(interval.Span, span) {
			return interval
		}
	}
	return nil
}
