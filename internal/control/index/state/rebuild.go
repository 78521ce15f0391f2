package state

import (
	"bytes"
	"errors"
	"fmt"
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

// A hint does not name its key. So a rebuild gives the needed ones this value, and then removes the others.
var neededHintMark = []byte("needed")

// recordAudit adds the hashes of the secondary records that the heads need, and subtracts those of the stored ones.
type recordAudit struct {
	codec   store.HeadCodec
	encoder store.SecondaryEncoder
	sums    []uint64 // by the hash of the record's key
	// missingHeadCount is the tenant table's count of heads, minus those seen.
	missingHeadCount uint64
}

// ListCheckedKinds implements consensus.StateMachine. A wrong record of another kind affects only its own key.
func (m *Machine) ListCheckedKinds() []byte {
	return []byte{store.OwnershipPrefix, store.JournalPrefix, store.AcceptedClockPrefix}
}

// StartAudit implements consensus.DerivedRecords.
func (m *Machine) StartAudit() consensus.RecordAudit {
	return &recordAudit{sums: make([]uint64, 1), missingHeadCount: m.next.KeyCount}
}

func (a *recordAudit) getSum(keyHash uint64) *uint64 { return &a.sums[keyHash%uint64(len(a.sums))] }

func (a *recordAudit) addToSum(key, value []byte, sign int64) {
	keyHash := xxhash.Sum64(key)
	*a.getSum(keyHash) += uint64(sign) * keyHash * (xxhash.Sum64(value) | 1)
}

// AddRecord counts the journal as derived, because it holds the usage.
func (a *recordAudit) AddRecord(key, value []byte) (isDerived bool) {
	switch {
	case key[0] == store.HeadPrefix:
		a.missingHeadCount--
		for secondaryKey, secondaryValue := range a.encoder.ListRecords(key[1:], a.codec.Summarize(key[1:], value)) {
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

// RebuildDerived implements consensus.DerivedRecords: it computes the secondary indexes and the usage from the heads.
func (m *Machine) RebuildDerived(batch *pebble.Batch, index uint64) error {
	audit, usages := &recordAudit{sums: make([]uint64, rebuildBucketCount)}, map[uint64]Usage{}
	err := m.scanPrefixes(append([]byte{store.HeadPrefix}, store.SecondaryPrefixes...), func(key, value []byte) error {
		if !audit.AddRecord(key, value) {
			tenantID := store.GetTenantID(key[1:])
			usages[tenantID] = usages[tenantID].add(GetHeadUsage(audit.codec.Summarize(key[1:], value)))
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
		if !audit.isSuspect(key) || key[0] == store.HintPrefix {
			return nil
		}
		if isNeeded, err := m.isSecondaryRecordNeeded(&audit.encoder, key); isNeeded || err != nil {
			return err
		}
		_ = batch.Delete(key, nil)
		return commitIfLarger(rebuildBatchBytes)
	})
	addErr := m.scanPrefixes([]byte{store.HeadPrefix}, func(headKey, record []byte) error {
		for key, value := range audit.encoder.ListRecords(headKey[1:], audit.codec.Summarize(headKey[1:], record)) {
			if audit.isSuspect(key) {
				if key[0] == store.HintPrefix {
					value = neededHintMark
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
	hintErr := m.scanPrefixes([]byte{store.HintPrefix}, func(key, value []byte) error {
		if bytes.Equal(value, neededHintMark) {
			_ = batch.Set(key, nil, nil)
		} else if audit.isSuspect(key) {
			_ = batch.Delete(key, nil)
		}
		return commitIfLarger(rebuildBatchBytes)
	})
	return errors.Join(hintErr, commitIfLarger(0))
}

func (m *Machine) isSecondaryRecordNeeded(encoder *store.SecondaryEncoder, databaseKey []byte) (bool, error) {
	key := store.GetSecondaryIndexKey(databaseKey)
	m.pendingBytes.Block = m.pendingBytes.Block[:0] // No head is pending during a rebuild.
	head, err := m.readHead(key)
	for neededKey := range encoder.ListRecords(key, store.ParseHeadSummary(head)) {
		if bytes.Equal(neededKey, databaseKey) {
			return true, err
		}
	}
	return false, err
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
