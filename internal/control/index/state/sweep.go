package state

import (
	"bytes"
	"slices"

	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

// Limits of one sweep.
const (
	MaxSweepKeyCount = 512
	// Small batches delay lookups little. A move takes full ones, because its groups' next moves wait for its purge.
	maxPurgeKeyCount = 64
	// With correct clocks, group time has removed a head this long after its elapsed expiry.
	elapsedSweepDelayMs = 1500
)

// SweepCursors let a sweep skip the tombstones of earlier sweeps. They are database keys below which
// no garbage is left.
type SweepCursors struct {
	// expiry and elapsedExpiry come from the state at AppliedIndex.
	expiry, elapsedExpiry []byte
	appliedIndex          uint64
	pass, priorityPass    sweepPass
	history               historyCursors
	purge, purgedRecord   []byte
	// purgeSpan is the tenant's or the move's span to which purge and purgedRecord belong.
	purgeSpan       *wire.Span
	purgeMoveNumber uint64
}

// HasUndecidedKey reports whether a head expires between the two times of clock.
func (s *Snapshot) HasUndecidedKey(clock clocks.Reading) (bool, error) {
	isFound := false
	keys := store.Bounds{Lower: getExpiryEnd(store.ExpiryPrefix, clock.NowMs), Upper: getExpiryEnd(store.ExpiryPrefix, clock.LatestMs-clock.GetToleranceMs())}
	err := s.scan(keys, func(_, _ []byte) bool {
		isFound = true
		return false
	})
	return isFound, err
}

// SweepBatch collects the keys of one sweep, and the cursors that are valid once it has been applied.
type SweepBatch struct {
	Keys                          [][]byte
	Records                       []*wire.HistoryRecord
	OverQuotaTenantIDs            []uint64
	copies                        store.Arena
	Cursors                       SweepCursors
	HasMoreExpired, HasMorePurged bool
	// PurgedMove is a move whose span has no heads or history records left.
	PurgedMove *wire.MoveProgress
	// RewindFromMs is a group time that is ahead of the clocks, and by which no stored head has expired.
	RewindFromMs int64
}

// addKeys takes up to maxKeyCount index keys, which start at keyOffset of the database keys. It
// returns the first database key that it has not taken, or keys.upper.
func (b *SweepBatch) addKeys(s *Snapshot, keys store.Bounds, cursor []byte, keyOffset, maxKeyCount int) (next []byte, err error) {
	if len(cursor) > 0 {
		keys.Lower = cursor
	}
	next, limit := keys.Upper, len(b.Keys)+maxKeyCount
	err = s.scan(keys, func(key, _ []byte) bool {
		if len(b.Keys) == limit {
			next = bytes.Clone(key)
			return false
		}
		b.Keys = append(b.Keys, b.copies.Clone(key[keyOffset:]))
		return true
	})
	return next, err
}

// AddExpiredKeys takes keys that are due by either time.
func (b *SweepBatch) AddExpiredKeys(s *Snapshot, clock clocks.Reading) error {
	cursors := &b.Cursors
	if cursors.appliedIndex < max(s.rescanIndex, s.restoredIndex) {
		cursors.expiry, cursors.elapsedExpiry, cursors.pass, cursors.history = nil, nil, sweepPass{}, historyCursors{}
	}
	cursors.appliedIndex = s.AppliedIndex
	hasSkipped, err := b.continuePass(s, max(clock.NowMs, s.TimeMs))
	if !hasSkipped && len(b.Keys) == 0 && s.TimeMs > clock.NowMs+clocks.MaxSkewMs && !s.hasMovingHistory() {
		b.RewindFromMs = s.TimeMs
	}
	if err == nil && !b.HasMoreExpired {
		dueMs := clock.ElapsedMs - elapsedSweepDelayMs
		cursors.elapsedExpiry, err = b.addDueKeys(s, store.ElapsedExpiryPrefix, cursors.elapsedExpiry, dueMs, s.GetElapsedMs())
	}
	return err
}

// addDueKeys takes keys up to dueMs from one of the two expiry indexes, and returns its next cursor.
func (b *SweepBatch) addDueKeys(s *Snapshot, prefix byte, cursor []byte, dueMs, committedMs int64) ([]byte, error) {
	next, err := b.addKeys(s, store.Bounds{Lower: []byte{prefix}, Upper: getExpiryEnd(prefix, dueMs)}, cursor, store.ExpiryKeyOffset, MaxSweepKeyCount-len(b.Keys))
	b.HasMoreExpired = len(b.Keys) == MaxSweepKeyCount
	// A later write can add any expiry after committedMs.
	return slices.MinFunc([][]byte{next, getExpiryEnd(prefix, committedMs)}, bytes.Compare), err
}

// getExpiryEnd returns the database key that follows those of all expiries up to TimeMs.
func getExpiryEnd(prefix byte, timeMs int64) []byte {
	return store.AppendExpiryKey(nil, prefix, max(0, timeMs+1), nil)
}

// AddPurgedKeys takes keys, and then history records, of a span that was moved away, or else of a deleted tenant.
func (b *SweepBatch) AddPurgedKeys(s *Snapshot, tenants *tenantTable) (err error) {
	move := s.Ownership.Move
	span, maxKeyCount := move.GetSpan(), MaxSweepKeyCount
	if !IsPurging(move) {
		tenantID, ok := tenants.findPurging()
		if !ok {
			return nil
		}
		move, span, maxKeyCount = nil, keyspan.ForTenant(tenantID), maxPurgeKeyCount
	}
	if !span.EqualVT(b.Cursors.purgeSpan) || move.GetNumber() != b.Cursors.purgeMoveNumber {
		b.Cursors.purge, b.Cursors.purgedRecord, b.Cursors.purgeSpan, b.Cursors.purgeMoveNumber = nil, nil, span, move.GetNumber()
	}
	previousCount := len(b.Keys)
	b.Cursors.purge, err = b.addKeys(s, store.GetHeadBounds(span), b.Cursors.purge, 1, maxKeyCount)
	if b.HasMorePurged = len(b.Keys) > previousCount; !b.HasMorePurged && err == nil {
		b.HasMorePurged, err = b.addPurgedRecords(s, span)
	}
	if !b.HasMorePurged {
		// The tenant table can be ahead of the snapshot, so a tenant that remains is scanned again.
		b.PurgedMove, b.Cursors.purge, b.Cursors.purgedRecord = move, nil, nil
	}
	return err
}
