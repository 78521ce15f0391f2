package metering

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	// CommitInterval is how long the root leader merges reports before it commits them as one entry.
	CommitInterval = reportInterval / 2
	// CycleLength is how often a gateway reports each tenant.
	CycleLength = partitionCount * reportInterval
	// TargetRowCount is the size at which a report or an entry stops growing.
	TargetRowCount = 50_000

	// All gateways report the same partition of the tenants in each reportInterval of the wall clock. An entry with
	// all tenants would occupy a core on each root replica for longer than a get may take.
	reportInterval = 500 * time.Millisecond
	partitionCount = 11
)

// Meter holds the counts that a gateway has not yet delivered.
type Meter struct {
	slots     slotTable
	saved     *savedCounts // on the heap until KeepInFile
	hasCounts [partitionCount]atomic.Bool

	incarnation  uint64
	processStart *wire.ProcessStart // nil if it is unknown
	send         func(context.Context, *wire.RequestReport) error

	reportMutex  sync.Mutex
	pending      *wire.RequestReport // sent, and not acknowledged
	lastSequence uint64
	takenTurn    int64 // the last multiple of reportInterval whose partition has been taken
	dueIndexes   []int // of the slots whose counts go into the next reports

	// hasAdoptedCounts means that the slots at dueIndexes have counts of an earlier process.
	hasAdoptedCounts   bool
	damagedRecordCount int
}

// NewMeter returns an empty meter. send returns nil once a report is committed.
func NewMeter(incarnation uint64, send func(context.Context, *wire.RequestReport) error) *Meter {
	m := &Meter{saved: new(savedCounts), incarnation: incarnation, processStart: readProcessStart(), send: send}
	m.slots.primary, m.slots.overflowIndexes = &m.saved.slots, map[slotOwner]int{}
	m.slots.allocatePage = func() *slotPage { return new(slotPage) }
	return m
}

// Add counts requests of a tenant. It is safe for concurrent use.
func (m *Meter) Add(row Row) {
	m.slots.addCounts(slotOwner{row.TenantID, requestSlot}, slotCounts{row.ReadCount, row.WriteCount, row.ListCount, row.ReceivedBytes, row.SentBytes})
	if row.FurtherReadKeyCount > 0 || row.FurtherWrittenKeyCount > 0 {
		m.slots.addCounts(slotOwner{row.TenantID, furtherKeySlot}, slotCounts{ReadCount: row.FurtherReadKeyCount, WriteCount: row.FurtherWrittenKeyCount})
	}
	if hasCounts := &m.hasCounts[findPartition(row.TenantID)]; !hasCounts.Load() {
		hasCounts.Store(true)
	}
}

// findPartition divides the ids into ranges, so that the stored totals of a partition are adjacent.
func findPartition(tenantID uint64) uint64 { return tenantID >> 32 * partitionCount >> 32 }

// ReportContinually delivers the counts until ctx ends.
func (m *Meter) ReportContinually(ctx context.Context) {
	for pace.Sleep(ctx, time.Until(pace.GetNextMultiple(time.Now(), reportInterval))) {
		_, _ = m.deliverReport(ctx, false) // A failed report stays pending.
	}
}

// Flush delivers all counts without delay. It may run beside ReportContinually.
func (m *Meter) Flush(ctx context.Context) error {
	for {
		if hasReport, err := m.deliverReport(ctx, true); err != nil || !hasReport {
			return err
		}
	}
}

func (m *Meter) deliverReport(ctx context.Context, isUrgent bool) (hasReport bool, err error) {
	report := m.prepareReport(isUrgent)
	if report == nil {
		return false, nil
	}
	err = m.send(ctx, &wire.RequestReport{
		Incarnation: report.Incarnation, Sequence: report.Sequence, Counts: report.Counts, IsUrgent: isUrgent,
		IsInherited: report.IsInherited, PreviousIncarnation: report.PreviousIncarnation, PreviousSequence: report.PreviousSequence,
		ProcessStart: report.ProcessStart, FileStartNs: report.FileStartNs,
	})
	m.reportMutex.Lock()
	defer m.reportMutex.Unlock()
	if err == nil && m.pending == report {
		m.acknowledgeReport()
	}
	return true, err
}

// prepareReport returns the pending report or else a new one, or nil if there are no counts.
func (m *Meter) prepareReport(isComplete bool) *wire.RequestReport {
	m.reportMutex.Lock()
	defer m.reportMutex.Unlock()
	if m.pending != nil {
		return m.pending
	}
	if len(m.dueIndexes) == 0 {
		m.dueIndexes, m.hasAdoptedCounts = m.listDueSlots(isComplete), false
	}
	if rowCount := min(len(m.dueIndexes), TargetRowCount); rowCount > 0 {
		m.storeReport(m.dueIndexes[:rowCount])
		m.dueIndexes = m.dueIndexes[rowCount:]
	}
	return m.pending
}

// listDueSlots covers the partitions that are due, or all if isComplete is set. A tenant may have several slots.
func (m *Meter) listDueSlots(isComplete bool) []int {
	turn := time.Now().Round(reportInterval).UnixNano() / int64(reportInterval)
	dueCount := turn - m.takenTurn
	if m.takenTurn = turn; isComplete || dueCount < 0 || dueCount > partitionCount {
		dueCount = partitionCount
	}
	var selected [partitionCount]bool
	for offset := range dueCount {
		partition := uint64(turn-offset) % partitionCount
		selected[partition] = m.hasCounts[partition].Swap(false)
	}
	if !slices.Contains(selected[:], true) {
		return nil
	}
	return m.listSlotsWithCounts(func(tenantID uint64) bool { return selected[findPartition(tenantID)] })
}

func (m *Meter) listSlotsWithCounts(isSelected func(tenantID uint64) bool) (indexes []int) {
	for index := range m.slots.countSlots() {
		if state := m.slots.readSlot(index); !state.isZero() && isSelected(state.TenantID) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
