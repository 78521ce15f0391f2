package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/index/store"
)

// Apply implements consensus.StateMachine. The result is a []outcome for writes, a
// *wire.StepMoveResponse for a move step, a *wire.RepairGroupResponse for a repair, and otherwise nil.
func (m *Machine) Apply(batch *pebble.Batch, logged consensus.Entry) (result any, err error) {
	entry, err := m.decoder.decodeEntry(logged.Data)
	if err != nil {
		return nil, fmt.Errorf("decode index entry %d: %w", logged.Index, err)
	}
	m.batch, m.next.AppliedIndex = batch, logged.Index
	if err := m.raiseFeatureLevel(entry.FeatureLevel); err != nil {
		return nil, fmt.Errorf("apply index entry %d: %w", logged.Index, err)
	}
	if err := m.applyTime(entry); err != nil {
		return nil, fmt.Errorf("apply the time of index entry %d: %w", logged.Index, err)
	}
	m.next.EpochFloor = max(m.next.EpochFloor, entry.EpochFloor)
	m.Tenants.markDeleted(entry.DeletedTenantIds)
	switch {
	case len(entry.Writes) > 0:
		result, err = m.applyWrites(entry)
	case len(entry.SweepKeys) > 0:
		err = m.applySweep(entry)
	case entry.MoveStep != nil:
		result, err = m.applyMoveStep(entry)
	case entry.IsSuspension:
		err = m.applySuspension()
	case entry.Repair != nil:
		result, err = m.applyRepair(entry.Repair)
	case len(entry.InitialSpans) > 0:
		err = m.saveOwnership(entry.InitialSpans, nil)
	}
	if err != nil {
		return nil, fmt.Errorf("apply index entry %d: %w", logged.Index, err)
	}
	m.results.writeRecords(batch, logged.Index)
	m.results.removeExpired(batch, m.next.GetElapsedMs())
	m.writeJournalRecord()
	return result, nil
}

func (m *Machine) applyWrites(entry *wire.IndexEntry) ([]Outcome, error) {
	outcomes := make([]Outcome, len(entry.Writes))
	// In this short loop the cache misses of many writes overlap.
	for _, write := range entry.Writes {
		m.results.prefetch(requestID(write.RequestId))
		m.getModifiedIndex(write.Key).Load()
	}
	for position, write := range entry.Writes {
		// If the counter depended on an outcome, one wrong head would change the versions of all later writes.
		if entry.ReservesVersions && (len(write.Head) > 0 || write.IsRenewal) {
			m.next.lastVersion++
		}
		if stored, ok := m.results.findForWrite(write, m.next.GetElapsedMs()); ok {
			outcomes[position] = stored.getOutcome(write.Fingerprint)
			continue
		}
		if write.CanceledDeadlineMs != 0 {
			outcomes[position] = m.cancelAttempts(write, position)
			continue
		}
		if status, isRefused := m.checkWrite(write); isRefused {
			outcomes[position] = Outcome{Status: status}
			continue
		}
		if write.IsRenewal {
			if err := m.fillRenewedHead(write); err != nil {
				return nil, err
			}
		}
		previous, err := m.readWritten(entry, position)
		if err != nil {
			return nil, err
		}
		if m.isWriteUndecided(entry, write, previous) {
			outcomes[position] = Outcome{Status: wire.WriteStatus_WRITE_STATUS_NOT_OWNED}
			continue
		}
		if m.isAttemptSuperseded(write, previous) {
			outcomes[position] = Outcome{Status: wire.WriteStatus_WRITE_STATUS_SUPERSEDED}
		} else {
			outcomes[position] = m.executeWrite(entry, write, previous)
		}
		m.storeContentResults(write, len(entry.Writes)+2*position, outcomes[position])
		m.storeResult(write, position, outcomes[position])
	}
	return outcomes, nil
}

// checkWrite makes the checks whose failure is not stored as the request's result.
func (m *Machine) checkWrite(write *wire.LoggedWrite) (status wire.WriteStatus, isRefused bool) {
	isPut := len(write.Head) > 0
	switch {
	case !m.next.Owns(write.Key) || m.next.IsMoving(write.Key, PhaseFrozen):
		return wire.WriteStatus_WRITE_STATUS_NOT_OWNED, true
	case write.DeadlineMs < m.next.GetElapsedMs() || m.isAttemptCanceled(write):
		return wire.WriteStatus_WRITE_STATUS_DEADLINE_EXCEEDED, true
	case m.next.hasImportedSince(write.Key, write.DeadlineRoutesEpoch): // Before the deadline, every result is still stored.
		return wire.WriteStatus_WRITE_STATUS_STALE_ROUTES, true
	case m.Tenants.IsDeleted(store.GetTenantID(write.Key)):
		return wire.WriteStatus_WRITE_STATUS_TENANT_DELETED, true
	case write.IsMapBehind:
		return wire.WriteStatus_WRITE_STATUS_MAP_BEHIND, true
	case isPut && (write.DomainCount < clustermap.MinDomainCount || write.Epoch < m.next.EpochFloor):
		return wire.WriteStatus_WRITE_STATUS_STALE_EPOCH, true
	}
	return 0, false
}

func (m *Machine) executeWrite(entry *wire.IndexEntry, write *wire.LoggedWrite, previous store.HeadSummary) Outcome {
	liveVersion, next := previous.Version, m.computeExpiry(entry, write)
	if store.IsExpired(previous.ExpiresAtMs, m.next.TimeMs) {
		liveVersion = 0
	}
	switch {
	case isSourceAbsent(write):
		return Outcome{Status: wire.WriteStatus_WRITE_STATUS_SOURCE_ABSENT}
	case store.IsExpired(next.ExpiresAtMs, m.next.TimeMs):
		return Outcome{Status: wire.WriteStatus_WRITE_STATUS_EXPIRY_IN_PAST}
	case !IsConditionMet(write.Condition, liveVersion):
		return Outcome{Status: wire.WriteStatus_WRITE_STATUS_PRECONDITION_FAILED}
	case write.IsRenewal && (liveVersion == 0 || len(write.Head) == 0):
		return Outcome{Status: wire.WriteStatus_WRITE_STATUS_PRECONDITION_FAILED}
	case len(write.Head) == 0:
		m.replaceHead(write.Key, previous, nil)
		return Outcome{}
	}
	if !entry.ReservesVersions {
		m.next.lastVersion++
	}
	m.valueBuffer = store.AppendHead(m.valueBuffer[:0], m.next.lastVersion, next, write.Head)
	m.replaceHead(write.Key, previous, m.pendingBytes.Clone(m.valueBuffer))
	return Outcome{Version: m.next.lastVersion, ExpiresAtMs: next.ExpiresAtMs}
}

// IsConditionMet takes liveVersion 0 for an absent key.
func IsConditionMet(condition *wire.Condition, liveVersion uint64) bool {
	if condition == nil {
		return true
	}
	if liveVersion == 0 {
		return !condition.MustExist && len(condition.MatchVersions) == 0
	}
	return !condition.MustNotExist && !slices.Contains(condition.ExcludeVersions, liveVersion) &&
		(len(condition.MatchVersions) == 0 || slices.Contains(condition.MatchVersions, liveVersion))
}

func (m *Machine) storeResult(write *wire.LoggedWrite, position int, executed Outcome) {
	timeMs := m.next.GetElapsedMs()
	record := resultRecord{getResultID(write), store.GetTenantID(write.Key), storedResult{
		Outcome: executed, fingerprint: write.Fingerprint,
		keepUntilMs: max(write.DeadlineMs, roundRetentionEnd(max(write.KeepUntilMs, timeMs+int64(write.RetentionMs)), timeMs)),
	}}
	m.results.add(record)
	if m.next.IsMoving(write.Key, PhaseExporting) {
		key := store.AppendNumberedKey(nil, store.ChangePrefix, m.next.AppliedIndex, uint64(position))
		m.set(key, append(record.appendTo(nil), write.Key...))
	}
}

// applySweep judges each head now, because the leader may have chosen the keys long ago. It trusts only a copy
// that leads to a removal, so that a damaged leader cannot make the heads of the other replicas differ.
func (m *Machine) applySweep(entry *wire.IndexEntry) error {
	for position, key := range entry.SweepKeys {
		isPurged := m.next.IsMoving(key, PhaseReleased) || m.next.IsMoving(key, PhaseDiscarding) || m.Tenants.IsDeleted(store.GetTenantID(key))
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

// readWritten is readReplaced for a write. Each replica decides a condition from its own head, so that the intact
// ones agree with each other.
func (m *Machine) readWritten(entry *wire.IndexEntry, position int) (store.HeadSummary, error) {
	write := entry.Writes[position]
	if write.Condition == nil && !write.IsRenewal && !m.mayRepeatCommit(write) {
		return m.readReplaced(entry, position, write.Key, write.Head)
	}
	head, err := m.readHead(write.Key)
	return store.ParseHeadSummary(head), err
}

// readReplaced is readPrevious for a key that gets head. With an equal hash no reference is written and no
// key deleted, which a damaged leader must not cause on the other replicas.
func (m *Machine) readReplaced(entry *wire.IndexEntry, position int, key, head []byte) (store.HeadSummary, error) {
	return m.readPrevious(entry, position, key, func(copied store.HeadSummary) bool {
		return !bytes.Equal(copied.Hash, store.ParseHeadSummary(head).Hash)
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

// fillRenewedHead makes a renewal a put of the key's stored head, if it has one.
func (m *Machine) fillRenewedHead(write *wire.LoggedWrite) error {
	head, err := m.readHead(write.Key)
	write.Head = store.GetLoggedHead(head)
	return err
}

// readHead returns the stored head of key, which is valid until Commit, or nil.
func (m *Machine) readHead(key []byte) ([]byte, error) {
	if head, ok := m.pendingHeads[string(key)]; ok {
		return head, nil
	}
	m.applyReads.Inc()
	m.keyBuffer = store.AppendHeadKey(m.keyBuffer[:0], key)
	head, closer, err := m.next.store.DB.Get(m.keyBuffer)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return m.pendingBytes.Clone(head), closer.Close()
}

// replaceHead is the only function that changes a head. An empty head deletes the key. key and head
// must stay unmodified until Commit.
func (m *Machine) replaceHead(key []byte, previous store.HeadSummary, head []byte) {
	next := store.ParseHeadSummary(head)
	if !previous.Exists() && !next.Exists() {
		return
	}
	m.getModifiedIndex(key).Store(m.next.AppliedIndex)
	m.pendingHeads[unsafe.String(&key[0], len(key))] = head //nolint:gosec // Log entries are immutable.
	m.keyBuffer = store.AppendHeadKey(m.keyBuffer[:0], key)
	if next.Exists() {
		m.writes.Add(pebble.InternalKeyKindSet, m.keyBuffer, head)
	} else {
		m.writes.Add(pebble.InternalKeyKindDelete, m.keyBuffer, nil)
	}
	m.updateSecondaryIndexes(key, previous, next)
	m.recordUsageChange(key, previous, next)
}

// updateSecondaryIndexes never sets a key that exists, because release 77eb4b2 removes these keys by SingleDelete.
// Pebble panics if a read fails while a compaction drops one. See journal/bugs/kb32-compaction-panic.md.
func (m *Machine) updateSecondaryIndexes(key []byte, previous, next store.HeadSummary) {
	if !bytes.Equal(previous.Hash, next.Hash) {
		if previous.Exists() {
			m.keyBuffer = store.AppendReferenceKey(m.keyBuffer[:0], previous.Hash, key)
			m.writes.Add(pebble.InternalKeyKindDelete, m.keyBuffer, nil)
		}
		if next.Exists() {
			m.keyBuffer = binary.BigEndian.AppendUint32(store.AppendReferenceKey(m.keyBuffer[:0], next.Hash, key), next.Size)
			keyLength := store.ReferenceKeyOffset + len(key)
			m.writes.Add(pebble.InternalKeyKindSet, m.keyBuffer[:keyLength], m.keyBuffer[keyLength:])
		}
	}
	m.updateExpiryIndex(store.ExpiryPrefix, key, previous.ExpiresAtMs, next.ExpiresAtMs)
	m.updateExpiryIndex(store.ElapsedExpiryPrefix, key, previous.ElapsedExpiryMs, next.ElapsedExpiryMs)
}

func (m *Machine) updateExpiryIndex(prefix byte, key []byte, previousMs, nextMs int64) {
	if previousMs != nextMs && previousMs != 0 {
		m.keyBuffer = store.AppendExpiryKey(m.keyBuffer[:0], prefix, previousMs, key)
		m.writes.Add(pebble.InternalKeyKindDelete, m.keyBuffer, nil)
	}
	if previousMs != nextMs && nextMs != 0 {
		m.keyBuffer = store.AppendExpiryKey(m.keyBuffer[:0], prefix, nextMs, key)
		m.writes.Add(pebble.InternalKeyKindSet, m.keyBuffer, nil)
	}
}
