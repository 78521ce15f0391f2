package consensus

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

// The log entries that start a scrub. A snapshot or a request waits for an urgent one, and only a throttle slows it.
const (
	scrubEntry       = "\x00scrub"
	urgentScrubEntry = "\x00urgent-scrub"
)

const (
	scrubIntervalTicks = 6 * 60 * 60 * 10
	// scrubRetryTicks replaces the interval after a scrub that found damage.
	scrubRetryTicks     = 10 * 60 * 10
	scrubBytesPerSecond = 32 << 20
	// scrubRepeatTicks is the interval at which a replica repeats its digest, or a proposal that had no effect.
	scrubRepeatTicks = 30
)

// scrubState is a replica's part in the scrubs of its group. The leader appends a scrub entry. Each replica scans
// its store as of that entry, sends the digest to all members, and decides from theirs whether to replace its store.
// Replicas that have applied the same entries must therefore have identical records.
type scrubState struct {
	// Guarded by Host.mutex.
	tickCount        uint64
	dueTick          uint64     // when this replica, if it leads, starts the next scrub
	retryTicks       uint64     // the interval after a scrub that a responsive voter has not finished
	scannedIndex     uint64     // the entry of the scan in progress, or 0
	pending          *scrubScan // waits for the scrub task
	digests          digestTable
	comparisons      map[uint64]protocol.Digest // by replica id
	canConfirmCopy   bool                       // at the last tick
	snapshotGate     snapshotGate
	resumptionPermit resumptionPermit
	periodicTick     uint64 // the dueTick that the last scrub entry set
	slowDigestTick   uint64 // when a voter with the smallest budget has finished the last scan
	rebuildTick      uint64 // when this replica, if it leads, proposes a rebuild
	rebuiltIndex     uint64 // the last rebuild entry, or the scrub for which this replica proposed one
	isReplacing      bool   // the store was set aside, and no snapshot is installed yet

	initialDoubts []uint64 // unrecordedCopies and unverifiedTables, if they apply to the store that the replica starts with

	scan *scrubScan // owned by the scrub task

	hasDiverged   atomic.Bool
	isUnconfirmed atomic.Bool
}

func isScrubEntry(data []byte) bool {
	return string(data) == scrubEntry || string(data) == urgentScrubEntry || string(data) == rebuildEntry || string(data) == comparisonEntry
}

// getFirstScrubTick spreads the scrubs of groups that start together.
func getFirstScrubTick(groupID uint32) uint64 {
	const slotCount = 6
	return scrubRetryTicks * uint64(1+groupID%slotCount)
}

// RequestScrub makes a scrub of each of the host's groups due. It starts when the replica on this node leads.
func (h *Host) RequestScrub() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, r := range h.listRunning() {
		r.scrub.dueTick = 0
	}
}

// tickScrub runs under Host.mutex.
func (r *Replica) tickScrub() {
	s := &r.scrub
	s.tickCount++
	r.publishFindings()
	r.tickSnapshotGate()
	r.scheduleConfirmation()
	r.tickRebuild()
	if s.scannedIndex != 0 {
		s.slowDigestTick = max(s.slowDigestTick, s.tickCount) + uint64(r.host.options.Budget.GetMaxSlowdown())
	}
	// A periodic scrub would supersede the scan of a slow voter every time.
	isDue := s.tickCount >= s.dueTick && (s.dueTick != s.periodicTick || !r.awaitsSlowVoter())
	if isDue && s.scannedIndex == 0 && !s.snapshotGate.isWaiting && r.outgoing == nil {
		r.proposeDueScrub()
	}
	if s.tickCount%scrubRepeatTicks == 0 {
		r.sendDigest()
	}
}

// scheduleConfirmation makes a scrub due as soon as it can confirm a copy, because deletions may wait for that.
func (r *Replica) scheduleConfirmation() {
	s, voters := &r.scrub, r.Status().Membership.ListVoters()
	couldConfirm := s.canConfirmCopy
	s.canConfirmCopy = r.node.IsLeader() && r.outgoing == nil && s.digests.canConfirmCopy(filterVoters(voters, r.node.IsResponsive), voters)
	if s.canConfirmCopy && !couldConfirm {
		s.dueTick = 0
	} else if s.canConfirmCopy || r.HasDiverged() {
		r.scheduleRetry()
	}
}

// proposeDueScrub supersedes the scans of slower voters, so it gives them twice as long for the next.
func (r *Replica) proposeDueScrub() {
	s, entry := &r.scrub, scrubEntry
	if r.HasDiverged() {
		entry = urgentScrubEntry // The group refuses requests meanwhile.
	}
	if !r.proposeScrub(entry) {
		return
	}
	if r.hasLateVoter() {
		s.retryTicks = min(2*max(s.retryTicks, scrubRetryTicks), scrubIntervalTicks)
	} else {
		s.retryTicks = 0
	}
}

// hasLateVoter reports a responsive voter that has no digest for this replica's last scan.
func (r *Replica) hasLateVoter() bool {
	digests := &r.scrub.digests
	return slices.ContainsFunc(r.Status().Membership.ListVoters(), func(id uint64) bool {
		return r.node.IsResponsive(id) && digests.latest[id].Index < digests.getOwnDigest().Index
	})
}

// awaitsSlowVoter reports a late voter that may still be scanning, with a smaller budget than this replica had.
func (r *Replica) awaitsSlowVoter() bool {
	return r.scrub.tickCount < r.scrub.slowDigestTick && r.hasLateVoter()
}

func (r *Replica) proposeScrub(entry string) (isAppended bool) {
	if !r.Status().IsServingLeader || r.node.Propose([]byte(entry), func(any, error) {}) != nil {
		return false
	}
	r.scrub.dueTick = r.scrub.tickCount + scrubRepeatTicks
	return true
}

// startScrub follows the commit of a scrub entry on the apply task. It supersedes a scan in progress.
func (r *Replica) startScrub(entry protocol.Committed) {
	scan := newScrubScan(r.machineStore, r.host.options.FS, entry.Index, string(entry.Data) != scrubEntry)
	scan.isSummed, scan.startedAt = entry.HasChecksum(), r.host.options.Runtime.Now()
	if scan.isUrgent {
		scan.workerCount = r.host.options.ScanWorkerCount
	}
	scan.checkedKinds = r.options.Machine.ListCheckedKinds()
	scan.isComparison = string(entry.Data) == comparisonEntry
	if r.options.Derived != nil && !scan.isComparison {
		scan.audit = r.options.Derived.StartAudit()
	}
	s := &r.scrub
	r.host.mutex.Lock()
	if string(entry.Data) == rebuildEntry {
		s.rebuiltIndex = entry.Index
	}
	maps.DeleteFunc(s.comparisons, func(_ uint64, digest protocol.Digest) bool { return digest.Index < entry.Index })
	superseded := s.pending
	s.pending, s.scannedIndex, s.dueTick = scan, entry.Index, s.tickCount+scrubIntervalTicks
	s.periodicTick, s.slowDigestTick = s.dueTick, 0
	r.host.mutex.Unlock()
	superseded.close()
	r.scrubTask.Schedule(0)
}

func (r *Replica) runScrubTask() {
	h, s := r.host, &r.scrub
	h.mutex.Lock()
	pending, scannedIndex := s.pending, s.scannedIndex
	s.pending = nil
	h.mutex.Unlock()
	if pending != nil {
		s.replaceScan(pending)
	}
	if s.scan == nil || s.scan.index != scannedIndex {
		s.replaceScan(nil)
		return
	}
	throttle := h.options.BackgroundThrottle
	if r.HasDiverged() {
		throttle = h.options.UrgentThrottle
	} else if s.scan.isUrgent {
		throttle = h.options.RecoveryThrottle
	}
	byteCount, isDone, err := s.scan.runStep(throttle)
	switch {
	case isDone || err != nil:
		r.completeScan(s.scan, err)
		s.replaceScan(nil)
	case s.scan.isUrgent:
		r.scrubTask.Schedule(0)
	default:
		r.scrubTask.Schedule(time.Duration(byteCount) * time.Second / scrubBytesPerSecond)
	}
}

func (s *scrubState) replaceScan(scan *scrubScan) {
	s.scan.close()
	s.scan = scan
}

func (r *Replica) completeScan(scan *scrubScan, err error) {
	digest := protocol.Digest{Index: scan.index, Hash: scan.hash, PrimaryHash: scan.primaryHash}
	if err != nil {
		r.logger.Error("the scrub cannot read the store", "index", scan.index, "error", err)
		digest = protocol.Digest{Index: scan.index, IsUnreadable: true}
	} else if scan.audit != nil && !scan.audit.IsConsistent() {
		r.logger.Error("the records of the store contradict each other", "index", scan.index)
		digest.IsInconsistent = true
		digest.Hash ^= r.ID() // so that copies of the store conflict, and never confirm each other
	}
	if scan.isUrgent {
		r.logger.Info("finished an urgent scrub", "index", scan.index, "is_comparison", scan.isComparison, "duration", r.host.options.Runtime.Now().Sub(scan.startedAt))
	}
	r.lock()
	defer r.host.unlock()
	if r.scrub.scannedIndex != scan.index {
		return
	}
	r.scrub.scannedIndex = 0
	if isResourceShortage(err) {
		r.scheduleRetry()
		return
	}
	if scan.isComparison {
		r.scrub.receiveComparison(r.ID(), digest)
		r.scheduleRetry() // It may have superseded a scrub, and stands for none.
	} else {
		r.host.metrics.scrubs.Inc()
		r.receiveDigest(r.ID(), digest)
	}
	r.sendDigest()
}

// scheduleRetry has no effect during a scan, so the interval counts from its end.
func (r *Replica) scheduleRetry() {
	s, intervalTicks := &r.scrub, uint64(scrubRetryTicks)
	if s.retryTicks != 0 && r.hasLateVoter() {
		intervalTicks = s.retryTicks
	}
	if s.scannedIndex == 0 {
		s.dueTick = min(s.dueTick, s.tickCount+intervalTicks)
	}
}

// resetScrub discards what the replica knows about its previous store. The caller holds Host.mutex.
func (r *Replica) resetScrub() {
	r.restoreFindings()
	r.scrub.snapshotGate, r.scrub.resumptionPermit = snapshotGate{}, resumptionPermit{}
	if r.scrub.scannedIndex != 0 {
		r.scrub.scannedIndex = 0
		r.scrubTask.Schedule(0)
	}
}

func (r *Replica) sendDigest() {
	copies := r.scrub.digests.unconfirmedCopies[r.ID()]
	// A copy announces itself before its first scan, because its sender may have left the group.
	if digest, ok := r.scrub.digests.latest[r.ID()]; ok || len(copies) > 0 {
		r.broadcastReport(&protocol.DigestReport{Digest: digest, UnconfirmedCopies: copies})
	}
	if digest, ok := r.scrub.comparisons[r.ID()]; ok {
		r.broadcastReport(&protocol.DigestReport{Digest: digest, UnconfirmedCopies: copies, IsComparison: true})
	}
}

func (r *Replica) broadcastReport(report *protocol.DigestReport) {
	membership := r.Status().Membership
	for _, id := range slices.Concat(membership.ListVoters(), membership.Learners) {
		if id != r.ID() {
			r.host.outbox.add(&protocol.Envelope{GroupID: r.GroupID(), From: r.ID(), To: id, Digest: report})
		}
	}
}

// receiveDigest runs under Host.mutex.
func (r *Replica) receiveDigest(from uint64, digest protocol.Digest) {
	digests, voters := &r.scrub.digests, r.Status().Membership.ListVoters()
	digests.addDigest(from, digest, voters)
	r.publishFindings()
	if digest.IsUnreadable && digest.Index >= digests.getOwnDigest().Index || len(digests.listConflicts(voters)) > 0 {
		r.scheduleRetry()
	}
	if digests.shouldReplaceStore(voters) && !r.machineStore.isDamaged.Swap(true) {
		own := digests.getOwnDigest()
		r.host.callbacks = append(r.host.callbacks, func() {
			r.logger.Error("the scrub found the store damaged", "index", own.Index, "is_unreadable", own.IsUnreadable)
		})
		r.applyTask.Schedule(0)
	}
}

// Damage is what a replica knows about unrepaired damage in its group. The zero value means none.
type Damage struct {
	// IsReplacing reports that the replica has set its store aside and waits for a snapshot.
	IsReplacing bool
	// IsUnreadable reports that the last scrub could not read the store, which the group cannot replace yet.
	IsUnreadable bool
	// ConflictingNodes have replicas with another state than this one, and no majority decides between them.
	ConflictingNodes []uint32
}

// GetDamage returns the current damage.
func (r *Replica) GetDamage() Damage {
	r.host.mutex.Lock()
	defer r.host.mutex.Unlock()
	damage := Damage{IsReplacing: r.scrub.isReplacing, IsUnreadable: r.scrub.digests.getOwnDigest().IsUnreadable}
	for _, id := range r.scrub.digests.listConflicts(r.Status().Membership.ListVoters()) {
		damage.ConflictingNodes = append(damage.ConflictingNodes, GetReplicaNodeID(id))
	}
	return damage
}
