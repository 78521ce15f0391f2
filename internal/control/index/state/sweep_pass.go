package state

import (
	"bytes"
	"slices"

	"github.com/corvane/certkv/internal/cluster/keyspan"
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
		if pass.keyCounts[tenantID] < MaxPassKeyCount {
			pass.keyCounts[tenantID]++
			b.Keys = append(b.Keys, b.copies.Clone(key[store.ExpiryKeyOffset:]))
			isValid = s.Iterator.Next()
			continue
		}
		advanceCursor(key)
		hasSkipped, skipCount = true, skipCount+1
		isValid = s.Iterator.SeekGE(slices.Concat(key[:store.ExpiryKeyOffset], keyspan.ForTenant(tenantID).End))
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
