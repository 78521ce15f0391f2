package protocol

// recordEmptyVoter notes, on a replica that began empty, that another voter has lost its log too.
// Every learner begins empty, and is promoted only once it has a log.
func (n *Node) recordEmptyVoter(replicaID uint64) {
	if n.rejoin.emptyVoters != nil && n.getNewestMembership().IsVoter(replicaID) {
		n.rejoin.emptyVoters[replicaID] = true
	}
}

// admitReport keeps two empty voters out of each other's rejoin quorums. They may have committed an entry with only
// one other voter, which a quorum must then include.
func (n *Node) admitReport(from uint64, report *Report) bool {
	r := &n.rejoin
	switch {
	case r.emptyVoters == nil:
		return true
	case report.Membership.Index == 0:
		n.recordEmptyVoter(from)
		return false
	}
	// An entry of the current term is from a leader above the sender's fence, so it follows all that the sender has lost.
	if report.Last.Term == report.Term {
		delete(r.emptyVoters, from)
	}
	return !r.emptyVoters[from]
}
