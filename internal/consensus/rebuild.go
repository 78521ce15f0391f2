package consensus

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// rebuildEntry has every replica compute its derived records again, and then starts an urgent scrub.
const rebuildEntry = "\x00rebuild"

// DerivedRecords describes the records that a state machine can compute from its other, primary records. A damaged
// leader can make them wrong on every replica, where no snapshot repairs them. See journal/replica-integrity.md.
type DerivedRecords interface {
	// StartAudit follows a Commit. The audit receives all records of that state.
	StartAudit() RecordAudit
	// RebuildDerived is the Apply of the log entry at index, which is the only one in batch. It may also
	// write directly to the store, if it gives the same result when it is repeated after a crash.
	RebuildDerived(batch *pebble.Batch, index uint64) error
}

// RecordAudit can tell that a store is wrong even if every voter has a copy of it.
type RecordAudit interface {
	AddRecord(key, value []byte) (isDerived bool)
	// IsConsistent reports whether the derived records agree with the primary ones.
	IsConsistent() bool
}

// tickRebuild runs under Host.mutex. Its delay lets the remaining digests arrive, which may form a majority.
func (r *Replica) tickRebuild() {
	s := &r.scrub
	own := s.digests.getOwnDigest()
	if s.scannedIndex != 0 || own.Index == s.rebuiltIndex || !s.digests.needsRebuild(r.Status().Membership.ListVoters()) {
		s.rebuildTick = s.tickCount + scrubRepeatTicks
	} else if s.tickCount >= s.rebuildTick && r.proposeScrub(rebuildEntry) {
		s.rebuildTick = s.tickCount + scrubRepeatTicks
	}
}

// needsRebuild reports whether this replica's primary records have a majority, although no whole state has one.
func (t *digestTable) needsRebuild(voters []uint64) bool {
	own := t.getOwnDigest()
	hasMajority := func(id uint64) bool { return t.latest[id].Index == own.Index && t.hasMajority(t.latest[id], voters) }
	return len(t.listConflicts(voters)) > 0 && t.hasPrimaryMajority(own, voters) && !slices.ContainsFunc(voters, hasMajority)
}
