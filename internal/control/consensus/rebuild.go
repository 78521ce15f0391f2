package consensus

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
	pb "go.etcd.io/raft/v3/raftpb"
)

// rebuildEntry has every replica compute its derived records again, and then starts an urgent scrub.
const rebuildEntry = "\x00rebuild"

// DerivedRecords describes the records that a state machine can compute from its other, primary records. A damaged
// leader can make them wrong on every replica, where no snapshot repairs them.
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
	// NewPart returns an empty audit for some of the records, which another goroutine may use. AddPart adds its result.
	NewPart() RecordAudit
	AddPart(part RecordAudit)
}

// tickRebuild runs under Host.mutex. It waits for the digests of slower voters as long as the snapshot gate does.
func (r *Replica) tickRebuild() {
	s, voters := &r.scrub, r.Status().Membership.ListVoters()
	if s.scannedIndex != 0 {
		s.rebuildTick = max(s.rebuildTick, s.tickCount+digestTimeoutTicks) + 1 + digestTimeoutFactor
		return
	}
	index := s.digests.getOwnDigest().Index
	isDue := s.tickCount >= s.rebuildTick && !r.awaitsSlowVoter() || !slices.ContainsFunc(voters, func(id uint64) bool { return s.digests.latest[id].Index < index })
	if isDue && index != s.rebuiltIndex && s.digests.needsRebuild(voters) && r.proposeScrub(rebuildEntry) {
		s.rebuiltIndex = index
	}
}

// needsRebuild reports whether a majority agrees on the primary records, although no whole state has one.
// A rebuild erases the evidence of lost primary records, so copies do not count, and a consistent store has a veto.
func (t *digestTable) needsRebuild(voters []uint64) bool {
	scanned := filterVoters(voters, func(id uint64) bool { return t.latest[id].Index == t.getOwnDigest().Index && hasHash(t.latest[id]) })
	isUndecidable := func(id uint64) bool { return slices.Contains(t.unconfirmedCopies[id], unrecordedCopies) }
	isDecided := func(id uint64) bool { return t.hasMajority(t.latest[id], voters) }
	if len(t.listConflicts(voters)) == 0 || slices.ContainsFunc(scanned, isUndecidable) || slices.ContainsFunc(scanned, isDecided) {
		return false
	}
	return slices.ContainsFunc(scanned, func(candidate uint64) bool {
		isEqual := func(id uint64) bool { return t.latest[id].PrimaryHash == t.latest[candidate].PrimaryHash }
		hasVeto := func(id uint64) bool { return !isEqual(id) && !t.latest[id].IsInconsistent }
		return len(t.listIndependent(filterVoters(scanned, isEqual))) > len(voters)/2 && !slices.ContainsFunc(scanned, hasVeto)
	})
}

// IsRebuild reports whether entry changes the derived records.
func IsRebuild(entry *pb.Entry) bool {
	return entry.GetType() == pb.EntryNormal && string(entry.GetData()) == rebuildEntry
}
