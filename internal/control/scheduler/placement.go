package scheduler

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/control/root"
)

const (
	// Without a configured node count, the first placement waits for this pause in registrations.
	registrationPause = 3 * time.Second
	// Rebalancing stops when every node is within this fraction of its target, or within one group.
	balanceTolerance = 0.03
	// Repair ranks an emptier node as if it were this full, so that one new node does not take all of it.
	minRepairFill = 0.95
	// A node takes part in voluntary moves of at most a quarter of its groups at a time, or minMoveLimit.
	moveLimitDivisor = 4
	minMoveLimit     = 8
	// With this many previous members, a full member is no longer replaced by a node that is filling.
	maxPreviousCountForRelief = 2
)

func (s *Scheduler) newAllocator(groupCount int) *allocator {
	return newAllocator(s.nodes, groupCount, rand.New(rand.NewPCG(s.state.Map.Epoch, s.scanCount)))
}

func rankByLoad(node *allocation) (score float64, ok bool) {
	return (float64(node.load) + node.jitter) / node.target, true
}

func (s *Scheduler) planFirstPlacement(now time.Time) []*root.Command {
	s.needsScan = true
	header := s.state.Header
	allocator := s.newAllocator(int(header.FirstPlacementGroupCount))
	nodeCount := 0
	for _, node := range s.nodes {
		if node.isStorage() {
			nodeCount++
		}
	}
	if len(allocator.domains) < body.Replication.MemberCount || nodeCount < int(header.FirstStorageNodeCount) ||
		header.FirstStorageNodeCount == 0 && now.Sub(s.lastRegistrationAt) < registrationPause {
		return nil
	}
	allocator.setRanking(rankByLoad)
	placement := &root.Placement{}
	for range header.FirstPlacementGroupCount {
		var members []uint32
		for slot := range body.Replication.MemberCount {
			member := allocator.selectDestination(members, slot)
			allocator.addGroup(member)
			members = append(members, member.Id)
		}
		placement.Assignments = append(placement.Assignments, &root.Assignment{Members: members})
	}
	return []*root.Command{{Kind: &root.Command_PlaceFirst{PlaceFirst: placement}}}
}

// placementPlan collects the changes of members of one scan.
type placementPlan struct {
	*allocator
	state       *root.State
	assignments []*root.Assignment
	isChanged   []bool
	groupBytes  uint64
}

func (s *Scheduler) planPlacement(now time.Time) []*root.Command {
	groupCount := len(s.state.Progress)
	plan := &placementPlan{allocator: s.newAllocator(groupCount), state: s.state, isChanged: make([]bool, groupCount)}
	plan.countMoves()
	plan.groupBytes = plan.estimateGroupBytes()
	plan.repairGroups()
	plan.moveGroups(now)
	if len(plan.assignments) == 0 {
		return nil
	}
	return []*root.Command{{Kind: &root.Command_SetMembers{SetMembers: &root.Placement{Assignments: plan.assignments}}}}
}

func (p *placementPlan) countMoves() {
	for index, group := range p.state.Map.PlacementGroups {
		for slot, floor := range p.state.Progress[index].ReconciledFloors {
			if floor == 0 {
				p.nodes[group.Members[slot]].incoming++
			} else {
				p.nodes[group.Members[slot]].completeCount++
			}
		}
		for _, nodeID := range group.PreviousMembers {
			p.nodes[nodeID].outgoing++
			if slices.Contains(p.state.Progress[index].ReconciledLeavers, nodeID) {
				p.nodes[nodeID].completeCount++
			}
		}
	}
}

// replaceMember returns a copy of members with destination in slot.
func (p *placementPlan) replaceMember(members []uint32, slot int, destination *allocation) []uint32 {
	p.removeGroup(p.nodes[members[slot]])
	p.addGroup(destination)
	members = slices.Clone(members)
	members[slot] = destination.Id
	return members
}

func (p *placementPlan) assign(index int, members []uint32) {
	group := p.state.Map.PlacementGroups[index]
	p.assignments = append(p.assignments, &root.Assignment{Prefix: group.Prefix, Members: members, ChangedEpoch: group.ChangedEpoch})
	p.isChanged[index] = true
}

func (p *placementPlan) repairGroups() {
	p.setRanking(func(node *allocation) (float64, bool) {
		settled := max(float64(node.load-node.incoming), minRepairFill*node.target)
		score := (settled + float64(node.incoming) + node.jitter) / node.target
		if node.IsInMaintenance || !p.hasSpaceForGroup(node, node.getFillingThreshold()) {
			score++
		}
		if !p.hasSpaceForGroup(node, 2*node.getFullThreshold()) {
			score++
		}
		return score, node.isUp() && node.wasHeard
	})
	for index, group := range p.state.Map.PlacementGroups {
		if p.countWritable(group.Members) == len(group.Members) {
			continue
		}
		if members := p.repairGroup(index); !slices.Equal(members, group.Members) {
			p.assign(index, members)
		}
	}
}

func (p *placementPlan) countWritable(members []uint32) (count int) {
	for _, nodeID := range members {
		if p.nodes[nodeID].isWritable() {
			count++
		}
	}
	return count
}

// repairGroup replaces the members that are lost or cannot complete their copy. It then replaces as few
// of the other unavailable members as puts need, those in maintenance last: they may all return soon.
func (p *placementPlan) repairGroup(index int) []uint32 {
	group := p.state.Map.PlacementGroups[index]
	members := group.Members
	replaceWhere := func(mustLeave func(member *allocation, slot int) bool) {
		for slot := range members {
			if !mustLeave(p.nodes[members[slot]], slot) {
				continue
			}
			if destination := p.selectRepairDestination(members, slot, group.PreviousMembers); destination != nil {
				members = p.replaceMember(members, slot, destination)
			}
		}
	}
	blocksPuts := func(member *allocation) bool {
		return !member.isWritable() && !body.Replication.IsDurable(p.countWritable(members))
	}
	cannotComplete := func(member *allocation, slot int) bool {
		return member.Id == group.Members[slot] && (member.isLost() || member.isFull() && p.state.Progress[index].ReconciledFloors[slot] == 0)
	}
	// A node that once held every body needs little space, so it is taken even if it is full. The group can then settle, which frees the other copies.
	for slot, nodeID := range members {
		if cannotComplete(p.nodes[nodeID], slot) {
			if leaver := p.selectPreviousMember(members, slot, p.state.ListReconciledLeavers(index), func(*allocation) bool { return true }); leaver != nil {
				members = p.replaceMember(members, slot, leaver)
			}
		}
	}
	replaceWhere(cannotComplete)
	replaceWhere(func(member *allocation, _ int) bool { return !member.IsInMaintenance && blocksPuts(member) })
	replaceWhere(func(member *allocation, _ int) bool { return blocksPuts(member) })
	return members
}

// selectRepairDestination avoids further copies of a group whose previous members still hold theirs, because those can fill every disk.
func (p *placementPlan) selectRepairDestination(members []uint32, slot int, previousMembers []uint32) *allocation {
	// A member that is up leaves because it is full. Its successor must not become full too.
	isRelief := p.nodes[members[slot]].isUp()
	hasSpace := func(node *allocation) bool {
		acceptsFilling := len(previousMembers) < maxPreviousCountForRelief && !slices.Contains(previousMembers, node.Id)
		return !node.isFull() && (!isRelief || p.hasSpaceForGroup(node, 2*node.getFullThreshold()) && (acceptsFilling || !node.isFilling()))
	}
	if previous := p.selectPreviousMember(members, slot, previousMembers, hasSpace); previous != nil {
		return previous
	}
	if destination := p.selectDestination(members, slot); destination != nil && hasSpace(destination) {
		return destination
	}
	return nil
}

// selectPreviousMember returns the last of nodeIDs that can return to slot, or nil.
func (p *placementPlan) selectPreviousMember(members []uint32, slot int, nodeIDs []uint32, hasSpace func(*allocation) bool) *allocation {
	for _, nodeID := range slices.Backward(nodeIDs) {
		node := p.nodes[nodeID]
		if node.isUp() && node.wasHeard && !node.IsDraining && !node.IsInMaintenance && hasSpace(node) && p.canTakeSlot(node, members, slot) {
			return node
		}
	}
	return nil
}

func canMove(moveCount int, groupCount float64) bool {
	return moveCount < max(minMoveLimit, int(groupCount)/moveLimitDivisor)
}

// moveGroups plans the voluntary changes: off draining and full nodes first, then toward the targets.
func (p *placementPlan) moveGroups(now time.Time) {
	// An evacuation may use half of the space that rebalancing leaves free.
	rankDestinations := func(reserveDivisor uint64, acceptsFilling bool) {
		p.setRanking(func(node *allocation) (float64, bool) {
			score, _ := rankByLoad(node)
			hasSpace := (acceptsFilling || !node.isFilling()) && p.hasSpaceForGroup(node, node.getFillingThreshold()/reserveDivisor)
			return score, node.isStable(now) && hasSpace && canMove(node.incoming, node.target) && node.isWithinMoveRamp(node.incoming, now)
		})
	}
	hasEvacuation, hasDrain, hasImbalance := false, false, false
	for _, node := range p.nodes {
		hasEvacuation = hasEvacuation || node.load > 0 && node.mustEvacuate()
		hasDrain = hasDrain || node.load > 0 && node.IsDraining
		hasImbalance = hasImbalance || node.target > 0 && node.isImbalanced()
	}
	if hasEvacuation {
		rankDestinations(2, false)
		p.evacuateStalledMembers()
		p.evacuateGroups((*allocation).mustEvacuate)
	}
	if hasDrain {
		// Compaction frees a node's last garbage only below a tenth of free space, so a drain must be able to pass that.
		rankDestinations(3, true)
		p.evacuateGroups(func(source *allocation) bool { return source.IsDraining })
	}
	rankDestinations(1, false)
	p.redirectMoves(now)
	if hasImbalance {
		// The fullest nodes give first; otherwise they would need moves of their own afterwards.
		for _, minSurplus := range []float64{1, 0} {
			p.visitMovableGroups(func(index int, members []uint32) { p.rebalanceGroup(index, members, minSurplus) })
		}
	}
}

func (a *allocation) mustEvacuate() bool { return a.IsDraining || a.isFull() }

func (a *allocation) isImbalanced() bool {
	return math.Abs(a.getSurplus()) > max(1, balanceTolerance*a.target)
}

// canSend uses at least the mean load, so that a drain does not slow down as the node empties.
func (p *placementPlan) canSend(source *allocation) bool {
	return canMove(source.outgoing, max(float64(source.load+source.outgoing), p.meanLoad))
}

// visitMovableGroups visits the groups with no change in progress, from a random one on.
func (p *placementPlan) visitMovableGroups(visit func(index int, members []uint32)) {
	groups := p.state.Map.PlacementGroups
	offset := p.random.IntN(len(groups))
	for position := range groups {
		index := (offset + position) % len(groups)
		if !p.isChanged[index] && len(groups[index].PreviousMembers) == 0 {
			visit(index, groups[index].Members)
		}
	}
}

func (p *placementPlan) evacuateGroups(isSource func(*allocation) bool) {
	p.visitMovableGroups(func(index int, members []uint32) {
		for slot, nodeID := range members {
			if source := p.nodes[nodeID]; isSource(source) && p.canSend(source) && p.evacuateMember(index, members, slot) {
				return
			}
		}
	})
}

func (p *placementPlan) evacuateMember(index int, members []uint32, slot int) (isReplaced bool) {
	destination := p.selectDestination(members, slot)
	if destination != nil {
		p.assign(index, p.replaceMember(members, slot, destination))
	}
	return destination != nil
}

// rebalanceGroup moves a copy only from above a target to below one, and only if that reduces the sum
// of the squared deviations. So rebalancing ends, and moves few copies twice.
func (p *placementPlan) rebalanceGroup(index int, members []uint32, minSurplus float64) {
	var bestDestination *allocation
	bestSlot, bestGain := 0, 1.0
	for slot, nodeID := range members {
		source := p.nodes[nodeID]
		if source.target == 0 || source.getSurplus() <= minSurplus || !p.canSend(source) {
			continue
		}
		destination := p.selectDestination(members, slot)
		if destination == nil || destination.getSurplus() >= 0 || !source.isImbalanced() && !destination.isImbalanced() {
			continue
		}
		if gain := source.getSurplus() - destination.getSurplus(); gain > bestGain {
			bestDestination, bestSlot, bestGain = destination, slot, gain
		}
	}
	if bestDestination != nil && !p.state.IsDegraded(index) {
		p.assign(index, p.replaceMember(members, bestSlot, bestDestination))
	}
}
