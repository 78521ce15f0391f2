package metering

import "github.com/corvane/certkv/internal/cluster/wire"

// savedCounts is a meter's state that outlives a killed process. A report is stored before its rows are subtracted
// from the slots, and the next process completes that, so each request is either in a slot or in the report.
type savedCounts struct {
	fingerprint [64]byte
	ledger      mirrored[ledger]
	_           [32]byte // aligns slots to pairs of cache lines
	slots       [primarySlotCount]slot
	rows        [TargetRowCount]record[reportRow]
}

// ledger relates the slots to the reports in the totals.
type ledger struct {
	fileStartNs             int64 // see wire.RequestReport
	acknowledgedIncarnation uint64
	acknowledgedSequence    uint64 // 0 if the totals may have another last report
	reportNumber            uint64 // counts the reports of all processes
	pending                 reportHeader
}

// reportHeader is zero unless a report is unacknowledged.
type reportHeader struct {
	incarnation, sequence, bootIDHash uint64
	processStartNs                    int64
	rowCount                          uint32
	hasAdoptedCounts, isSubtracted    bool
	_                                 [2]byte
}

type reportRow struct {
	TenantID uint64
	slotCounts
	slotIndex    uint32
	kind         slotKind
	reportNumber uint64
}

// storeReport makes the counts of some slots the pending report.
func (m *Meter) storeReport(slotIndexes []int) {
	current := m.saved.ledger.load()
	current.reportNumber++
	rows := make([]reportRow, len(slotIndexes))
	for rowIndex, slotIndex := range slotIndexes {
		state := m.slots.readSlot(slotIndex)
		rows[rowIndex] = reportRow{state.TenantID, state.slotCounts, uint32(slotIndex), state.kind, current.reportNumber}
		m.saved.rows[rowIndex].store(rows[rowIndex])
	}
	m.lastSequence++
	current.pending = reportHeader{
		incarnation: m.incarnation, sequence: m.lastSequence, rowCount: uint32(len(rows)), hasAdoptedCounts: m.hasAdoptedCounts,
		bootIDHash: m.processStart.GetBootIdHash(), processStartNs: m.processStart.GetMonotonicNs(),
	}
	m.saved.ledger.store(current)
	m.completeReport(rows)
}

// completeReport takes the rows of the stored report.
func (m *Meter) completeReport(rows []reportRow) {
	current, slotCount := m.saved.ledger.load(), m.slots.countSlots()
	counts := make([]Row, len(rows))
	for index, row := range rows {
		counts[index] = Row{row.TenantID, row.expandCounts(row.kind)}
		if !current.pending.isSubtracted && row.slotIndex < uint32(slotCount) { // A full file may have lacked the page.
			m.slots.subtractRow(row)
		}
	}
	current.pending.isSubtracted = true
	m.saved.ledger.store(current)
	m.pending = current.buildReport(counts)
	m.pending.IsInherited = current.pending.incarnation != m.incarnation
}

func (l ledger) buildReport(rows []Row) *wire.RequestReport {
	report := &wire.RequestReport{
		Incarnation: l.pending.incarnation, Sequence: l.pending.sequence, Counts: EncodeRows(rows...), PreviousIncarnation: l.acknowledgedIncarnation,
	}
	if l.pending.processStartNs != 0 {
		report.ProcessStart = &wire.ProcessStart{BootIdHash: l.pending.bootIDHash, MonotonicNs: l.pending.processStartNs}
	}
	// If the leader drops a report of adopted counts, the next one names a report that the totals lack, and is dropped too.
	if l.pending.hasAdoptedCounts {
		if report.PreviousSequence = l.acknowledgedSequence; report.PreviousSequence == 0 {
			report.FileStartNs = l.fileStartNs
		}
	}
	return report
}

func (m *Meter) acknowledgeReport() {
	current := m.saved.ledger.load()
	current.acknowledgedIncarnation, current.acknowledgedSequence = m.pending.Incarnation, m.pending.Sequence
	if m.pending.IsInherited && m.pending.PreviousIncarnation == 0 { // The leader may have answered without adding it.
		current.acknowledgedSequence = 0
	}
	current.pending, m.pending = reportHeader{}, nil
	m.saved.ledger.store(current)
}
