package index

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/clustermap"
	"github.com/corvane/certkv/internal/consensus"
	"github.com/corvane/certkv/internal/wire"
)

// Apply implements consensus.StateMachine. The result is a []outcome for writes, a
// *wire.StepMoveResponse for a move step, a *wire.RepairGroupResponse for a repair, and otherwise nil.
func (m *machine) Apply(batch *pebble.Batch, logged consensus.Entry) (result any, err error) {
	entry, err := decodeEntry(logged.Data)
	if err != nil {
		return nil, fmt.Errorf("decode index entry %d: %w", logged.Index, err)
	}
	m.batch, m.next.appliedIndex = batch, logged.Index
	if err := m.applyTime(entry); err != nil {
		return nil, fmt.Errorf("apply the time of index entry %d: %w", logged.Index, err)
	}
	m.next.epochFloor = max(m.next.epochFloor, entry.EpochFloor)
	m.tenants.markDeleted(entry.DeletedTenantIds)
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
	m.results.removeExpired(batch, m.next.getElapsedMs())
	m.writeJournalRecord()
	return result, nil
}

func (m *machine) applyWrites(entry *wire.IndexEntry) ([]outcome, error) {
	outcomes := make([]outcome, len(entry.Writes))
	// In this short loop the cache misses of many writes overlap.
	for _, write := range entry.Writes {
		m.results.prefetch(requestID(write.RequestId))
		m.getModifiedIndex(write.Key).Load()
	}
	for position, write := range entry.Writes {
		if stored, ok := m.results.find(requestID(write.RequestId), m.next.getElapsedMs()); ok {
			outcomes[position] = stored.getOutcome(write.Fingerprint)
			continue
		}
		if status, isRefused := m.checkWrite(write); isRefused {
			outcomes[position] = outcome{status: status}
			continue
		}
		previous, err := m.readReplaced(entry, position, write.Key, write.Head)
		if err != nil {
			return nil, err
		}
		if m.isWriteUndecided(entry, write, previous) {
			outcomes[position] = outcome{status: wire.WriteStatus_WRITE_STATUS_NOT_OWNED}
			continue
		}
		outcomes[position] = m.executeWrite(write, previous, m.computeExpiry(entry, write))
		m.storeResult(write, position, outcomes[position])
	}
	return outcomes, nil
}

// checkWrite makes the checks whose failure is not stored as the request's result.
func (m *machine) checkWrite(write *wire.LoggedWrite) (status wire.WriteStatus, isRefused bool) {
	isPut := len(write.Head) > 0
	switch {
	case !m.next.owns(write.Key) || m.next.isMoving(write.Key, phaseFrozen):
		return wire.WriteStatus_WRITE_STATUS_NOT_OWNED, true
	case write.DeadlineMs < m.next.getElapsedMs():
		return wire.WriteStatus_WRITE_STATUS_DEADLINE_EXCEEDED, true
	case m.tenants.isDeleted(getTenantID(write.Key)):
		return wire.WriteStatus_WRITE_STATUS_TENANT_DELETED, true
	case write.IsMapBehind:
		return wire.WriteStatus_WRITE_STATUS_MAP_BEHIND, true
	case isPut && (write.DomainCount < clustermap.MinDomainCount || write.Epoch < m.next.epochFloor):
		return wire.WriteStatus_WRITE_STATUS_STALE_EPOCH, true
	}
	return 0, false
}

func (m *machine) executeWrite(write *wire.LoggedWrite, previous identity, next expiry) outcome {
	liveVersion := previous.version
	if isExpired(previous.expiresAtMs, m.next.timeMs) {
		liveVersion = 0
	}
	switch {
	case isExpired(next.expiresAtMs, m.next.timeMs):
		return outcome{status: wire.WriteStatus_WRITE_STATUS_EXPIRY_IN_PAST}
	case !isConditionMet(write.Condition, liveVersion):
		return outcome{status: wire.WriteStatus_WRITE_STATUS_PRECONDITION_FAILED}
	case len(write.Head) == 0:
		m.replaceHead(write.Key, previous, nil)
		return outcome{}
	}
	m.next.lastVersion++
	m.valueBuffer = appendHead(m.valueBuffer[:0], m.next.lastVersion, next, write.Head)
	m.replaceHead(write.Key, previous, m.pendingBytes.clone(m.valueBuffer))
	return outcome{version: m.next.lastVersion, expiresAtMs: next.expiresAtMs}
}

// isConditionMet takes liveVersion 0 for an absent key.
func isConditionMet(condition *wire.Condition, liveVersion uint64) bool {
	if condition == nil {
		return true
	}
	if liveVersion == 0 {
		return !condition.MustExist && len(condition.MatchVersions) == 0
	}
	return !condition.MustNotExist && !slices.Contains(condition.ExcludeVersions, liveVersion) &&
		(len(condition.MatchVersions) == 0 || slices.Contains(condition.MatchVersions, liveVersion))
}

func (m *machine) storeResult(write *wire.LoggedWrite, position int, executed outcome) {
	timeMs := m.next.getElapsedMs()
	record := resultRecord{requestID(write.RequestId), getTenantID(write.Key), storedResult{
		outcome: executed, fingerprint: write.Fingerprint,
		keepUntilMs: max(write.DeadlineMs, roundRetentionEnd(max(write.KeepUntilMs, timeMs+int64(write.RetentionMs)), timeMs)),
	}}
	m.results.add(record)
	if m.next.isMoving(write.Key, phaseExporting) {
		key := appendNumberedKey(nil, changePrefix, m.next.appliedIndex, uint64(position))
		m.set(key, append(record.appendTo(nil), write.Key...))
	}
}

// applySweep judges each head now, because the leader may have chosen the keys long ago.
func (m *machine) applySweep(entry *wire.IndexEntry) error {
	for position, key := range entry.SweepKeys {
		previous, err := m.readPrevious(entry, position, key, func(copied identity) bool {
			return !m.next.hasExpired(key, copied.expiry) || m.isExpiryIndexed(expiryPrefix, key, copied.expiresAtMs) &&
				m.isExpiryIndexed(elapsedExpiryPrefix, key, copied.elapsedExpiryMs)
		})
		if err != nil {
			return err
		}
		isPurged := m.next.isMoving(key, phaseReleased) || m.next.isMoving(key, phaseDiscarding)
		if isPurged || m.next.hasExpired(key, previous.expiry) || m.tenants.isDeleted(getTenantID(key)) {
			m.replaceHead(key, previous, nil)
		}
	}
	return nil
}

// isExpiryIndexed confirms the expiry that a leader, which may be damaged, has read. It is cheaper than a read
// of the head, because the records of one sweep are adjacent.
func (m *machine) isExpiryIndexed(prefix byte, key []byte, expiryMs int64) bool {
	if _, isPending := m.pendingHeads[string(key)]; isPending || expiryMs == 0 {
		return !isPending
	}
	m.keyBuffer = appendExpiryKey(m.keyBuffer[:0], prefix, expiryMs, key)
	_, closer, err := m.next.store.DB.Get(m.keyBuffer)
	return err == nil && closer.Close() == nil
}

// readReplaced is readPrevious for a key that gets head. With an equal hash no reference is written and no
// key deleted, which a damaged leader must not cause on the other replicas.
func (m *machine) readReplaced(entry *wire.IndexEntry, position int, key, head []byte) (identity, error) {
	return m.readPrevious(entry, position, key, func(copied identity) bool { return !bytes.Equal(copied.hash, parseIdentity(head).hash) })
}

// readPrevious returns the current head of the entry's key at position. Whether it uses the leader's
// copy differs between replicas, but the result does not. It uses that copy only if isTrusted accepts it.
func (m *machine) readPrevious(entry *wire.IndexEntry, position int, key []byte, isTrusted func(identity) bool) (identity, error) {
	if basis := entry.BasisIndex; basis != 0 && basis >= m.next.restoredIndex && basis >= m.getModifiedIndex(key).Load() {
		if copied := parseIdentity(entry.PreviousHeads[position]); isTrusted(copied) {
			return copied, nil
		}
	}
	if head, ok := m.pendingHeads[string(key)]; ok {
		return parseIdentity(head), nil
	}
	m.metrics.applyReads.Inc()
	m.keyBuffer = appendHeadKey(m.keyBuffer[:0], key)
	head, closer, err := m.next.store.DB.Get(m.keyBuffer)
	if errors.Is(err, pebble.ErrNotFound) {
		return identity{}, nil
	} else if err != nil {
		return identity{}, err
	}
	previous := parseIdentity(m.pendingBytes.clone(head))
	return previous, closer.Close()
}

// replaceHead is the only function that changes a head. An empty head deletes the key. key and head
// must stay unmodified until Commit.
func (m *machine) replaceHead(key []byte, previous identity, head []byte) {
	next := parseIdentity(head)
	if !previous.exists() && !next.exists() {
		return
	}
	m.getModifiedIndex(key).Store(m.next.appliedIndex)
	m.pendingHeads[unsafe.String(&key[0], len(key))] = head //nolint:gosec // Log entries are immutable.
	m.keyBuffer = appendHeadKey(m.keyBuffer[:0], key)
	if next.exists() {
		m.writes.add(pebble.InternalKeyKindSet, m.keyBuffer, head)
	} else {
		m.writes.add(pebble.InternalKeyKindDelete, m.keyBuffer, nil)
	}
	m.updateSecondaryIndexes(key, previous, next)
	m.recordUsageChange(key, previous, next)
}

// updateSecondaryIndexes never sets a key that exists. That permits SingleDelete, which cancels out
// with its Set at the first flush or compaction, and leaves no tombstone.
func (m *machine) updateSecondaryIndexes(key []byte, previous, next identity) {
	if !bytes.Equal(previous.hash, next.hash) {
		if previous.exists() {
			m.keyBuffer = appendReferenceKey(m.keyBuffer[:0], previous.hash, key)
			m.writes.add(pebble.InternalKeyKindSingleDelete, m.keyBuffer, nil)
		}
		if next.exists() {
			m.keyBuffer = binary.BigEndian.AppendUint32(appendReferenceKey(m.keyBuffer[:0], next.hash, key), next.size)
			keyLength := referenceKeyOffset + len(key)
			m.writes.add(pebble.InternalKeyKindSet, m.keyBuffer[:keyLength], m.keyBuffer[keyLength:])
		}
	}
	m.updateExpiryIndex(expiryPrefix, key, previous.expiresAtMs, next.expiresAtMs)
	m.updateExpiryIndex(elapsedExpiryPrefix, key, previous.elapsedExpiryMs, next.elapsedExpiryMs)
}

func (m *machine) updateExpiryIndex(prefix byte, key []byte, previousMs, nextMs int64) {
	if previousMs != nextMs && previousMs != 0 {
		m.keyBuffer = appendExpiryKey(m.keyBuffer[:0], prefix, previousMs, key)
		m.writes.add(pebble.InternalKeyKindSingleDelete, m.keyBuffer, nil)
	}
	if previousMs != nextMs && nextMs != 0 {
		m.keyBuffer = appendExpiryKey(m.keyBuffer[:0], prefix, nextMs, key)
		m.writes.add(pebble.InternalKeyKindSet, m.keyBuffer, nil)
	}
}

func getTenantID(key []byte) uint64 {
	tenantID, _ := wire.SplitIndexKey(key)
	return tenantID
}
