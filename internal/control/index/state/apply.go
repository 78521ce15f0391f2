package state

import (
	"cmp"
	"errors"
	"fmt"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/index/store"
)

// DamagedTimes is the result of an entry whose times do not match their checksum. Every replica has the same bytes, and
// applies it as an empty entry.
type DamagedTimes struct{}

// Apply implements consensus.StateMachine. The result is a []Outcome for commands, a
// *wire.StepMoveResponse for a move step, a *wire.RepairGroupResponse for a repair, DamagedTimes, or nil.
func (m *Machine) Apply(batch *pebble.Batch, logged consensus.Entry) (result any, err error) {
	decoded, err := m.decoder.decodeEntry(logged.Data)
	if err != nil {
		return nil, fmt.Errorf("decode index entry %d: %w", logged.Index, err)
	}
	entry, previousOwnership, previousSpans := decoded.IndexEntry, m.next.Ownership, m.next.GetOwnedSpans()
	m.batch, m.next.AppliedIndex = batch, logged.Index
	if err := m.raiseFeatureLevel(entry); err != nil {
		return nil, fmt.Errorf("apply index entry %d: %w", logged.Index, err)
	}
	if err := m.applyTime(entry); err != nil {
		return nil, fmt.Errorf("apply the time of index entry %d: %w", logged.Index, err)
	}
	m.next.EpochFloor = max(m.next.EpochFloor, entry.EpochFloor)
	m.Tenants.markDeleted(entry.DeletedTenantIds)
	switch {
	case decoded.hasDamagedTimes:
		result = DamagedTimes{}
	case len(decoded.commands) > 0:
		result, err = m.applyCommands(decoded)
	case len(entry.SweepKeys)+len(entry.SweepRecords) > 0:
		err = errors.Join(m.applySweep(entry), m.applyRecordSweep(entry))
	case entry.HistorySettings != nil:
		err = m.applyHistorySettings(entry)
	case entry.MoveStep != nil:
		result, err = m.applyMoveStep(entry)
	case entry.MigrationStep != nil:
		err = m.applyMigrationStep(entry.MigrationStep, m.convertReference)
	case entry.IsSuspension:
		err = m.applySuspension()
	case entry.Repair != nil:
		result, err = m.applyRepair(entry.Repair)
	case len(entry.InitialSpans) > 0:
		err = m.saveOwnership(entry.InitialSpans, nil)
	}
	if err == nil && !decoded.hasDamagedTimes {
		err = m.recordUncertainTimes(entry)
	}
	if err = cmp.Or(err, m.historyErr); err != nil {
		return nil, fmt.Errorf("apply index entry %d: %w", logged.Index, err)
	}
	m.results.writeRecords(batch, logged.Index)
	m.results.removeExpired(batch, m.next.GetElapsedMs())
	m.next.recent.removeExpired(m.next.GetElapsedMs())
	m.writeJournalRecord()
	if m.next.Ownership != previousOwnership {
		m.next.Changes.AddOwnershipChange(logged.Index, previousSpans, m.next.GetOwnedSpans())
	}
	m.next.Changes.EndEntry(logged.Index, m.next.GetElapsedMs())
	return result, nil
}

// applySweep judges each head now, because the leader may have chosen the keys long ago. It trusts only a copy
// that leads to a removal, so that a damaged leader cannot make the heads of the other replicas differ.
func (m *Machine) applySweep(entry *wire.IndexEntry) error {
	if len(m.histories) > 0 && len(entry.SweepKeys) > 0 {
		m.next.lastVersion++ // for the history records of the removals
	}
	for position, key := range entry.SweepKeys {
		isPurged := m.isPurged(key)
		previous, err := m.readPrevious(entry, position, key, func(copied store.HeadSummary) bool {
			return isPurged && copied.Exists() || m.next.hasExpired(key, copied.Expiry) &&
				m.isExpiryIndexed(store.ExpiryPrefix, key, copied.ExpiresAtMs) && m.isExpiryIndexed(store.ElapsedExpiryPrefix, key, copied.ElapsedExpiryMs)
		})
		if err != nil {
			return err
		}
		if isPurged || m.next.hasExpired(key, previous.Expiry) {
			m.replaceHead(key, previous, nil)
		}
	}
	return nil
}

func (m *Machine) isPurged(key []byte) bool {
	return m.next.IsMoving(key, PhaseReleased) || m.next.IsMoving(key, PhaseDiscarding) || m.Tenants.IsDeleted(store.GetTenantID(key))
}

// isExpiryIndexed confirms the expiry that a leader, which may be damaged, has read. It is cheaper than a read
// of the head, because the records of one sweep are adjacent.
func (m *Machine) isExpiryIndexed(prefix byte, key []byte, expiryMs int64) bool {
	if _, isPending := m.pendingHeads[string(key)]; isPending || expiryMs == 0 {
		return !isPending
	}
	m.keyBuffer = store.AppendExpiryKey(m.keyBuffer[:0], prefix, expiryMs, key)
	_, closer, err := m.next.store.DB.Get(m.keyBuffer)
	return err == nil && closer.Close() == nil
}

// readReplaced is readPrevious for a key that gets the head next, or none. With the same body no reference is written, and
// without a previous version no key is deleted. A damaged leader must cause neither on the other replicas.
func (m *Machine) readReplaced(entry *wire.IndexEntry, position int, key []byte, next store.HeadSummary) (store.HeadSummary, error) {
	return m.readPrevious(entry, position, key, func(copied store.HeadSummary) bool {
		return !copied.SharesBody(next) && (copied.Exists() || len(next.Hash) > 0)
	})
}

// readPrevious returns the current head of the entry's key at position. Whether it uses the leader's
// copy differs between replicas, but the result does not. It uses that copy only if isTrusted accepts it.
func (m *Machine) readPrevious(entry *wire.IndexEntry, position int, key []byte, isTrusted func(store.HeadSummary) bool) (store.HeadSummary, error) {
	if basis := entry.BasisIndex; basis != 0 && basis >= m.next.restoredIndex && basis >= m.getModifiedIndex(key).Load() {
		if copied := store.ParseHeadSummary(entry.PreviousHeads[position]); isTrusted(copied) {
			return copied, nil
		}
	}
	head, err := m.readHead(key)
	return store.ParseHeadSummary(head), err
}

// readHead returns the stored head of key, which is valid until Commit, or nil.
func (m *Machine) readHead(key []byte) ([]byte, error) {
	if head, ok := m.pendingHeads[string(key)]; ok {
		return head, nil
	}
	m.applyReads.Inc()
	m.keyBuffer = store.AppendHeadKey(m.keyBuffer[:0], key)
	record, closer, err := m.next.store.DB.Get(m.keyBuffer)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return m.pendingBytes.Clone(m.codec.Decode(key, record)), closer.Close()
}

// replaceHead is the only function that changes a head. An empty head deletes the key. key and head
// must stay unmodified until Commit.
func (m *Machine) replaceHead(key []byte, previous store.HeadSummary, head []byte) {
	next := store.ParseHeadSummary(head)
	if !previous.Exists() && !next.Exists() {
		return
	}
	historyUsage := m.recordChange(key, next)
	m.getModifiedIndex(key).Store(m.next.AppliedIndex)
	m.pendingHeads[unsafe.String(&key[0], len(key))] = head //nolint:gosec // Log entries are immutable.
	m.keyBuffer = store.AppendHeadKey(m.keyBuffer[:0], key)
	record := head
	if m.next.HasFeatureLevel(release.FeatureLevel3) {
		record = m.codec.Encode(key, head)
	}
	if next.Exists() {
		m.writes.Add(pebble.InternalKeyKindSet, m.keyBuffer, record)
	} else {
		m.writes.Add(pebble.InternalKeyKindDelete, m.keyBuffer, nil)
	}
	m.updateSecondaryIndexes(key, previous, next, store.IsCompactHead(record))
	m.recordUsageChange(key, historyUsage.add(GetHeadUsage(next)).subtract(GetHeadUsage(previous)))
	// Moves and purges change nothing that a tenant can read.
	if m.next.Owns(key) && (next.Exists() || !m.Tenants.IsDeleted(store.GetTenantID(key))) {
		m.next.Changes.AddChange(m.next.AppliedIndex, key, cmp.Or(next.Version, previous.Version), !next.Exists())
	}
}
