package scheduler

import (
	"math"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
)

const (
	// A filling disk is reconciled this many times more often, and a full one at least every fullAuditInterval.
	fillingAuditFactor = 8
	fullAuditInterval  = time.Minute
	// An early collection leaves the previous audit this long for each body, because it starts the passes again.
	auditDurationPerBody = 20 * time.Microsecond
	// After a restart, a collection may wait for this part of the erasure period. Within that, the periodic audit suffices.
	erasureSlackDivisor = 6
)

// audit is what the leader knows about a placement group beyond the replicated state.
type audit struct {
	// gapEpochs is like root.Progress.GapEpochs, and includes the gaps that have not committed.
	gapEpochs      [body.MaxMemberCount]uint64
	gapReportedAt  time.Time // of the oldest open gap
	hasLostCopy    bool
	damagedAt      time.Time
	damageInterval time.Duration
	shortfalls     []shortfall // newest first
}

func (s *Scheduler) resizeAudits() {
	parents := s.audits
	s.audits, s.missingBytes = make([]audit, len(s.state.Progress)), 0
	if len(parents) == 0 {
		return
	}
	childCount := len(s.audits) / len(parents)
	for index := range s.audits {
		// The members of a group with missing bodies keep reporting, and will do so for each child.
		parent := parents[index/childCount]
		s.audits[index] = audit{gapEpochs: parent.gapEpochs, hasLostCopy: parent.hasLostCopy}
	}
	for _, node := range s.nodes {
		inherited := make(map[int]passResult, childCount*len(node.completedFloors))
		for parent, result := range node.completedFloors {
			for child := range childCount {
				inherited[parent*childCount+child] = result
			}
		}
		node.completedFloors = inherited
	}
}

// getAuditPhase returns when in each interval, as a fraction of it, the node's audit is due.
func (n *observedNode) getAuditPhase() float64 {
	_, fraction := math.Modf(float64(n.Id) * math.Phi) // spreads consecutive ids evenly
	return fraction
}

// scheduleAudits spreads the nodes' periodic reconciliations over the interval. A node audits all of its placement
// groups together, so that they share connections, calls and read barriers.
func (s *Scheduler) scheduleAudits(elapsed time.Duration, now time.Time) {
	interval, floor := getReconcileInterval(s.state.Map), s.state.Map.EpochFloor
	start, end := s.auditCursor, s.auditCursor+min(float64(elapsed)/float64(interval), 1)
	s.auditCursor = end - math.Floor(end)
	for _, node := range s.nodes {
		age, phase := now.Sub(node.auditedAt), node.getAuditPhase()
		isDue := start <= phase && phase < end || phase+1 < end
		// Garbage must be collected before it makes the node full, which would move its groups.
		freeBytes := node.storage.GetFreeBytes()
		node.maxFreeBytes = max(node.maxFreeBytes, freeBytes)
		hasLostSpace := freeBytes < node.maxFreeBytes/4*3 && floor > node.auditFloor
		if isDue || node.isFilling() && (hasLostSpace || age >= interval/fillingAuditFactor) || node.isFull() && age >= fullAuditInterval {
			node.auditFloor, node.auditedAt, node.maxFreeBytes = max(floor, node.auditFloor), now, freeBytes
		}
		s.scheduleEarlyCollection(node, now)
		s.scheduleErasureCollection(node, now)
	}
}

// scheduleErasureCollection repeats a node's audit under a new fence until its process has collected each placement group.
// A restart indexes the deleted copies of small bodies again, and pins them, so no erasure would remove them.
func (s *Scheduler) scheduleErasureCollection(node *observedNode, now time.Time) {
	current := s.state.Map
	slack := time.Duration(current.Settings.GetErasurePeriodMs()) * time.Millisecond / erasureSlackDivisor
	if slack == 0 || slack >= getReconcileInterval(current) || now.Sub(node.collectedAt) < slack || !node.isUp() || current.Settings.GetIsCollectionPaused() {
		return
	}
	isUncollected := func(member membership) bool { return node.completedFloors[member.index].collected == 0 }
	isRunning := func(member membership) bool { return s.getDoneFloor(member) < node.auditFloor }
	if slices.ContainsFunc(node.memberships, isUncollected) && !slices.ContainsFunc(node.memberships, isRunning) {
		node.auditFloor, node.collectedAt = current.Epoch+1, now
		s.requestedFenceEpoch = max(s.requestedFenceEpoch, node.auditFloor)
	}
}

// scheduleEarlyCollection requests a fence and an audit if puts are about to fill a node. The bodies that they have
// replaced stay pinned until a fence, and the next regular one may come after the disk is full.
func (s *Scheduler) scheduleEarlyCollection(node *observedNode, now time.Time) {
	stats, current := node.storage, s.state.Map
	if stats == nil {
		return
	}
	node.collectedPutBytes = min(node.collectedPutBytes, stats.PutBytes) // The node may have restarted.
	isShortOfSpace := node.isFilling() && stats.PutBytes-node.collectedPutBytes > stats.FreeBytes
	isPreviousDone := node.auditFloor <= current.EpochFloor && now.Sub(node.collectedAt) >= time.Duration(stats.BodyCount)*auditDurationPerBody
	if isShortOfSpace && isPreviousDone && !current.Settings.GetIsCollectionPaused() {
		node.auditFloor, node.collectedPutBytes, node.collectedAt = current.Epoch+1, stats.PutBytes, now
		s.requestedFenceEpoch = max(s.requestedFenceEpoch, node.auditFloor)
	}
}
