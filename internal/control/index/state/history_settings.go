package state

import (
	"maps"
	"slices"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

// settingChange is what decides the effect of one wire.HistorySetting.
type settingChange struct {
	*wire.HistorySetting
	directoryVersion uint64
	// isTimeCertain is required for a new range. After a loss, group time may lag behind that of the lost changes.
	isTimeCertain bool
	hasRecords    bool
}

// computeHistory returns current itself if change has no effect.
func (s *Summary) computeHistory(current *wire.TenantHistory, change settingChange) *wire.TenantHistory {
	if change.directoryVersion < current.GetDirectoryVersion() {
		return current
	}
	if change.PeriodSeconds == 0 {
		return nil
	}
	ranges := getRanges(current)
	uncovered := s.GetOwnedSpans().Clip(keyspan.ForTenant(change.TenantId)).Subtract(ranges.listSpans())
	if !change.isTimeCertain || change.hasRecords && s.TimeMs < s.rewoundFromMs {
		uncovered = nil
	}
	if len(uncovered) == 0 && (current == nil || current.PeriodSeconds == change.PeriodSeconds) {
		return current
	}
	for _, span := range uncovered {
		ranges = ranges.replaceRange(span, s.TimeMs)
	}
	return &wire.TenantHistory{
		TenantId: change.TenantId, PeriodSeconds: change.PeriodSeconds, DirectoryVersion: change.directoryVersion, Ranges: ranges, UncertainTimes: current.GetUncertainTimes(),
	}
}

// applyHistorySettings cancels an export whose keys gain or lose their history, because the target has the old ranges.
func (m *Machine) applyHistorySettings(entry *wire.IndexEntry) error {
	move, isExportOutdated := m.next.Ownership.Move, false
	for _, setting := range entry.HistorySettings.Settings {
		current := m.histories[setting.TenantId]
		next := m.next.computeHistory(current, settingChange{
			setting, entry.HistorySettings.DirectoryVersion, entry.TimeMs != 0 && entry.LatestTimeMs == 0, m.Tenants.Rows[setting.TenantId].HistoryCount > 0,
		})
		if next == current {
			continue
		}
		before, after := getRanges(current).listSpans(), getRanges(next).listSpans()
		isExportOutdated = isExportOutdated || IsServingExports(move) && before.Subtract(after).Union(after.Subtract(before)).Overlaps(move.Span)
		m.saveHistory(setting.TenantId, next)
	}
	if isExportOutdated {
		return m.cancelExport()
	}
	return nil
}

// PlanHistorySettings returns the settings of request that would take effect, and the response as of read.
func (m *Machine) PlanHistorySettings(read *Snapshot, request *wire.SetHistoryRequest, isTimeCertain bool) ([]*wire.HistorySetting, *wire.SetHistoryResponse, error) {
	stored, err := read.readHistories(store.GetPrefixBounds(store.TenantHistoryPrefix))
	unlisted := make(map[uint64]*wire.TenantHistory, len(stored))
	for _, history := range stored {
		unlisted[history.TenantId] = history
	}
	var effective []*wire.HistorySetting
	response := &wire.SetHistoryResponse{}
	for index, setting := range request.Settings {
		current := unlisted[setting.TenantId]
		delete(unlisted, setting.TenantId)
		change := settingChange{setting, request.DirectoryVersion, isTimeCertain, m.Tenants.GetUsage(setting.TenantId).HistoryCount > 0}
		if read.computeHistory(current, change) != current {
			effective = append(effective, &wire.HistorySetting{TenantId: setting.TenantId, PeriodSeconds: setting.PeriodSeconds})
		} else if index == 0 {
			response.AppliedSpans = read.GetOwnedSpans().Clip(keyspan.ForTenant(setting.TenantId))
			if setting.PeriodSeconds != 0 {
				response.AppliedSpans = getRanges(current).clipRanges(response.AppliedSpans).listSpans()
			}
		}
	}
	response.UnlistedTenantIds = slices.Sorted(maps.Keys(unlisted))
	return effective, response, err
}
