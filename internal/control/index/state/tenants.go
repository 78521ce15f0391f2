package state

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"github.com/corvane/certkv/internal/cluster/release"
)

// Sizes of the journal.
const (
	tenantRowSize = 3*8 + 1
	// A checkpoint replaces the journal when that has this many times the rows of the table.
	journalGrowthFactor = 4
	MinJournalRowCount  = 1 << 14
)

// A journal row is three integers and one of these kinds.
const (
	rowKindUsage      = 0 // tenant id, key count, value bytes
	rowKindDeleted    = 1 // the same, and the tenant has a tombstone
	rowKindTombstones = 2 // start and end of an interval of serial numbers, and 0
	rowKindAttributes = 3 // tenant id, attribute bytes and 0; it completes the preceding row
	rowKindHistory    = 4 // tenant id, history count, history bytes; likewise
)

type tenantRow struct {
	Usage
	isDeleted bool
}

func (r tenantRow) isEmpty() bool { return r.KeyCount == 0 && r.HistoryCount == 0 }

// tenantTable has each tenant's usage and tombstone. It lives in memory, and is saved in the journal
// records. Only the state machine writes it, and so reads it without the mutex. Other readers may see
// the effects of an entry before they are published.
type tenantTable struct {
	changedRows     []byte // by the current entry
	journalRowCount int

	mutex      sync.Mutex
	Tombstones tombstoneSet
	Rows       map[uint64]tenantRow // of the tenants that have heads or history records
	total      Usage
	// purging has the deleted tenants that have a row, and withRecords the tenants that have history records.
	purging, withRecords map[uint64]struct{}
}

func (t *tenantTable) reset() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.Rows, t.purging, t.total = map[uint64]tenantRow{}, map[uint64]struct{}{}, Usage{}
	t.changedRows, t.journalRowCount, t.Tombstones, t.withRecords = nil, 0, tombstoneSet{}, map[uint64]struct{}{}
}

func (t *tenantTable) IsDeleted(tenantID uint64) bool { return t.Tombstones.containsTenant(tenantID) }

// lockAndCheckDeleted is IsDeleted for other readers than the state machine.
func (t *tenantTable) lockAndCheckDeleted(tenantID uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.IsDeleted(tenantID)
}

// SelectDeleted returns those of tenantIDs that have a tombstone. Any goroutine may call it.
func (t *tenantTable) SelectDeleted(tenantIDs []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(tenantIDs), func(tenantID uint64) bool { return !t.lockAndCheckDeleted(tenantID) })
}

func (t *tenantTable) addTombstones(start, end uint64) (isChanged bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.Tombstones.addInterval(start, end)
}

// replaceRow requires previous to be the current row.
func (t *tenantTable) replaceRow(tenantID uint64, previous, row tenantRow) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if row.isDeleted {
		t.Tombstones.addTenant(tenantID)
	}
	t.total = t.total.add(row.subtract(previous.Usage))
	if row.HistoryCount > 0 && previous.HistoryCount == 0 {
		t.withRecords[tenantID] = struct{}{}
	} else if row.HistoryCount == 0 && previous.HistoryCount > 0 {
		delete(t.withRecords, tenantID)
	}
	if row.isEmpty() {
		delete(t.Rows, tenantID)
	} else {
		t.Rows[tenantID] = row
	}
	if row.isDeleted && !row.isEmpty() {
		t.purging[tenantID] = struct{}{}
	} else if row.isDeleted {
		delete(t.purging, tenantID)
	}
}

func (t *tenantTable) updateRow(tenantID uint64, update func(tenantRow) tenantRow) {
	previous := t.Rows[tenantID]
	if row := update(previous); row != previous {
		t.replaceRow(tenantID, previous, row)
		t.changedRows = appendTenantRow(t.changedRows, tenantID, row)
	}
}

func (t *tenantTable) addUsage(tenantID uint64, change Usage) {
	t.updateRow(tenantID, func(row tenantRow) tenantRow { return tenantRow{row.add(change), row.isDeleted} })
}

// replaceUsages makes the next journal record a checkpoint.
func (t *tenantTable) replaceUsages(usages map[uint64]Usage) {
	var counted tenantTable
	counted.reset()
	for tenantID, usage := range usages {
		counted.replaceRow(tenantID, tenantRow{}, tenantRow{usage, t.IsDeleted(tenantID)})
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.Rows, t.purging, t.withRecords, t.total, t.journalRowCount = counted.Rows, counted.purging, counted.withRecords, counted.total, 1<<40
}

func (t *tenantTable) markDeleted(tenantIDs []uint64) {
	for _, tenantID := range tenantIDs {
		t.updateRow(tenantID, func(row tenantRow) tenantRow { return tenantRow{row.Usage, true} })
	}
}

// mergeTombstones adds the tombstones of another group, and starts the purge of their imported heads.
func (t *tenantTable) mergeTombstones(runs []uint64) {
	for start, end := range decodeRuns(runs) {
		if t.addTombstones(start, end) {
			t.changedRows = appendRow(t.changedRows, start, end, 0, rowKindTombstones)
		}
	}
	var tenantIDs []uint64
	for tenantID := range t.Rows {
		if t.IsDeleted(tenantID) {
			tenantIDs = append(tenantIDs, tenantID)
		}
	}
	slices.Sort(tenantIDs)
	t.markDeleted(tenantIDs)
}

func appendRow(destination []byte, first, second, third uint64, kind byte) []byte {
	destination = binary.LittleEndian.AppendUint64(destination, first)
	destination = binary.LittleEndian.AppendUint64(destination, second)
	return append(binary.LittleEndian.AppendUint64(destination, third), kind)
}

func appendTenantRow(destination []byte, tenantID uint64, row tenantRow) []byte {
	kind := byte(rowKindUsage)
	if row.isDeleted {
		kind = rowKindDeleted
	}
	destination = appendRow(destination, tenantID, row.KeyCount, row.ValueBytes, kind)
	if row.AttributeBytes != 0 {
		destination = appendRow(destination, tenantID, row.AttributeBytes, 0, rowKindAttributes)
	}
	if row.HistoryCount != 0 {
		destination = appendRow(destination, tenantID, row.HistoryCount, row.HistoryBytes, rowKindHistory)
	}
	return destination
}

// appendJournalRows appends the rows that the current entry changed, or all rows for a checkpoint.
func (t *tenantTable) appendJournalRows(destination []byte) (record []byte, isCheckpoint bool) {
	changed := t.changedRows
	t.changedRows = t.changedRows[:0]
	t.journalRowCount += 1 + len(changed)/tenantRowSize
	rowCount := len(t.Rows) + t.Tombstones.CountIntervals()
	if t.journalRowCount < max(MinJournalRowCount, journalGrowthFactor*rowCount) {
		return append(destination, changed...), false
	}
	headerSize := len(destination)
	for interval := range slices.Chunk(t.Tombstones.Boundaries, 2) {
		destination = appendRow(destination, interval[0], interval[1], 0, rowKindTombstones)
	}
	for _, tenantID := range slices.Sorted(maps.Keys(t.Rows)) {
		destination = appendTenantRow(destination, tenantID, t.Rows[tenantID])
	}
	t.journalRowCount = 1 + (len(destination)-headerSize)/tenantRowSize
	return destination, true
}

func (t *tenantTable) loadRows(packed []byte) error {
	t.journalRowCount += 1 + len(packed)/tenantRowSize
	isDeleted := false // of the last usage row, which the table lacks if it has no keys
	for encoded := range slices.Chunk(packed, tenantRowSize) {
		first, second, third := binary.LittleEndian.Uint64(encoded), binary.LittleEndian.Uint64(encoded[8:]), binary.LittleEndian.Uint64(encoded[16:])
		switch kind := encoded[24]; kind {
		case rowKindTombstones:
			t.addTombstones(first, second)
		case rowKindUsage, rowKindDeleted:
			isDeleted = kind == rowKindDeleted
			t.replaceRow(first, t.Rows[first], tenantRow{Usage{KeyCount: second, ValueBytes: third}, isDeleted})
		case rowKindHistory:
			t.replaceRow(first, t.Rows[first], tenantRow{t.Rows[first].add(Usage{HistoryCount: second, HistoryBytes: third}), isDeleted})
		case rowKindAttributes:
			row := t.Rows[first]
			row.AttributeBytes = second
			t.replaceRow(first, t.Rows[first], row)
		default:
			return release.NewUnknownError("the journal has a tenant row of kind %d", kind)
		}
	}
	return nil
}

func (t *tenantTable) GetUsage(tenantID uint64) Usage {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.Rows[tenantID].Usage
}

func (t *tenantTable) GetTotalUsage() Usage {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.total
}

func (t *tenantTable) listTenantsWithRecords() []uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Sorted(maps.Keys(t.withRecords))
}

// findPurging returns the lowest deleted tenant that still has a row.
func (t *tenantTable) findPurging() (tenantID uint64, ok bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for candidate := range t.purging {
		if !ok || candidate < tenantID {
			tenantID, ok = candidate, true
		}
	}
	return tenantID, ok
}
