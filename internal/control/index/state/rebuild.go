package state

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/index/store"
)

const (
	// A rebuild reads or writes only the secondary records that share a bucket with a wrong one.
	rebuildBucketCount = 1 << 20
	rebuildBatchBytes  = 4 << 20
)

// A rebuild appends this to the value of each keyless record that a head needs, and then removes the others.
var neededMark = []byte("needed")

// recordAudit adds the hashes of the secondary records that the heads need, and subtracts those of the stored ones.
type recordAudit struct {
	codec   store.HeadCodec
	encoder store.SecondaryEncoder
	sums    []uint64 // by the hash of the record's key
	// missingHeadCount is the tenant table's count of heads and history records, minus those seen.
	missingHeadCount uint64
}

// ListCheckedKinds implements consensus.StateMachine. A wrong record of another kind affects only its own key.
func (m *Machine) ListCheckedKinds() []byte {
	return []byte{store.OwnershipPrefix, store.JournalPrefix, store.TenantHistoryPrefix, store.RewindPrefix, store.AcceptedClockPrefix}
}

// StartAudit implements consensus.DerivedRecords.
func (m *Machine) StartAudit() consensus.RecordAudit {
	audit := m.newRecordAudit(1)
	audit.missingHeadCount = m.next.KeyCount + m.Tenants.GetTotalUsage().HistoryCount
	return audit
}

func (m *Machine) newRecordAudit(bucketCount int) *recordAudit {
	return &recordAudit{sums: make([]uint64, bucketCount), encoder: store.SecondaryEncoder{Secret: m.next.GetFingerprintKey()}}
}

// primaryPrefixes are the kinds of the records from which the secondary ones and the usage follow.
var primaryPrefixes = []byte{store.HeadPrefix, store.HistoryPrefix}

// listNeededRecords yields the secondary records of a primary one.
func (a *recordAudit) listNeededRecords(databaseKey, record []byte) iter.Seq2[[]byte, []byte] {
	if databaseKey[0] == store.HistoryPrefix {
		id := store.ParseHistoryKey(databaseKey)
		return a.encoder.ListHistoryRecords(id, a.codec.Summarize(id.Key, record))
	}
	return a.encoder.ListRecords(databaseKey[1:], a.codec.Summarize(databaseKey[1:], record), store.IsCompactHead(record))
}

func (a *recordAudit) getUsage(databaseKey, record []byte) (tenantID uint64, _ Usage) {
	if databaseKey[0] == store.HistoryPrefix {
		key := store.ParseHistoryKey(databaseKey).Key
		return store.GetTenantID(key), getHistoryUsage(key, a.codec.Summarize(key, record))
	}
	return store.GetTenantID(databaseKey[1:]), GetHeadUsage(a.codec.Summarize(databaseKey[1:], record))
}

func (a *recordAudit) getSum(keyHash uint64) *uint64 { return &a.sums[keyHash%uint64(len(a.sums))] }

func (a *recordAudit) addToSum(key, value []byte, sign int64) {
	keyHash := xxhash.Sum64(key)
	*a.getSum(keyHash) += uint64(sign) * keyHash * (xxhash.Sum64(value) | 1)
}

// AddRecord counts the journal as derived, because it holds the usage.
func (a *recordAudit) AddRecord(key, value []byte) (isDerived bool) {
	switch {
	case key[0] == store.HeadPrefix: // Unlike listNeededRecords, this iterator is inlined, and allocates nothing.
		a.missingHeadCount--
		for secondaryKey, secondaryValue := range a.encoder.ListRecords(key[1:], a.codec.Summarize(key[1:], value), store.IsCompactHead(value)) {
			a.addToSum(secondaryKey, secondaryValue, 1)
		}
	case slices.Contains(primaryPrefixes, key[0]):
		a.missingHeadCount--
		for secondaryKey, secondaryValue := range a.listNeededRecords(key, value) {
			a.addToSum(secondaryKey, secondaryValue, 1)
		}
	case slices.Contains(store.SecondaryPrefixes, key[0]):
		a.addToSum(key, value, -1)
		return true
	}
	return key[0] == store.JournalPrefix
}

func (a *recordAudit) IsConsistent() bool {
	return a.missingHeadCount == 0 && !slices.ContainsFunc(a.sums, func(sum uint64) bool { return sum != 0 })
}

func (a *recordAudit) isSuspect(key []byte) bool { return *a.getSum(xxhash.Sum64(key)) != 0 }

// RebuildDerived implements consensus.DerivedRecords: it computes the secondary indexes and the usage from the
// primary records.
func (m *Machine) RebuildDerived(batch *pebble.Batch, index uint64) error {
	audit, usages := m.newRecordAudit(rebuildBucketCount), map[uint64]Usage{}
	err := m.scanPrefixes(slices.Concat(primaryPrefixes, store.SecondaryPrefixes), func(key, value []byte) error {
		if !audit.AddRecord(key, value) {
			tenantID, usage := audit.getUsage(key, value)
			usages[tenantID] = usages[tenantID].add(usage)
		}
		return nil
	})
	if err == nil {
		err = m.correctSecondaryRecords(audit)
	}
	if err != nil {
		return fmt.Errorf("rebuild the secondary indexes: %w", err)
	}
	m.batch, m.next.AppliedIndex = batch, index
	m.Tenants.replaceUsages(usages)
	m.writeJournalRecord()
	return nil
}

// correctSecondaryRecords commits in steps. No step removes a record that a head needs, so readers may see each.
func (m *Machine) correctSecondaryRecords(audit *recordAudit) error {
	batch := m.next.store.DB.NewBatch()
	defer batch.Close()
	commitIfLarger := func(byteCount int) error {
		if batch.Len() <= byteCount {
			return nil
		}
		defer batch.Reset()
		return batch.Commit(pebble.NoSync)
	}
	removeErr := m.scanPrefixes(store.SecondaryPrefixes, func(key, _ []byte) error {
		if !audit.isSuspect(key) || slices.Contains(store.KeylessPrefixes, key[0]) {
			return nil
		}
		if isNeeded, err := m.isSecondaryRecordNeeded(audit, key); isNeeded || err != nil {
			return err
		}
		_ = batch.Delete(key, nil)
		return commitIfLarger(rebuildBatchBytes)
	})
	addErr := m.scanPrefixes(primaryPrefixes, func(primaryKey, record []byte) error {
		for key, value := range audit.listNeededRecords(primaryKey, record) {
			if audit.isSuspect(key) {
				if slices.Contains(store.KeylessPrefixes, key[0]) {
					value = slices.Concat(value, neededMark)
				}
				_ = batch.Delete(key, nil) // A later SingleDelete cancels only one Set.
				_ = batch.Set(key, value, nil)
			}
		}
		return commitIfLarger(rebuildBatchBytes)
	})
	if err := errors.Join(removeErr, addErr, commitIfLarger(0)); err != nil {
		return err
	}
	keylessErr := m.scanPrefixes(store.KeylessPrefixes, func(key, value []byte) error {
		if unmarked, isNeeded := bytes.CutSuffix(value, neededMark); isNeeded {
			_ = batch.Set(key, unmarked, nil)
		} else if audit.isSuspect(key) {
			_ = batch.Delete(key, nil)
		}
		return commitIfLarger(rebuildBatchBytes)
	})
	return errors.Join(keylessErr, commitIfLarger(0))
}

func (m *Machine) isSecondaryRecordNeeded(audit *recordAudit, databaseKey []byte) (isNeeded bool, err error) {
	key := store.GetPrimaryKey(databaseKey)
	record, closer, err := m.next.store.DB.Get(key) // No record is pending during a rebuild.
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	for neededKey := range audit.listNeededRecords(key, record) {
		isNeeded = isNeeded || bytes.Equal(neededKey, databaseKey)
	}
	return isNeeded, closer.Close()
}

// scanPrefixes visits the committed records of some kinds.
func (m *Machine) scanPrefixes(prefixes []byte, visit func(key, value []byte) error) error {
	iterator, err := m.next.store.DB.NewIter(nil)
	if err != nil {
		return err
	}
	for _, prefix := range prefixes {
		scanErr := store.ScanBounds(iterator, store.GetPrefixBounds(prefix), func(key, value []byte) bool {
			err = visit(key, value)
			return err == nil
		})
		if err = errors.Join(err, scanErr); err != nil {
			break
		}
	}
	return errors.Join(err, iterator.Close())
}
