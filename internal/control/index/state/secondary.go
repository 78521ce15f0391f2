package state

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/control/index/store"
)

// GetFingerprintKey returns the key of the group's compact references and hints. It has none below feature level 3.
func (s *Summary) GetFingerprintKey() (key body.FingerprintKey) {
	copy(key[:], s.Ownership.FingerprintKey)
	return key
}

// updateSecondaryIndexes takes isCompact for the record of next.
func (m *Machine) updateSecondaryIndexes(key []byte, previous, next store.HeadSummary, isCompact bool) {
	// Below level 3 it never sets a key that exists, because release 77eb4b2 removes these keys by SingleDelete. Pebble
	// panics if a read fails while a compaction drops one. From then on, a reference also depends on the expiry.
	if m.next.HasFeatureLevel(release.FeatureLevel3) || !previous.SharesBody(next) {
		m.encoder.Secret = m.next.GetFingerprintKey()
		if previous.Exists() {
			m.removeReference(key, previous)
		}
		if next.Exists() {
			m.addReference(key, next, isCompact)
		}
	}
	m.updateExpiryIndex(store.ExpiryPrefix, key, previous.ExpiresAtMs, next.ExpiresAtMs)
	m.updateExpiryIndex(store.ElapsedExpiryPrefix, key, previous.ElapsedExpiryMs, next.ElapsedExpiryMs)
}

// removeReference removes both formats until the migration ends, because a leader's copy of a head does not show its format.
func (m *Machine) removeReference(key []byte, head store.HeadSummary) {
	mayBeCompact := m.next.HasFeatureLevel(release.FeatureLevel3) && head.HasCompactReference()
	if mayBeCompact {
		m.removeReferenceRecord(key, head, true)
	}
	if !mayBeCompact || m.next.Ownership.Migration != nil {
		m.removeReferenceRecord(key, head, false)
	}
	if head.HasHint() {
		m.writes.Add(pebble.InternalKeyKindDelete, m.encoder.EncodeHint(key, head), nil)
	}
}

func (m *Machine) removeReferenceRecord(key []byte, head store.HeadSummary, isCompact bool) {
	databaseKey, _ := m.encoder.EncodeReference(key, head, isCompact)
	m.writes.Add(pebble.InternalKeyKindDelete, databaseKey, nil)
}

func (m *Machine) addReference(key []byte, head store.HeadSummary, isCompact bool) {
	databaseKey, value := m.encoder.EncodeReference(key, head, isCompact)
	m.writes.Add(pebble.InternalKeyKindSet, databaseKey, value)
	if head.HasHint() {
		m.writes.Add(pebble.InternalKeyKindSet, m.encoder.EncodeHint(key, head), nil)
	}
}

// convertReference replaces the full reference of a head that has become compact.
func (m *Machine) convertReference(key []byte, head store.HeadSummary) {
	if head.HasCompactReference() {
		m.encoder.Secret = m.next.GetFingerprintKey()
		m.removeReferenceRecord(key, head, false)
		m.addReference(key, head, true)
	}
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
