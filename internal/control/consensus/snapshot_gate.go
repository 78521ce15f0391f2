package consensus

import (
	"slices"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

const (
	// snapshotPermitTicks is how long one scrub permits snapshots to start.
	snapshotPermitTicks = 100
	// resumptionPermitTicks is how long a large snapshot that was interrupted may resume without another scrub.
	resumptionPermitTicks = 300
	// prefetchDelayTicks spare a small store, whose scrub ends sooner, a second checkpoint.
	prefetchDelayTicks = 2
	// A leader waits for a second digest for digestTimeoutTicks, plus digestTimeoutFactor times its own scan.
	digestTimeoutTicks  = 20
	digestTimeoutFactor = 3
	// A voter without a digest may have restarted, or have a smaller budget. So the scrub is repeated with a timeout that is
	// digestTimeoutGrowth times longer, until that allows for the smallest budget.
	digestTimeoutGrowth = 4
)

// snapshotGate keeps a leader from copying a wrong state, which would then have the majority of digests. A snapshot
// starts after a new comparison or scrub in which another voter had the leader's digest. If no other voter can provide one,
// the snapshot starts unless an earlier digest conflicts. Damage may also follow the scrub, so every copy counts as
// unconfirmed until the next one. Guarded by Host.mutex.
type snapshotGate struct {
	permitEndTick uint64

	isWaiting     bool
	receiverID    uint64
	appliedIndex  uint64 // at the proposal of the scrub; 0 before it
	deadlineTick  uint64
	timeoutFactor uint64 // the multiple of the leader's own scan
	hasProposed   bool
	isComparing   bool // the entry after appliedIndex is a comparison, which only the first one can be

	prefetchTick    uint64
	hasPrefetched   bool
	isPrefetchLarge bool
}

func (g *snapshotGate) hasLargePrefetch() bool { return g.isWaiting && g.isPrefetchLarge }

// resumptionPermit admits the snapshot to one receiver again.
type resumptionPermit struct{ receiverID, endTick uint64 }

func (s *scrubState) hasPermit(receiverID uint64) bool {
	return s.tickCount < s.snapshotGate.permitEndTick || receiverID == s.resumptionPermit.receiverID && s.tickCount < s.resumptionPermit.endTick
}

func (s *scrubState) needsPrefetch(receiverID uint64) bool {
	gate := &s.snapshotGate
	return gate.isWaiting && gate.receiverID == receiverID && !gate.hasPrefetched && s.tickCount >= gate.prefetchTick
}

// recordTransfer follows the end of a transfer.
func (s *scrubState) recordTransfer(transfer *outgoingSnapshot) {
	switch gate := &s.snapshotGate; {
	case transfer.kind == protocol.ChunkOfPrefetch:
		gate.hasPrefetched, gate.isPrefetchLarge = gate.hasPrefetched || transfer.isDelivered, gate.isPrefetchLarge || transfer.isLarge()
	case transfer.isDelivered:
		s.dueTick, s.resumptionPermit = 0, resumptionPermit{} // The next scrub verifies the copy.
	case transfer.kind == protocol.ChunkOfFiles && transfer.isLarge():
		s.resumptionPermit = resumptionPermit{transfer.to, s.tickCount + resumptionPermitTicks}
	}
}

// recordFailedRead makes the next transfer wait for a scrub, which finds out whether the store is damaged.
func (s *scrubState) recordFailedRead() {
	s.snapshotGate.permitEndTick, s.snapshotGate.hasPrefetched, s.resumptionPermit = 0, true, resumptionPermit{}
}

// admitSnapshot reports whether a snapshot may start now. It does not call the protocol, which retries every tick.
func (s *scrubState) admitSnapshot(receiverID uint64, voters []uint64) bool {
	gate := &s.snapshotGate
	if len(s.digests.listConflicts(voters)) > 0 {
		return false
	}
	if s.hasPermit(receiverID) {
		s.digests.addUnconfirmedCopy(receiverID, s.scannedIndex)
		s.canConfirmCopy = false
		return true
	}
	if !gate.isWaiting {
		*gate = snapshotGate{
			isWaiting: true, receiverID: receiverID, deadlineTick: s.tickCount + digestTimeoutTicks, timeoutFactor: digestTimeoutFactor,
			prefetchTick: s.tickCount + prefetchDelayTicks,
		}
	}
	return false
}

func (r *Replica) tickSnapshotGate() {
	s, gate := &r.scrub, &r.scrub.snapshotGate
	if !gate.isWaiting {
		return
	}
	if s.scannedIndex != 0 {
		gate.deadlineTick += 1 + gate.timeoutFactor
	}
	voters, hasTimedOut := r.Status().Membership.ListVoters(), s.tickCount >= gate.deadlineTick
	available := filterVoters(voters, func(id uint64) bool { return id != gate.receiverID && r.node.IsResponsive(id) })
	isConfirmed := gate.appliedIndex != 0 && s.digests.isConfirmedAfter(gate.appliedIndex, voters)
	ownIndex := s.digests.getOwnDigest().Index
	hasAllDigests := gate.appliedIndex != 0 && ownIndex > gate.appliedIndex &&
		!slices.ContainsFunc(available, func(id uint64) bool { return s.digests.latest[id].Index != ownIndex })
	isCompared, needsScrub := false, false
	if gate.isComparing && gate.appliedIndex != 0 {
		isCompared, needsScrub = s.evaluateComparison(gate.appliedIndex, available, voters)
	}
	switch {
	case !r.node.IsLeader():
		gate.isWaiting = !hasTimedOut // The scrub survives a re-election.
	case s.digests.hasBetterSender(available):
		r.node.HandOverLeadership()
	case isCompared || isConfirmed || hasAllDigests || len(available) <= len(voters)/2:
		r.openSnapshotGate()
	case needsScrub:
		gate.appliedIndex, gate.deadlineTick = 0, s.tickCount+digestTimeoutTicks
	case hasTimedOut && float64(gate.timeoutFactor) < r.host.options.Budget.GetMaxSlowdown():
		gate.appliedIndex, gate.deadlineTick, gate.timeoutFactor = 0, s.tickCount+digestTimeoutTicks, digestTimeoutGrowth*gate.timeoutFactor
	case hasTimedOut:
		r.openSnapshotGate()
	case gate.appliedIndex == 0:
		r.proposeGateScan(available)
	}
}

func (r *Replica) proposeGateScan(available []uint64) {
	gate, entry := &r.scrub.snapshotGate, urgentScrubEntry
	if !gate.hasProposed && r.canCompare(available) {
		entry = comparisonEntry
	}
	if r.proposeScrub(entry) {
		gate.appliedIndex, gate.hasProposed, gate.isComparing = r.Status().AppliedIndex, true, entry == comparisonEntry
	}
}

func (r *Replica) openSnapshotGate() {
	s, gate := &r.scrub, &r.scrub.snapshotGate
	if gate.isPrefetchLarge || r.outgoing.isLarge() && r.outgoing.to == gate.receiverID {
		s.resumptionPermit = resumptionPermit{gate.receiverID, s.tickCount + resumptionPermitTicks}
	}
	*gate = snapshotGate{permitEndTick: s.tickCount + snapshotPermitTicks}
}
