package state

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

const (
	// maxSweepTenantCount bounds the tenants whose oldest record one sweep reads.
	maxSweepTenantCount = 256
	maxPurgeRecordCount = 256
)

// historyCursors lets the sweeps visit the tenants with history records in turns.
type historyCursors struct {
	// dueIDs is visited next, and starts with the tenants that the last sweep has not finished. laterIDs refills it.
	dueIDs, laterIDs []uint64
	// oldestMs has, by tenant id, a time before which no age record is left. It holds whether or not a sweep is applied.
	oldestMs map[uint64]int64
}

func (c *historyCursors) refillQueue(tenants *tenantTable, urgentIDs []uint64) {
	if len(c.laterIDs) == 0 {
		c.laterIDs = tenants.listTenantsWithRecords()
		maps.DeleteFunc(c.oldestMs, func(tenantID uint64, _ int64) bool {
			_, hasRecords := slices.BinarySearch(c.laterIDs, tenantID)
			return !hasRecords
		})
	}
	count := min(len(c.laterIDs), max(0, maxSweepTenantCount-len(c.dueIDs)))
	dueIDs := slices.Clone(c.dueIDs)
	for _, tenantID := range slices.Concat(urgentIDs[:min(len(urgentIDs), count)], c.laterIDs[:count]) {
		if !slices.Contains(dueIDs, tenantID) {
			dueIDs = append(dueIDs, tenantID)
		}
	}
	c.dueIDs, c.laterIDs = dueIDs, c.laterIDs[count:]
}

// AddOldRecords follows AddExpiredKeys. It takes each tenant's oldest history records while they are garbage, have
// left its period at timeMs, or are among its excessBytes.
func (b *SweepBatch) AddOldRecords(s *Snapshot, tenants *tenantTable, timeMs int64, excessBytes map[uint64]uint64) error {
	cursors := &b.Cursors.history
	if cursors.oldestMs == nil {
		cursors.oldestMs = map[uint64]int64{}
	}
	cursors.refillQueue(tenants, slices.Sorted(maps.Keys(excessBytes)))
	for len(cursors.dueIDs) > 0 {
		tenantID := cursors.dueIDs[0]
		cursors.dueIDs = cursors.dueIDs[1:]
		if s.isHistoryMoving(tenantID) {
			continue
		}
		if err := b.addTenantRecords(s, tenantID, timeMs, excessBytes[tenantID]); err != nil {
			return err
		}
		if len(b.Records) >= MaxSweepKeyCount {
			cursors.dueIDs, b.HasMoreExpired = append(cursors.dueIDs, tenantID), true
			break
		}
	}
	return nil
}

func (b *SweepBatch) addTenantRecords(s *Snapshot, tenantID uint64, timeMs int64, excessBytes uint64) error {
	history, err := s.readHistory(tenantID)
	if err != nil {
		return err
	}
	if excessBytes > 0 {
		b.OverQuotaTenantIDs = append(b.OverQuotaTenantIDs, tenantID)
	}
	oldestMs := s.TimeMs // No later change is older.
	err = s.scan(store.GetAgeBounds(tenantID, b.Cursors.history.oldestMs[tenantID]), func(databaseKey, value []byte) bool {
		id := store.ParseAgeKey(databaseKey)
		oldestMs = min(oldestMs, id.TimeMs)
		if excessBytes == 0 && id.TimeMs > getPeriodStartMs(history, timeMs) && getRanges(history).hasRecord(id) {
			return false
		}
		byteCount, _ := binary.Uvarint(value)
		b.Records, excessBytes = append(b.Records, id.BuildRecord(nil)), excessBytes-min(excessBytes, byteCount)
		return len(b.Records) < MaxSweepKeyCount
	})
	if err == nil {
		b.Cursors.history.oldestMs[tenantID] = oldestMs
	}
	return err
}

// addPurgedRecords reports whether span has any history records from the cursor on.
func (b *SweepBatch) addPurgedRecords(s *Snapshot, span *wire.Span) (hasAny bool, err error) {
	bounds, limit := store.GetHistoryBounds(span), len(b.Records)+maxPurgeRecordCount
	if b.Cursors.purgedRecord != nil {
		bounds.Lower = b.Cursors.purgedRecord
	}
	err = s.scan(bounds, func(databaseKey, _ []byte) bool {
		hasAny, b.Records = true, append(b.Records, store.ParseHistoryKey(databaseKey).BuildRecord(nil))
		b.Cursors.purgedRecord = append(bytes.Clone(databaseKey), 0)
		return len(b.Records) < limit
	})
	return hasAny, err
}
