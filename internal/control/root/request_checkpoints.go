package root

import (
	"cmp"
	"slices"

	"github.com/corvane/certkv/internal/cluster/metering"
	"github.com/corvane/certkv/internal/cluster/release"
)

// checkpointShardCount is part of the format. It is the number of stored RecentTotals, and the factor by which the
// records of busy tenants are written less often than they change.
const checkpointShardCount = 32

// checkpointCycle spreads the writes of the tenants' own records over many entries, from feature level 3 on.
//
// An entry stores all totals that it changes in one RecentTotals, which replaces the one of checkpointShardCount
// sequence numbers before. The same entry checkpoints one shard: it writes the own records of that shard's changed
// tenants. Every shard has had a checkpoint since the replaced record, so none of its rows is still needed.
//
// A tenant is pending exactly if a RecentTotals after its shard's last checkpoint has it. So the stored records determine
// the cycle, and a replica that has restarted writes the same bytes as one that has not.
type checkpointCycle struct {
	sequence         uint64 // of the last RecentTotals
	pendingTenantIDs [checkpointShardCount][]uint64
}

type tenantTotals struct {
	metering.Counts
	isPending bool // the tenant's own record is outdated
}

func getCheckpointShard(tenantID uint64) uint64 { return tenantID % checkpointShardCount }

// deferCheckpoint adds the tenant to the next checkpoint of its shard. The caller stores totals.
func (r *RequestTotals) deferCheckpoint(tenantID uint64, totals *tenantTotals) {
	if !totals.isPending {
		pendingIDs := &r.checkpoints.pendingTenantIDs[getCheckpointShard(tenantID)]
		*pendingIDs, totals.isPending = append(*pendingIDs, tenantID), true
	}
}

// advanceCheckpoints moves the entry's changedTotals into its recentTotals, and replaces them by the next shard's.
func (t *transaction) advanceCheckpoints() {
	if len(t.changedTotals) == 0 || !t.HasFeatureLevel(release.FeatureLevel3) {
		return
	}
	r := t.Requests
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.checkpoints.sequence++
	t.recentTotals = &RecentTotals{Sequence: r.checkpoints.sequence, Totals: metering.EncodeRows(t.changedTotals...)}
	t.changedTotals = t.changedTotals[:0]
	pendingIDs := &r.checkpoints.pendingTenantIDs[r.checkpoints.sequence%checkpointShardCount]
	slices.Sort(*pendingIDs) // Pebble inserts sorted keys faster.
	for _, tenantID := range *pendingIDs {
		if totals, exists := r.totals[tenantID]; exists { // A purge removes it.
			r.totals[tenantID] = tenantTotals{Counts: totals.Counts}
			t.changedTotals = append(t.changedTotals, metering.Row{TenantID: tenantID, Counts: totals.Counts})
		}
	}
	*pendingIDs = (*pendingIDs)[:0]
}

// restoreRecentTotals follows restoreTotals. After a salvage, records may have gaps and outdated sequence numbers.
func (r *RequestTotals) restoreRecentTotals(records []*RecentTotals, tenants *Tenants) error {
	slices.SortFunc(records, func(left, right *RecentTotals) int { return cmp.Compare(left.Sequence, right.Sequence) })
	if len(records) > 0 {
		r.checkpoints.sequence = records[len(records)-1].Sequence
	}
	for _, record := range records {
		rows, err := metering.DecodeRows(record.Totals)
		if err != nil {
			return err
		}
		recordAge := r.checkpoints.sequence - record.Sequence
		for _, row := range rows {
			checkpointAge := (r.checkpoints.sequence + checkpointShardCount - getCheckpointShard(row.TenantID)) % checkpointShardCount
			if recordAge < checkpointAge && tenants.HasID(row.TenantID) { // The id of a purged tenant is never used again.
				totals := tenantTotals{row.Counts, r.totals[row.TenantID].isPending}
				r.deferCheckpoint(row.TenantID, &totals)
				r.totals[row.TenantID] = totals
			}
		}
	}
	return nil
}
