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
	slotCount      = 1 << 16
)

// Meter holds the counts that a gateway has not yet delivered.
type Meter struct {
	// slots is indexed by the low bits of a tenant's serial number, so a request touches one cache line.
	slots        *[slotCount]meterSlot
	saved        *savedCounts // nil unless the slots are in a file
	hasCounts    [partitionCount]atomic.Bool
	evictedMutex sync.Mutex
	evicted      Table // the rows whose slot another tenant took

	incarnation  uint64
	processStart *wire.ProcessStart // nil if it is unknown
	send         func(context.Context, *wire.RequestReport) error

	reportMutex  sync.Mutex
	pending      *wire.RequestReport // sent, and not acknowledged
	lastSequence uint64
	takenTurn    int64 // the last multiple of reportInterval whose partition has been taken
	unreported   []Row // taken from the slots, and in no report yet

	// hasAdoptedCounts means that the slots have counts of an earlier process. The first report takes every partition.
	hasAdoptedCounts   bool
	damagedRecordCount int
}

type meterSlot struct {
	mutex sync.Mutex
	row   Row
	// checksum covers row, if that has counts and is in a file. It also fills the cache line.
	checksum uint64
}

// NewMeter returns an empty meter. send returns nil once a report is committed.
func NewMeter(incarnation uint64, send func(context.Context, *wire.RequestReport) error) *Meter {
	return &Meter{slots: new([slotCount]meterSlot), incarnation: incarnation, processStart: readProcessStart(), send: send}
}

// Add counts requests of a tenant. It is safe for concurrent use.
func (m *Meter) Add(row Row) {
	slot := &m.slots[row.TenantID%slotCount]
	slot.mutex.Lock()
	if slot.row.TenantID == row.TenantID {
		row.Add(slot.row.Counts)
	} else {
		m.evictRow(slot.row)
	}
	if m.saved != nil {
		slot.checksum = computeChecksum(&row)
	}
	slot.row = row
	slot.mutex.Unlock()
	if hasCounts := &m.hasCounts[findPartition(row.TenantID)]; !hasCounts.Load() {
		hasCounts.Store(true)
	}
}

// findPartition divides the ids into ranges, so that the stored totals of a partition are adjacent.
func findPartition(tenantID uint64) uint64 { return tenantID >> 32 * partitionCount >> 32 }

func (m *Meter) evictRow(row Row) {
	if row.Counts != (Counts{}) {
		m.evictedMutex.Lock()
		defer m.evictedMutex.Unlock()
		m.evicted.Add(row)
	}
}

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
		m.pending = nil
		m.saved.acknowledgeReport(report)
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
	if len(m.unreported) == 0 {
		m.unreported = m.takeRows(isComplete)
	}
	if rowCount := min(len(m.unreported), TargetRowCount); rowCount > 0 {
		m.lastSequence++
		m.pending = &wire.RequestReport{
			Incarnation: m.incarnation, Sequence: m.lastSequence, ProcessStart: m.processStart, Counts: EncodeRows(m.unreported[:rowCount]...),
		}
		m.saved.storeReport(m.pending, m.hasAdoptedCounts)
		m.unreported, m.hasAdoptedCounts = m.unreported[rowCount:], false
	}
	return m.pending
}

// takeRows takes the partitions that are due, or all if isComplete is set. It may return two rows for a tenant.
func (m *Meter) takeRows(isComplete bool) (rows []Row) {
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
	if slices.Contains(selected[:], true) {
		rows = m.takePartitions(selected)
	}
	m.evictedMutex.Lock()
	defer m.evictedMutex.Unlock()
	rows, m.evicted = append(rows, m.evicted.Rows...), Table{}
	return rows
}

// takePartitions clears the slots only after its scan, because a kill loses the counts that are taken and in no report.
func (m *Meter) takePartitions(selected [partitionCount]bool) (rows []Row) {
	var dueSlots []*meterSlot
	for index := range m.slots {
		slot := &m.slots[index]
		slot.mutex.Lock()
		if selected[findPartition(slot.row.TenantID)] && slot.row.Counts != (Counts{}) {
			dueSlots = append(dueSlots, slot)
		}
		slot.mutex.Unlock()
	}
	for _, slot := range dueSlots {
		slot.mutex.Lock()
		rows, slot.row.Counts, slot.checksum = append(rows, slot.row), Counts{}, 0
		slot.mutex.Unlock()
	}
	return rows
}
