package consensus

import (
	"slices"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

// comparisonEntry starts a comparison, from feature level 3 on: a scan without the audit, which is over half of a
// scrub's cost, and without evicting the tables from the page cache. Its digests can only open the snapshot gate.
// They stay out of the digestTable, so they confirm no copy, end no conflict and replace no store.
const comparisonEntry = "\x00compare"

// canCompare reports whether a comparison of the available voters can confirm this store. It runs under Host.mutex.
func (r *Replica) canCompare(available []uint64) bool {
	digests := &r.scrub.digests
	own := digests.getOwnDigest()
	isInDoubt := own.IsUnreadable || own.IsInconsistent || r.getFindings().needsSecondDigest()
	return r.host.hasFeatureLevel3() && !isInDoubt && len(digests.listIndependent(available)) >= 2
}

// evaluateComparison has results once this replica has finished a comparison after appliedIndex. It needs a scrub if a
// voter differs, or if all available voters have answered without a confirmation.
func (s *scrubState) evaluateComparison(appliedIndex uint64, available, voters []uint64) (isConfirmed, needsScrub bool) {
	table := digestTable{ownID: s.digests.ownID, latest: s.comparisons, unconfirmedCopies: s.digests.unconfirmedCopies}
	own := table.getOwnDigest()
	if own.Index <= appliedIndex {
		return false, false
	}
	if own.IsUnreadable || slices.ContainsFunc(voters, func(id uint64) bool { return s.comparisons[id].Index == own.Index && s.comparisons[id] != own }) {
		return false, true
	}
	isConfirmed = table.isConfirmedAfter(appliedIndex, voters)
	return isConfirmed, !isConfirmed && len(table.listVotersWith(own, available)) == len(available)
}

// receiveComparison runs under Host.mutex.
func (s *scrubState) receiveComparison(from uint64, digest protocol.Digest) {
	if digest.Index >= s.comparisons[from].Index {
		s.comparisons[from] = digest
	}
}
