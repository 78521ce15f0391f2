package main

import (
	"fmt"
	"math/bits"
)

// referenceScenario describes the fingerprints. A full reference has the storage id and the key. A compact one has only
// fingerprints of them, so a group lists it whether or not it owns the key.
type referenceScenario struct {
	migrates bool
	// hasDifferentKeys gives the fingerprints of group 1 another key than those of group 0.
	hasDifferentKeys bool
	// collidingNodes is the set of nodes that hold another body with the same fingerprint.
	collidingNodes uint8
	// crashesGateway adds the list of recent commits, and the pass that reads it.
	crashesGateway bool
}

func (m *model) addHeads(group *indexGroup, keys uint8) {
	group.heads |= keys
	if group.isMigrating {
		group.fullReferences, group.compactReferences = group.fullReferences&^keys, group.compactReferences|keys
	} else {
		group.fullReferences |= keys
	}
}

func (m *model) removeHeads(group *indexGroup, keys uint8) {
	if group.compactReferences&keys != 0 && !m.ownReference { // Keys with one body share a record.
		group.compactReferences = 0
	}
	group.heads &^= keys
	group.fullReferences &^= keys
	group.compactReferences &^= keys
}

// listMatchingReferences returns the keys whose references in the list of group g a storage node matches with its copy.
func (m *model) listMatchingReferences(s *state, g, ownedKeys uint8) (keys uint8) {
	group := s.groups[g]
	if m.bothFormats || !group.isMigrating {
		keys = group.fullReferences & ownedKeys
	}
	if g == 0 || !m.hasDifferentKeys || m.matchPerKey {
		keys |= group.compactReferences
	}
	return keys
}

// mistakesCollidingBody reports whether node n finds a match for the listed fingerprint, and so sees no need to pull.
// Only a comparison of full storage ids with the other members shows it that it lacks a second match.
func (m *model) mistakesCollidingBody(s *state, n uint8) bool {
	return m.collidingNodes>>n&1 == 1 && s.groups[0].compactReferences|s.groups[1].compactReferences != 0 && !m.inventoryComparison
}

// mayMissBody reports whether node n, which lacks the listed body, can finish its pass without pulling it.
func (m *model) mayMissBody(s *state, n uint8) bool {
	if s.groups[0].compactReferences|s.groups[1].compactReferences == 0 {
		return false
	}
	// No source answers, and the fresh lists before the report have the body only under the other group's key.
	if m.hasDifferentKeys && !m.movedFingerprintCheck && s.moveStep > stepRelease {
		return true
	}
	// No holder of the body answers the comparison.
	own := s.maps[s.nodes[n].mapEpoch]
	holders := m.findDurableCopies(s) & (own.members | own.previous)
	isAnswerRequired := m.previousMembersAnswer && holders&own.previous != 0 || m.comparisonQuorum && bits.OnesCount8(holders) > 1
	return m.collidingNodes>>n&1 == 1 && !isAnswerRequired
}

func (m *model) generateMigrationSteps(s *state) {
	for g := uint8(0); g < 2 && m.migrates; g++ {
		group := s.groups[g]
		if !group.isMigrating {
			t := m.cloneState(s)
			t.groups[g].isMigrating = true
			m.recordSnapshots(t)
			m.emitState(t, actionStartMigration, g, 0)
			continue
		}
		if m.migrationOutsideMoves && group.rangeState != rangeAbsent && group.rangeState != rangeActive {
			continue
		}
		for key := uint8(movableKey); key <= fixedKey; key++ {
			if group.heads&^group.compactReferences&key == 0 {
				continue
			}
			t := m.cloneState(s)
			if t.groups[g].fullReferences &^= key; m.atomicConversion || group.fullReferences&key == 0 {
				t.groups[g].compactReferences |= key
			}
			m.recordSnapshots(t)
			m.emitState(t, actionConvertReference, g, key)
		}
	}
}

func (a action) describeExtension() string {
	if a.kind >= actionForgetCommits {
		return a.describeRecentStep()
	}
	if a.kind == actionStartMigration {
		return fmt.Sprintf("g%d: starts to write compact references", a.first)
	}
	return fmt.Sprintf("g%d: converts the reference of key %d", a.first, a.second)
}
