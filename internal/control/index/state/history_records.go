package state

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

func getHistoryUsage(key []byte, replaced store.HeadSummary) Usage {
	return Usage{HistoryCount: 1, HistoryBytes: store.CountHistoryBytes(key, replaced)}
}

// recordChange precedes the replacement of key's head by next, and returns the usage that it has added. It reads this
// replica's own head, because the leader's copy is only a summary, and may be damaged.
func (m *Machine) recordChange(key []byte, next store.HeadSummary) Usage {
	if len(m.histories) == 0 {
		return Usage{}
	}
	tenantID := store.GetTenantID(key)
	covering := getRanges(m.histories[tenantID]).findRange(key)
	if covering == nil || !m.next.Owns(key) || m.Tenants.IsDeleted(tenantID) {
		return Usage{}
	}
	m.changedHistorySpans = append(m.changedHistorySpans, covering.Span)
	replaced, err := m.readHead(key)
	m.historyErr = cmp.Or(m.historyErr, err)
	id := store.ChangeID{Key: key, TimeMs: m.next.TimeMs, Version: cmp.Or(next.Version, m.next.lastVersion)}
	if m.next.IsMoving(key, PhaseExporting) {
		m.set(store.AppendHistoryKey(store.AppendNumberedKey(nil, store.ChangePrefix, m.next.AppliedIndex), id), nil)
	}
	return m.addRecord(id, replaced)
}

// addRecord requires that the record is absent, and returns its usage.
func (m *Machine) addRecord(id store.ChangeID, replacedHead []byte) Usage {
	replaced, record := store.ParseHeadSummary(replacedHead), m.codec.Encode(id.Key, replacedHead)
	m.keyBuffer = store.AppendHistoryKey(m.keyBuffer[:0], id)
	m.pendingRecords[string(m.keyBuffer)] = pendingRecord{exists: true, replaced: replaced}
	m.writes.Add(pebble.InternalKeyKindSet, m.keyBuffer, record)
	m.encoder.Secret = m.next.GetFingerprintKey()
	for databaseKey, value := range m.encoder.ListHistoryRecords(id, replaced) {
		m.writes.Add(pebble.InternalKeyKindSet, databaseKey, value)
	}
	return getHistoryUsage(id.Key, replaced)
}

// pendingRecord is a history record, or its absence.
type pendingRecord struct {
	exists   bool
	replaced store.HeadSummary
}

// readRecord leaves the record's database key in m.keyBuffer.
func (m *Machine) readRecord(id store.ChangeID) (pendingRecord, error) {
	m.keyBuffer = store.AppendHistoryKey(m.keyBuffer[:0], id)
	if pending, ok := m.pendingRecords[string(m.keyBuffer)]; ok {
		return pending, nil
	}
	record, closer, err := m.next.store.DB.Get(m.keyBuffer)
	if errors.Is(err, pebble.ErrNotFound) {
		return pendingRecord{}, nil
	} else if err != nil {
		return pendingRecord{}, err
	}
	return pendingRecord{true, store.ParseHeadSummary(m.pendingBytes.Clone(m.codec.Decode(id.Key, record)))}, closer.Close()
}

// removeRecord also removes the age record of an absent one, which the sweeper would otherwise find again.
func (m *Machine) removeRecord(id store.ChangeID) error {
	stored, err := m.readRecord(id)
	m.pendingRecords[string(m.keyBuffer)] = pendingRecord{}
	m.writes.Add(pebble.InternalKeyKindDelete, m.keyBuffer, nil)
	m.encoder.Secret = m.next.GetFingerprintKey()
	for databaseKey := range m.encoder.ListHistoryRecords(id, stored.replaced) {
		m.writes.Add(pebble.InternalKeyKindDelete, databaseKey, nil)
	}
	if stored.exists {
		m.recordUsageChange(id.Key, Usage{}.subtract(getHistoryUsage(id.Key, stored.replaced)))
	}
	return err
}

// applyRecordSweep judges each record by the replica's own ranges, and advances a range past each record that it loses.
func (m *Machine) applyRecordSweep(entry *wire.IndexEntry) error {
	advanced := map[uint64]bool{}
	for _, record := range entry.SweepRecords {
		id, tenantID := store.GetChangeID(record), store.GetTenantID(record.Key)
		history := m.histories[tenantID]
		switch {
		case m.isPurged(id.Key):
		case m.next.isHistoryMoving(tenantID):
			continue
		case !getRanges(history).hasRecord(id):
		case id.TimeMs <= getPeriodStartMs(history, m.next.TimeMs) || slices.Contains(entry.OverQuotaTenantIds, tenantID):
			getRanges(history).findRange(id.Key).CompleteSinceMs, advanced[tenantID] = id.TimeMs, true
		default:
			continue
		}
		if err := m.removeRecord(id); err != nil {
			return err
		}
	}
	for _, tenantID := range slices.Sorted(maps.Keys(advanced)) {
		history := m.histories[tenantID]
		m.saveHistory(tenantID, withRanges(history, getRanges(history).advanceRanges(getPeriodStartMs(history, m.next.TimeMs))))
	}
	return nil
}

// removeHistory is removeHeads for the ranges and the records of span.
func (m *Machine) removeHistory(span *wire.Span) error {
	for _, tenantID := range m.listHistoryTenants(span) {
		history := m.histories[tenantID]
		m.saveHistory(tenantID, withRanges(history, getRanges(history).clipRanges(keyspan.Set{span}.Complement())))
	}
	iterator, err := m.next.store.DB.NewIter(nil)
	if err != nil {
		return err
	}
	var databaseKeys []string
	err = store.ScanBounds(iterator, store.GetHistoryBounds(span), func(databaseKey, _ []byte) bool {
		databaseKeys = append(databaseKeys, string(databaseKey))
		return true
	})
	err = errors.Join(err, iterator.Close())
	databaseKeys = slices.AppendSeq(databaseKeys, maps.Keys(m.pendingRecords))
	slices.Sort(databaseKeys) // The journal record has the changed tenants in this order.
	for _, databaseKey := range databaseKeys {
		if id := store.ParseHistoryKey([]byte(databaseKey)); err == nil && keyspan.Contains(span, id.Key) {
			err = m.removeRecord(id)
		}
	}
	return err
}

// importHistory takes a record that the group has already, because the scan of a span and its change log overlap.
func (m *Machine) importHistory(chunk *wire.MoveChunk, move *wire.MoveProgress) error {
	for _, imported := range chunk.Histories {
		newer, ranges := imported, getRanges(m.histories[imported.TenantId])
		if own := m.histories[imported.TenantId]; own.GetDirectoryVersion() > imported.DirectoryVersion {
			newer = own
		}
		for _, added := range getRanges(imported).clipRanges(keyspan.Set{move.Span}) {
			ranges = ranges.replaceRange(added.Span, added.CompleteSinceMs)
		}
		merged := withRanges(newer, ranges)
		merged.UncertainTimes = m.histories[imported.TenantId].GetUncertainTimes()
		m.saveHistory(imported.TenantId, importUncertainTimes(merged, imported.UncertainTimes, move.Span))
		move.HasHistory = true
	}
	for _, record := range chunk.HistoryRecords {
		id, tenantID := store.GetChangeID(record), store.GetTenantID(record.Key)
		if !keyspan.Contains(move.Span, id.Key) || !getRanges(m.histories[tenantID]).hasRecord(id) || m.Tenants.IsDeleted(tenantID) {
			continue
		}
		stored, err := m.readRecord(id)
		if err != nil {
			return err
		}
		if !stored.exists {
			m.recordUsageChange(id.Key, m.addRecord(id, record.ReplacedHead))
		}
	}
	return nil
}
