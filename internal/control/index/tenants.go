package index

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"github.com/corvane/certkv/internal/keyspan"
	"github.com/corvane/certkv/internal/wire"
)

const (
	tenantRowSize = 3*8 + 1
	// A checkpoint replaces the journal when that has this many times the rows of the table.
	journalGrowthFactor = 4
	minJournalRowCount  = 1 << 14
)

type tenantRow struct {
	usage
	isDeleted bool
}

// tenantTable has each tenant's usage and tombstone. It lives in memory, and is saved in the journal
// records. Only the state machine writes it, and so reads it without the mutex. Other readers may see
// the effects of an entry before they are published.
type tenantTable struct {
	changedRows     []byte // by the current entry
	journalRowCount int

	mutex sync.Mutex
	rows  map[uint64]tenantRow
	total usage
	// purging has the deleted tenants that still have heads.
	purging map[uint64]struct{}
}

func (t *tenantTable) reset() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.rows, t.purging, t.total = map[uint64]tenantRow{}, map[uint64]struct{}{}, usage{}
	t.changedRows, t.journalRowCount = nil, 0
}

func (t *tenantTable) isDeleted(tenantID uint64) bool { return t.rows[tenantID].isDeleted }

// replaceRow requires previous to be the current row.
func (t *tenantTable) replaceRow(tenantID uint64, previous, row tenantRow) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.total = t.total.add(row.subtract(previous.usage))
	if row == (tenantRow{}) {
		delete(t.rows, tenantID)
	} else {
		t.rows[tenantID] = row
	}
	if row.isDeleted && row.keyCount > 0 {
		t.purging[tenantID] = struct{}{}
	} else if row.isDeleted {
		delete(t.purging, tenantID)
	}
}

func (t *tenantTable) updateRow(tenantID uint64, update func(tenantRow) tenantRow) {
	previous := t.rows[tenantID]
	if row := update(previous); row != previous {
		t.replaceRow(tenantID, previous, row)
		t.changedRows = appendTenantRow(t.changedRows, tenantID, row)
	}
}

func (t *tenantTable) addUsage(tenantID uint64, change usage) {
	t.updateRow(tenantID, func(row tenantRow) tenantRow { return tenantRow{row.add(change), row.isDeleted} })
}

func (t *tenantTable) markDeleted(tenantIDs []uint64) {
	for _, tenantID := range tenantIDs {
		t.updateRow(tenantID, func(row tenantRow) tenantRow { return tenantRow{row.usage, true} })
	}
}

// listDeleted returns the deleted tenants whose keys overlap span.
func (t *tenantTable) listDeleted(span *wire.Span) (tenantIDs []uint64) {
	for tenantID, row := range t.rows {
		if row.isDeleted && keyspan.Overlaps(span, keyspan.ForTenant(tenantID)) {
			tenantIDs = append(tenantIDs, tenantID)
		}
	}
	slices.Sort(tenantIDs)
	return tenantIDs
}

func appendTenantRow(destination []byte, tenantID uint64, row tenantRow) []byte {
	destination = binary.LittleEndian.AppendUint64(destination, tenantID)
	destination = binary.LittleEndian.AppendUint64(destination, row.keyCount)
	destination = binary.LittleEndian.AppendUint64(destination, row.valueBytes)
	if row.isDeleted {
		return append(destination, 1)
	}
	return append(destination, 0)
}

// appendJournalRows appends the rows that the current entry changed, or all rows for a checkpoint.
func (t *tenantTable) appendJournalRows(destination []byte) (record []byte, isCheckpoint bool) {
	changed := t.changedRows
	t.changedRows = t.changedRows[:0]
	t.journalRowCount += 1 + len(changed)/tenantRowSize
	if t.journalRowCount < max(minJournalRowCount, journalGrowthFactor*len(t.rows)) {
		return append(destination, changed...), false
	}
	for _, tenantID := range slices.Sorted(maps.Keys(t.rows)) {
		destination = appendTenantRow(destination, tenantID, t.rows[tenantID])
	}
	t.journalRowCount = 1 + len(t.rows)
	return destination, true
}

func (t *tenantTable) loadRows(packed []byte) {
	t.journalRowCount += 1 + len(packed)/tenantRowSize
	for encoded := range slices.Chunk(packed, tenantRowSize) {
		tenantID := binary.LittleEndian.Uint64(encoded)
		row := tenantRow{usage{binary.LittleEndian.Uint64(encoded[8:]), binary.LittleEndian.Uint64(encoded[16:])}, encoded[24] != 0}
		t.replaceRow(tenantID, t.rows[tenantID], row)
	}
}

func (t *tenantTable) getUsage(tenantID uint64) usage {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.rows[tenantID].usage
}

func (t *tenantTable) getTotalUsage() usage {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.total
}

// findPurging returns the lowest deleted tenant that still has heads.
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
