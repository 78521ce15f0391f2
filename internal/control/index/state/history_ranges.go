package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

// A group records the changes of a key while a wire.HistoryRange covers it. The range vouches for the records after its
// complete_since_ms, and all others are garbage. A reset only drops the ranges; the root leader then starts new ones.

// historyRanges is wire.TenantHistory.ranges. Its methods modify no range.
type historyRanges []*wire.HistoryRange

// findRange returns nil if no range covers key.
func (r historyRanges) findRange(key []byte) *wire.HistoryRange {
	for _, candidate := range r {
		if keyspan.Contains(candidate.Span, key) {
			return candidate
		}
	}
	return nil
}

// hasRecord reports whether a range vouches for the record id.
func (r historyRanges) hasRecord(id store.ChangeID) bool {
	covering := r.findRange(id.Key)
	return covering != nil && id.TimeMs > covering.CompleteSinceMs
}

func (r historyRanges) listSpans() (spans keyspan.Set) {
	for _, current := range r {
		spans = spans.Add(current.Span)
	}
	return spans
}

// clipRanges returns the parts of the ranges that are in spans.
func (r historyRanges) clipRanges(spans keyspan.Set) (clipped historyRanges) {
	for _, current := range r {
		for _, part := range spans.Clip(current.Span) {
			clipped = append(clipped, &wire.HistoryRange{Span: part, CompleteSinceMs: current.CompleteSinceMs})
		}
	}
	return clipped
}

// replaceRange also joins adjacent ranges with equal times.
func (r historyRanges) replaceRange(span *wire.Span, completeSinceMs int64) (joined historyRanges) {
	ranges := append(r.clipRanges(keyspan.Set{span}.Complement()), &wire.HistoryRange{Span: span, CompleteSinceMs: completeSinceMs})
	slices.SortFunc(ranges, func(a, b *wire.HistoryRange) int { return bytes.Compare(a.Span.Start, b.Span.Start) })
	for _, next := range ranges {
		if last := len(joined) - 1; last >= 0 && joined[last].CompleteSinceMs == next.CompleteSinceMs && bytes.Equal(joined[last].Span.End, next.Span.Start) {
			joined[last].Span = &wire.Span{Start: joined[last].Span.Start, End: next.Span.End}
		} else {
			joined = append(joined, next)
		}
	}
	return joined
}

// advanceRanges gives up the times before timeMs, so that the ranges that moves have left join again.
func (r historyRanges) advanceRanges(timeMs int64) (advanced historyRanges) {
	for _, current := range r {
		advanced = advanced.replaceRange(current.Span, max(current.CompleteSinceMs, timeMs))
	}
	return advanced
}

func getRanges(history *wire.TenantHistory) historyRanges { return history.GetRanges() }

func withRanges(history *wire.TenantHistory, ranges historyRanges) *wire.TenantHistory {
	return &wire.TenantHistory{
		TenantId: history.TenantId, PeriodSeconds: history.PeriodSeconds, DirectoryVersion: history.DirectoryVersion, Ranges: ranges, UncertainTimes: history.UncertainTimes,
	}
}

// getPeriodStartMs returns the earliest time that history must keep at timeMs.
func getPeriodStartMs(history *wire.TenantHistory, timeMs int64) int64 {
	return timeMs - 1000*int64(history.GetPeriodSeconds())
}

func getTenantHistoryKey(tenantID uint64) []byte {
	return store.AppendNumberedKey(nil, store.TenantHistoryPrefix, tenantID)
}

// getTenantHistoryBounds covers the records of at least the tenants that have keys in span.
func getTenantHistoryBounds(span *wire.Span) store.Bounds {
	bounds := store.GetPrefixBounds(store.TenantHistoryPrefix)
	bounds.Lower = append(bounds.Lower, span.Start[:min(len(span.Start), wire.TenantIDSize)]...)
	if len(span.End) > 0 {
		bounds.Upper = append([]byte{store.TenantHistoryPrefix}, span.End...)
	}
	return bounds
}

func (m *Machine) loadTenantHistory(_, value []byte) error {
	history := &wire.TenantHistory{}
	err := wire.DecodeKnown(history, value)
	m.histories[history.TenantId], m.maxUncertainEndMs = history, max(m.maxUncertainEndMs, getUncertainEndMs(history))
	return err
}

func (m *Machine) loadRewindTime(_, value []byte) error {
	m.next.rewoundFromMs, _ = binary.Varint(value)
	return nil
}

// saveHistory takes nil, or a history without ranges, to remove the tenant's.
func (m *Machine) saveHistory(tenantID uint64, history *wire.TenantHistory) {
	if len(history.GetRanges()) == 0 {
		delete(m.histories, tenantID)
		_ = m.batch.Delete(getTenantHistoryKey(tenantID), nil)
		return
	}
	m.maxUncertainEndMs = max(m.maxUncertainEndMs, getUncertainEndMs(history))
	encoded, _ := history.MarshalVT() // It cannot fail.
	m.histories[tenantID] = history.CloneVT()
	m.set(getTenantHistoryKey(tenantID), encoded)
}

// resetHistories follows an event after which the records may lack a change.
func (m *Machine) resetHistories() {
	if len(m.histories) > 0 {
		clear(m.histories)
		m.deleteRange(store.GetPrefixBounds(store.TenantHistoryPrefix))
	}
}

// recordRewind keeps new ranges from vouching for the records up to fromMs, whose times are now in the future.
func (m *Machine) recordRewind(fromMs int64) {
	m.resetHistories()
	m.next.rewoundFromMs = max(m.next.rewoundFromMs, fromMs)
	m.set([]byte{store.RewindPrefix}, binary.AppendVarint(nil, m.next.rewoundFromMs))
}

// listHistoryTenants returns the tenants whose ranges overlap span, in order.
func (m *Machine) listHistoryTenants(span *wire.Span) []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.histories)), func(tenantID uint64) bool {
		return !getRanges(m.histories[tenantID]).listSpans().Overlaps(span)
	})
}

// hasMovingHistory reports whether the group exports or imports a span with history. Until that ends, neither group
// removes an expired head or an old record of the span, so the copy needs only the changes that commands make.
func (s *Summary) hasMovingHistory() bool {
	move := s.Ownership.Move
	return move.GetHasHistory() && !IsSettled(move) && !IsPurging(move)
}

func (s *Summary) isHistoryMoving(tenantID uint64) bool {
	return s.hasMovingHistory() && keyspan.Overlaps(s.Ownership.Move.Span, keyspan.ForTenant(tenantID))
}

// readHistories returns the stored histories in bounds.
func (s *Snapshot) readHistories(bounds store.Bounds) (histories []*wire.TenantHistory, decodeErr error) {
	err := s.scan(bounds, func(_, value []byte) bool {
		history := &wire.TenantHistory{}
		histories, decodeErr = append(histories, history), history.UnmarshalVT(value)
		return decodeErr == nil
	})
	return histories, cmp.Or(err, decodeErr)
}

// readHistory returns nil if the group keeps no history of the tenant.
func (s *Snapshot) readHistory(tenantID uint64) (*wire.TenantHistory, error) {
	key := getTenantHistoryKey(tenantID)
	histories, err := s.readHistories(store.Bounds{Lower: key, Upper: append(slices.Clip(key), 0)})
	if err != nil || len(histories) == 0 {
		return nil, err
	}
	return histories[0], nil
}
