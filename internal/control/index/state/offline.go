package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/control/index/store"
)

// maxStoppedLag bounds the difference between the applied indexes of the stopped replicas of an idle group.
const maxStoppedLag = 1024

// RecordOfflineHeads adds to batch the usage of heads that a tool has added to a stopped replica, for tenants that have
// never written. Their versions are at most maxVersion. No node uses it. The rows get log index 0, and every journal
// record the same increment of its last version, so replicas that stopped at different entries become identical.
func (m *Machine) RecordOfflineHeads(batch *pebble.Batch, usages map[uint64]Usage, maxVersion uint64) error {
	// An entry must not be a checkpoint only on the replicas that apply it after the new rows are counted.
	rowCount := m.Tenants.journalRowCount + 2*len(usages) + maxStoppedLag
	if limit := max(MinJournalRowCount, journalGrowthFactor*len(usages)); rowCount >= limit {
		return fmt.Errorf("the journal would have up to %d rows, expected under %d; a checkpoint is too near", rowCount, limit)
	}
	rows := make([]byte, CountersSize)
	for _, tenantID := range slices.Sorted(maps.Keys(usages)) {
		rows = appendTenantRow(rows, tenantID, tenantRow{Usage: usages[tenantID]})
	}
	writeErr := batch.Set(store.AppendNumberedKey(nil, store.JournalPrefix, 0), rows, nil)
	iterator, err := m.next.store.DB.NewIter(nil)
	if err != nil {
		return err
	}
	err = store.ScanBounds(iterator, store.GetPrefixBounds(store.JournalPrefix), func(key, value []byte) bool {
		value = bytes.Clone(value)
		binary.LittleEndian.PutUint64(value[8:], binary.LittleEndian.Uint64(value[8:])+maxVersion)
		writeErr = errors.Join(writeErr, batch.Set(key, value, nil))
		return true
	})
	return errors.Join(err, writeErr, iterator.Close())
}
