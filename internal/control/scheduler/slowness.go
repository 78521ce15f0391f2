package scheduler

import (
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
)

const (
	// A storage node is slow if most of its writes in the gateways' last heartbeats were late, and at least this many.
	minLateWriteCount = 3
	// For this long after a node's return, the counts may describe the time before it.
	returnGracePeriod = 2 * time.Second
	// Only writes show whether a node is still slow. So its exclusion ends after its penalty, or maxExclusionDuration.
	// The penalty grows with each exclusion, until the node has served for as long.
	minExclusionDuration = 5 * time.Second
	maxExclusionDuration = 20 * time.Second
	maxSlownessPenalty   = 10 * time.Minute
	exclusionFactor      = 4
	// A slow node still has its copies, so its first two exclusions rebuild none, whatever the repair delay.
	// The later ones add up to that delay.
	minSlowRepairDelay = 30 * time.Second
	// Exclusions end for one domain in this interval. A put needs 2 of 3 members, so that domain delays none.
	readmissionInterval = 4 * time.Second
	// At least one in this many storage nodes stays up, so that exclusions cannot overload a few.
	maxLoadFactor = 3

	slowNodeProblem = "it stores bodies far more slowly than other nodes, so gateways avoid it; check its network and disk"
)

// exclusion keeps a slow storage node suspect although it sends heartbeats.
type exclusion struct {
	isActive bool
	penalty  time.Duration
	endsAt   time.Time
	// priorDuration is the sum of the ended exclusions that count toward the repair delay.
	priorDuration time.Duration
}

func (e *exclusion) end(now time.Time) { e.isActive, e.endsAt = false, now }

func (n *observedNode) listProblems() []string {
	if n.exclusion.isActive {
		return append(slices.Clone(n.problems), slowNodeProblem)
	}
	return n.problems
}

// startExclusions sums the reports of all gateways, so that one gateway's bad link does not outvote the others.
func (s *Scheduler) startExclusions(now time.Time) {
	lateCounts, timelyCounts := map[uint32]uint32{}, map[uint32]uint32{}
	for _, gateway := range s.nodes {
		if len(gateway.storeCounts) == 0 || now.Sub(gateway.heartbeatAt) > suspectTimeout {
			continue
		}
		for _, counts := range gateway.storeCounts {
			lateCounts[counts.NodeId] += counts.LateCount
			timelyCounts[counts.NodeId] += counts.TimelyCount
		}
	}
	for _, node := range s.nodes {
		lateCount, timelyCount, e := lateCounts[node.Id], timelyCounts[node.Id], &node.exclusion
		switch {
		case lateCount+timelyCount == 0 || !node.isStorage() || !node.isIncluded() || now.Sub(node.returnedAt) < returnGracePeriod:
		case lateCount >= minLateWriteCount && lateCount > timelyCount && s.canExclude(node):
			if e.penalty > maxExclusionDuration {
				e.priorDuration += maxExclusionDuration
			}
			e.penalty = min(max(exclusionFactor*e.penalty, minExclusionDuration), maxSlownessPenalty)
			e.isActive, e.endsAt = true, now.Add(min(e.penalty, maxExclusionDuration))
		case lateCount == 0 && now.Sub(e.endsAt) > e.penalty:
			e.penalty, e.priorDuration = 0, 0
		}
	}
}

func (n *observedNode) isIncluded() bool { return n.isUp() && !n.exclusion.isActive }

func (s *Scheduler) canExclude(slow *observedNode) bool {
	remaining, nodeCount := domainCounts{}, 0
	for _, node := range s.nodes {
		if !node.isStorage() {
			continue
		}
		if nodeCount++; node != slow && node.isIncluded() && !node.isFull() && !node.IsDraining {
			remaining[node.Domain]++
		}
	}
	return body.Replication.IsDurable(len(remaining)) && remaining.countNodes(nodeCount)*maxLoadFactor >= nodeCount
}

func (s *Scheduler) endExclusions(now time.Time) {
	var due []*observedNode
	for _, node := range s.nodes {
		switch {
		case !node.exclusion.isActive:
		case node.exclusion.penalty == minExclusionDuration && now.Sub(node.lastHeardAt) >= minExclusionDuration:
			node.exclusion = exclusion{} // The node is silent, not slow.
		case !s.canExclude(node):
			node.exclusion.end(now)
			return // One node may suffice, and counts once it is up.
		case now.After(node.exclusion.endsAt):
			due = append(due, node)
		}
	}
	for _, node := range s.selectReadmissions(due, now) {
		node.exclusion.end(now)
	}
}

// selectReadmissions gives the domains turns in the order in which their exclusions became due.
func (s *Scheduler) selectReadmissions(due []*observedNode, now time.Time) []*observedNode {
	if len(due) == 0 {
		return nil
	}
	domain := slices.MinFunc(due, func(a, b *observedNode) int { return a.exclusion.endsAt.Compare(b.exclusion.endsAt) }).Domain
	delaysReadmission := func(other *observedNode) bool {
		return other.Domain != domain && !other.exclusion.isActive && now.Sub(other.exclusion.endsAt) < readmissionInterval
	}
	if slices.ContainsFunc(s.nodes, delaysReadmission) {
		return nil
	}
	return slices.DeleteFunc(due, func(node *observedNode) bool { return node.Domain != domain })
}
