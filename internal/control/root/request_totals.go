package root

import (
	"cmp"
	"slices"
	"sync"

	"github.com/corvane/certkv/internal/cluster/metering"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	busiestWindowMs = 60_000
	// Of each command, this many rows are kept for ListBusiest.
	maxRecentRowCount = 200
)

// RequestTotals has the requests of each tenant since its creation. It is safe for concurrent use.
type RequestTotals struct {
	mutex       sync.Mutex
	totals      shardedTotals
	lastReports map[uint32]*ReportID // by node id
	recent      []recentRows         // not stored
}

type recentRows struct {
	clockMs int64
	rows    []metering.Row
}

func newRequestTotals() *RequestTotals {
	return &RequestTotals{lastReports: map[uint32]*ReportID{}}
}

// Get returns a tenant's totals.
func (r *RequestTotals) Get(tenantID uint64) metering.Counts {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return *cmp.Or(r.totals.findCounts(tenantID), &metering.Counts{})
}

// HasReport reports whether the totals include a report of a gateway's registered incarnation.
func (r *RequestTotals) HasReport(report *ReportID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	last := r.lastReports[report.NodeId]
	return last.GetIncarnation() == report.Incarnation && last.GetSequence() >= report.Sequence
}

// HasOtherIncarnation reports whether the node's last report is neither of report's incarnation nor of the one before
// it. HasReport then cannot recognize a repetition of report.
func (r *RequestTotals) HasOtherIncarnation(report *ReportID, previousIncarnation uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	last := r.lastReports[report.NodeId]
	return last != nil && last.Incarnation != report.Incarnation && last.Incarnation != previousIncarnation
}

// HasReportAfter reports whether the node's last report is a later one of previous's incarnation, or of another.
func (r *RequestTotals) HasReportAfter(previous *ReportID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	last := r.lastReports[previous.NodeId]
	return last != nil && (last.Incarnation != previous.Incarnation || last.Sequence > previous.Sequence)
}

// GetLastStartNs returns the start of the process of the last report of report's node, or 0 unless that was in report's boot.
func (r *RequestTotals) GetLastStartNs(report *ReportID) int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if last := r.lastReports[report.NodeId].GetProcessStart(); last.GetBootIdHash() == report.ProcessStart.GetBootIdHash() {
		return last.GetMonotonicNs()
	}
	return 0
}

// ListBusiest returns up to limit of the tenants with the most requests in the minute before clockMs.
func (r *RequestTotals) ListBusiest(clockMs int64, limit int) []metering.Row {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.expireRecentRows(clockMs)
	var sums metering.Table
	for _, recent := range r.recent {
		sums.Add(recent.rows...)
	}
	return metering.SelectBusiest(sums.Rows, limit)
}

func (r *RequestTotals) expireRecentRows(clockMs int64) {
	r.recent = slices.DeleteFunc(r.recent, func(recent recentRows) bool { return clockMs-recent.clockMs >= busiestWindowMs })
}

func (r *RequestTotals) removeTenant(tenantID uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.totals.removeTenant(tenantID)
}

func (t *transaction) addRequestCounts(command *AddRequestCounts) error {
	r := t.Requests
	rows, err := metering.DecodeRows(command.Counts)
	if err != nil {
		return Refuse(ReasonInvalid, "%v", err)
	}
	if slices.ContainsFunc(command.ReportIds, r.HasReport) {
		return Refuse(ReasonConflict, "one of %d request reports has been added before", len(command.ReportIds))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	t.changedTotals = slices.Grow(t.changedTotals, len(rows))
	added := rows[:0]
	for _, row := range rows {
		if counts := r.totals.editCounts(row.TenantID, t.Tenants); counts != nil {
			counts.Add(row.Counts)
			added, t.changedTotals = append(added, row), append(t.changedTotals, metering.Row{TenantID: row.TenantID, Counts: *counts})
		}
	}
	for _, report := range command.ReportIds {
		r.lastReports[report.NodeId], t.addedReports = report, append(t.addedReports, report)
	}
	r.expireRecentRows(t.Header.ClockMs)
	if len(command.ReportIds) > 0 { // The others have only byte-hours.
		r.recent = append(r.recent, recentRows{t.Header.ClockMs, metering.SelectBusiest(added, maxRecentRowCount)})
	}
	return nil
}

// packTotals replaces the entry's records of single tenants by its totalsRecords.
func (t *transaction) packTotals() {
	if len(t.changedTotals) > 0 && t.HasFeatureLevel(release.FeatureLevel3) {
		t.Requests.mutex.Lock()
		defer t.Requests.mutex.Unlock()
		t.totalsRecords, t.changedTotals = t.Requests.totals.buildRecords(t.changedTotals), nil
	}
}

func (r *RequestTotals) restoreLastReport(record []byte) error {
	report := &ReportID{}
	err := wire.DecodeKnown(report, record)
	r.lastReports[report.NodeId] = report
	return err
}
