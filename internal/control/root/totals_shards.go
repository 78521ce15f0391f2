package root

import (
	"cmp"
	"slices"

	"github.com/corvane/certkv/internal/cluster/metering"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// totalsShardCount is part of the format. It is also the number of stored RecentTotals.
const totalsShardCount = 32

// shardedTotals holds the totals of existing tenants, and decides how they are stored from feature level 3 on.
//
// An entry stores all totals that it changes in one RecentTotals, which replaces the one of totalsShardCount sequence
// numbers before. The same entry checkpoints the next shard, if that has changed, in one more record. Every shard has
// had its turn since the replaced RecentTotals, so none of those rows is still needed.
//
// A shard counts as changed exactly if a RecentTotals after its last turn has one of its tenants. So the stored records
// determine this state, and a replica that has restarted writes the same bytes as one that has not.
type shardedTotals struct {
	shards   [totalsShardCount]totalsShard
	sequence uint64 // of the last RecentTotals
}

// totalsShard is sorted by tenant id, as the rows of an entry are. A search reads only the dense column of ids.
type totalsShard struct {
	tenantIDs []uint64
	counts    []metering.Counts
	isChanged bool
}

// totalsRecords are what one entry writes. The checkpoint may be nil.
type totalsRecords struct {
	recent     *RecentTotals
	checkpoint *wire.RequestCounts
}

func (s *shardedTotals) getShard(tenantID uint64) *totalsShard {
	return &s.shards[tenantID%totalsShardCount]
}

// findCounts returns nil if the tenant has no totals. The result is valid until a tenant is added or removed.
func (s *shardedTotals) findCounts(tenantID uint64) *metering.Counts {
	shard := s.getShard(tenantID)
	if index, exists := slices.BinarySearch(shard.tenantIDs, tenantID); exists {
		return &shard.counts[index]
	}
	return nil
}

// editCounts is findCounts, but adds a tenant that is in tenants.
func (s *shardedTotals) editCounts(tenantID uint64, tenants *Tenants) *metering.Counts {
	shard := s.getShard(tenantID)
	index, exists := slices.BinarySearch(shard.tenantIDs, tenantID)
	if !exists {
		if !tenants.HasID(tenantID) {
			return nil
		}
		shard.tenantIDs = slices.Insert(shard.tenantIDs, index, tenantID)
		shard.counts = slices.Insert(shard.counts, index, metering.Counts{})
	}
	return &shard.counts[index]
}

// removeTenant leaves the stored rows. A restore omits them, because the id of a purged tenant is never used again.
func (s *shardedTotals) removeTenant(tenantID uint64) {
	shard := s.getShard(tenantID)
	if index, exists := slices.BinarySearch(shard.tenantIDs, tenantID); exists {
		shard.tenantIDs, shard.counts = slices.Delete(shard.tenantIDs, index, index+1), slices.Delete(shard.counts, index, index+1)
	}
}

// buildRecords takes the next sequence number for an entry that has changed these totals.
func (s *shardedTotals) buildRecords(changed []metering.Row) *totalsRecords {
	for _, row := range changed {
		s.getShard(row.TenantID).isChanged = true
	}
	s.sequence++
	records := &totalsRecords{recent: &RecentTotals{Sequence: s.sequence, Totals: metering.EncodeRows(changed...)}}
	if shard := &s.shards[s.sequence%totalsShardCount]; shard.isChanged {
		rows := make([]metering.Row, len(shard.tenantIDs))
		for index, tenantID := range shard.tenantIDs {
			rows[index] = metering.Row{TenantID: tenantID, Counts: shard.counts[index]}
		}
		records.checkpoint, shard.isChanged = metering.EncodeRows(rows...), false
	}
	return records
}

// restoreRecords takes the records of single tenants, which precede level 3, before the checkpoints. After a salvage,
// recent may have gaps and outdated sequence numbers.
func (s *shardedTotals) restoreRecords(checkpoints []*wire.RequestCounts, recent []*RecentTotals, tenants *Tenants) error {
	restoreRow := func(row metering.Row) {
		if counts := s.editCounts(row.TenantID, tenants); counts != nil {
			*counts = row.Counts
		}
	}
	for _, checkpoint := range checkpoints {
		rows, err := metering.DecodeRows(checkpoint)
		if err != nil {
			return err
		}
		for _, row := range rows {
			restoreRow(row)
		}
	}
	slices.SortFunc(recent, func(left, right *RecentTotals) int { return cmp.Compare(left.Sequence, right.Sequence) })
	for _, record := range recent {
		rows, err := metering.DecodeRows(record.Totals)
		if err != nil {
			return err
		}
		s.sequence = recent[len(recent)-1].Sequence
		for _, row := range rows {
			// Unsigned subtraction wraps at a multiple of totalsShardCount.
			if lastTurnAge := (s.sequence - row.TenantID) % totalsShardCount; s.sequence-record.Sequence < lastTurnAge {
				s.getShard(row.TenantID).isChanged = true
				restoreRow(row)
			}
		}
	}
	return nil
}
