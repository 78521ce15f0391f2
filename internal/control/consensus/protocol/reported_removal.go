package protocol

import "slices"

// RecheckRemoval rejoins as after a restart if only a peer's report says that this replica was removed.
func (n *Node) RecheckRemoval() {
	if !n.isStopped && n.isRemoved() && n.membership.Contains(n.config.ID) {
		n.beginRejoin()
		n.advance()
	}
}

func (n *Node) recordReportedRemoval(from uint64, reported Membership) {
	if r := &n.rejoin; reported.Index > n.membership.Index && !reported.Contains(n.config.ID) && !slices.Contains(r.removalReporters, from) {
		r.removalReporters = append(r.removalReporters, from)
	}
}

// IsRemovalConfirmed reports whether this replica's own log has its removal, or a rejoin quorum has
// reported it. Fewer reports may come from a history that a restore has discarded.
func (n *Node) IsRemovalConfirmed() bool {
	hasReported := func(id uint64) bool { return slices.Contains(n.rejoin.removalReporters, id) }
	return n.isRemoved() && (!n.membership.Contains(n.config.ID) || n.hasRejoinQuorum(hasReported))
}
