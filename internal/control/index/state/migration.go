package state

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

// maxMigrationScanCount bounds a step that finds mostly compact heads.
const maxMigrationScanCount = 4096

// startMigration runs when the group reaches feature level 3, from which on every new head is compact.
func (m *Machine) startMigration() {
	if m.next.mayHaveHeads() {
		m.next.Ownership.Migration = &wire.Migration{}
	}
}

// mayHaveHeads stays true once a group has written or imported a head.
func (s *Summary) mayHaveHeads() bool { return s.lastVersion != 0 || s.Ownership.Move != nil }

// CanMigrate reports whether a step of the migration would take effect.
func (s *Summary) CanMigrate() bool {
	return s.Ownership.Migration != nil && IsSettled(s.Ownership.Move) && !s.Ownership.Recovery.GetIsSuspended()
}

// EstimateUnmigratedKeys returns 0 only if no migration is pending.
func (s *Summary) EstimateUnmigratedKeys() uint64 {
	if s.Ownership.Migration == nil {
		return 0
	}
	return max(1, s.KeyCount-min(s.KeyCount, s.Ownership.Migration.ScannedKeyCount))
}

// PlanMigrationStep requires CanMigrate. The step stays valid whatever precedes it in the log, because no head
// returns to the old format.
func (s *Snapshot) PlanMigrationStep(maxKeyCount int) (*wire.MigrationStep, error) {
	progress, step := s.Ownership.Migration, &wire.MigrationStep{}
	var copies store.Arena
	var scanCount uint64
	err := s.scan(store.GetHeadBounds(&wire.Span{Start: progress.NextKey}), func(databaseKey, record []byte) bool {
		if len(step.Keys) == maxKeyCount || scanCount == maxMigrationScanCount {
			step.Progress = &wire.Migration{NextKey: bytes.Clone(databaseKey[1:]), ScannedKeyCount: progress.ScannedKeyCount + scanCount}
			return false
		}
		if scanCount++; !store.IsCompactHead(record) {
			step.Keys = append(step.Keys, copies.Clone(databaseKey[1:]))
		}
		return true
	})
	return step, err
}

// applyMigrationStep calls onCompact for each head that it has made compact.
func (m *Machine) applyMigrationStep(step *wire.MigrationStep, onCompact func(key []byte, head store.HeadSummary)) error {
	if !m.next.CanMigrate() {
		return nil
	}
	if err := m.rewriteHeads(step.Keys, onCompact); err != nil {
		return err
	}
	m.next.Ownership = m.next.Ownership.CloneVT()
	m.next.Ownership.Migration = step.Progress
	return m.saveOwnership(m.next.Ownership.Spans, m.next.Ownership.Move)
}

// rewriteHeads changes only the format. It reads this replica's own heads, so a damaged leader can at most omit some.
func (m *Machine) rewriteHeads(keys [][]byte, onCompact func(key []byte, head store.HeadSummary)) error {
	for _, key := range keys {
		head, err := m.readHead(key)
		if err != nil {
			return err
		}
		if record := m.codec.Encode(key, head); store.IsCompactHead(record) {
			m.keyBuffer = store.AppendHeadKey(m.keyBuffer[:0], key)
			m.writes.Add(pebble.InternalKeyKindSet, m.keyBuffer, record)
			onCompact(key, store.ParseHeadSummary(head))
		}
	}
	return nil
}
