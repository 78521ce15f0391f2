package state

import (
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// HasFeatureLevel reports whether entries are applied with the behavior of level.
func (s *Summary) HasFeatureLevel(level uint32) bool { return s.Ownership.FeatureLevel >= level }

// raiseFeatureLevel never lowers the level, because a new leader's map may be older than its log.
func (m *Machine) raiseFeatureLevel(entry *wire.IndexEntry) error {
	level := entry.FeatureLevel
	if m.next.HasFeatureLevel(level) {
		return nil
	}
	m.next.Ownership = m.next.Ownership.CloneVT()
	if level >= release.FeatureLevel3 && !m.next.HasFeatureLevel(release.FeatureLevel3) {
		m.next.Ownership.FingerprintKey = entry.FingerprintKey
		m.startMigration()
	}
	m.next.Ownership.FeatureLevel = level
	return m.saveOwnership(m.next.Ownership.Spans, m.next.Ownership.Move)
}
