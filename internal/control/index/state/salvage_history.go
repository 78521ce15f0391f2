package state

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus/salvage"
	"github.com/corvane/certkv/internal/control/index/store"
)

// A salvage keeps no history. Its replay must still tell which records may differ from those of an undamaged replica,
// and unknown history must not keep it from replaying a write.

var recordSpan = salvage.GetKindSpan(store.HistoryPrefix, store.HistoryPrefix)

// listInexactRecords follows Apply. It returns the database keys of the history records that have only the leader's
// summary of a head, because the head is unknown.
func (s *Salvager) listInexactRecords() (databaseKeys [][]byte) {
	for databaseKey, record := range s.pendingRecords {
		if record.replaced.Exists() && s.isHeadUnknown(store.ParseHistoryKey([]byte(databaseKey)).Key) {
			databaseKeys = append(databaseKeys, []byte(databaseKey))
		}
	}
	return databaseKeys
}

// mayReadUnknownRecords reports whether the usage and the references after entry depend on unknown history records.
func (s *Salvager) mayReadUnknownRecords(entry *wire.IndexEntry) bool {
	isUnknown := func(record *wire.HistoryRecord) bool {
		return s.unknown.Contains(store.AppendHistoryKey(nil, store.GetChangeID(record)))
	}
	if slices.ContainsFunc(slices.Concat(entry.SweepRecords, entry.MoveStep.GetChunk().GetHistoryRecords()), isUnknown) {
		return true
	}
	mayHaveRecords := !s.hasUsage || s.Tenants.GetTotalUsage().HistoryCount > 0
	return entry.MoveStep != nil && entry.MoveStep.Chunk == nil && mayHaveRecords && s.next.HasFeatureLevel(release.FeatureLevel3) &&
		s.unknown.GetSpans().Overlaps(recordSpan)
}

// dropHistory precedes the rebuild, which removes the secondary records.
func (s *Salvager) dropHistory() error {
	clear(s.histories)
	return errors.Join(
		s.next.store.DB.DeleteRange(recordSpan.Start, recordSpan.End, pebble.NoSync),
		s.next.store.DB.DeleteRange([]byte{store.TenantHistoryPrefix}, []byte{store.TenantHistoryPrefix + 1}, pebble.NoSync),
	)
}
