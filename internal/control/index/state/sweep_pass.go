package state

import (
	"bytes"
	"math"
	"slices"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

const (
	// MaxPassKeyCount is one tenant's share of a pass.
	MaxPassKeyCount = 32 * MaxSweepKeyCount
	// maxSweepSkipCount bounds the seeks of one sweep.
	maxSweepSkipCount = 4096
)

// sweepPass is one scan of a backlog of expired keys, over many sweeps. It skips the tenants that have had their
// share, because the keys behind theirs count against other tenants' quotas until they are removed.
type sweepPass struct {
	// keyCounts is by tenant id. It may include keys of a sweep that failed.
	keyCounts map[uint64]int
	// position is nil until a key is skipped. SweepCursors.expiry then stays at that key for the next pass.
	position []byte
	// tenantIDs, unless nil, is the sorted list of the only tenants whose keys the pass takes.
	tenantIDs []uint64
}

// findNextTenant returns the first id from tenantID on that the pass includes, or one beyond all tenants.
func (p *sweepPass) findNextTenant(tenantID uint64) uint64 {
	if p.tenantIDs == nil {
		return tenantID
	}
	if index, _ := slices.BinarySearch(p.tenantIDs, tenantID); index < len(p.tenantIDs) {
		return p.tenantIDs[index]
	}
	return math.MaxUint64
}

// AddPriorityKeys follows AddExpiredKeys. In a backlog, it runs a second pass for the sorted result of takeTenantIDs.
func (b *SweepBatch) AddPriorityKeys(s *Snapshot, takeTenantIDs func() []uint64) error {
	pass := &b.Cursors.priorityPass
	if pass.tenantIDs == nil {
		*pass = sweepPass{tenantIDs: takeTenantIDs(), position: []byte{store.ExpiryPrefix}}
	}
	if !b.HasMoreExpired || pass.tenantIDs == nil {
		*pass = sweepPass{}
		return nil
	}
	priority := SweepBatch{Cursors: SweepCursors{expiry: b.Cursors.expiry, pass: *pass}}
	_, err := priority.continuePass(s, s.TimeMs)
	b.Keys, *pass = append(b.Keys, priority.Keys...), priority.Cursors.pass
	return err
}

// continuePass takes keys that have expired by dueMs of group time. It reports whether the pass has skipped any.
func (b *SweepBatch) continuePass(s *Snapshot, dueMs int64) (hasSkipped bool, err error) {
	cursors, pass, end := &b.Cursors, &b.Cursors.pass, getExpiryEnd(store.ExpiryPrefix, dueMs)
	if pass.keyCounts == nil {
		pass.keyCounts = map[uint64]int{}
	}
	hasSkipped = pass.position != nil
	advanceCursor := func(key []byte) {
		if !hasSkipped { // A later write can add any expiry after group time.
			cursors.expiry = slices.MinFunc([][]byte{bytes.Clone(key), getExpiryEnd(store.ExpiryPrefix, s.TimeMs)}, bytes.Compare)
		}
	}
	s.Iterator.SetBounds([]byte{store.ExpiryPrefix}, end)
	isValid := s.Iterator.SeekGE(slices.MaxFunc([][]byte{{store.ExpiryPrefix}, cursors.expiry, pass.position}, bytes.Compare))
	for skipCount := 0; isValid && len(b.Keys) < MaxSweepKeyCount && skipCount < maxSweepSkipCount; {
		key := s.Iterator.Key()
		tenantID := store.GetTenantID(key[store.ExpiryKeyOffset:])
		if pass.findNextTenant(tenantID) == tenantID && pass.keyCounts[tenantID] < MaxPassKeyCount {
			pass.keyCounts[tenantID]++
			b.Keys = append(b.Keys, b.copies.Clone(key[store.ExpiryKeyOffset:]))
			isValid = s.Iterator.Next()
			continue
		}
		advanceCursor(key)
		hasSkipped, skipCount = true, skipCount+1
		isValid = s.Iterator.SeekGE(wire.AppendIndexKey(bytes.Clone(key[:store.ExpiryKeyOffset]), pass.findNextTenant(tenantID+1), nil))
	}
	b.HasMoreExpired = isValid || hasSkipped
	if !isValid {
		advanceCursor(end)
		*pass = sweepPass{}
	} else if advanceCursor(s.Iterator.Key()); hasSkipped {
		pass.position = bytes.Clone(s.Iterator.Key())
	}
	return hasSkipped, s.Iterator.Error()
}
