package scheduler

import (
	"slices"
	"time"
)

// A member that has not finished gives way to any node only if it has this many times its share of the groups.
const overloadFactor = 2

// redirectMoves revises the unfinished moves to nodes with too many groups. During an outage, puts need whichever
// nodes are up, and a few of them would otherwise go on to copy the whole cluster.
func (p *placementPlan) redirectMoves(now time.Time) {
	for index, group := range p.state.Map.PlacementGroups {
		if len(group.PreviousMembers) > 0 {
			p.redirectGroup(index, func(members []uint32, slot int) *allocation { return p.selectReturnedLeaver(index, members, slot, now) })
			p.redirectGroup(index, func(members []uint32, slot int) *allocation { return p.selectLessLoadedNode(members, slot, now) })
		}
	}
}

func (p *placementPlan) redirectGroup(index int, selectNode func(members []uint32, slot int) *allocation) {
	if p.isChanged[index] {
		return
	}
	group := p.state.Map.PlacementGroups[index]
	members := group.Members
	for slot, floor := range p.state.Progress[index].ReconciledFloors {
		if successor := p.nodes[members[slot]]; floor > 0 || successor.target == 0 {
			continue
		}
		if destination := selectNode(members, slot); destination != nil {
			members = p.replaceMember(members, slot, destination)
		}
	}
	if !slices.Equal(members, group.Members) {
		p.assign(index, members)
	}
}

// selectReturnedLeaver returns a previous member that lacks only the writes that it missed, or nil.
func (p *placementPlan) selectReturnedLeaver(index int, members []uint32, slot int, now time.Time) *allocation {
	successor := p.nodes[members[slot]]
	return p.selectPreviousMember(members, slot, p.state.ListReconciledLeavers(index), func(leaver *allocation) bool {
		hasReturned := max(leaver.RegisteredEpoch, leaver.ReturnedEpoch) > p.state.Map.PlacementGroups[index].ChangedEpoch
		// This condition undoes no voluntary move: those improve the balance, or relieve a filling node.
		improvesBalance := successor.getSurplus()-leaver.getSurplus() > 1 && !leaver.isFilling()
		isPreferred := successor.isOverloaded(1) || leaver.isStable(now) && (hasReturned || improvesBalance)
		return isPreferred && !leaver.isFull() && p.hasKeptItsCopies(leaver) && (hasReturned || leaver.getSurplus() < 0)
	})
}

// selectLessLoadedNode skips a node that has just returned, because the previous members are probably about to return too.
func (p *placementPlan) selectLessLoadedNode(members []uint32, slot int, now time.Time) *allocation {
	destination := p.selectDestination(members, slot)
	if destination == nil || now.Sub(destination.returnedAt) < domainReturnPeriod || !p.nodes[members[slot]].isOverloaded(float64(destination.load+1)/destination.target) {
		return nil
	}
	return destination
}

// isOverloaded takes the ratio of another node's load to its target.
func (a *allocation) isOverloaded(otherRatio float64) bool {
	return a.isImbalanced() && float64(a.load) > overloadFactor*max(1, otherRatio)*a.target
}

// evacuateStalledMembers replaces each full member that alone keeps a move from finishing.
// It may have no space for the writes that it missed.
func (p *placementPlan) evacuateStalledMembers() {
	for index, group := range p.state.Map.PlacementGroups {
		if p.isChanged[index] || len(group.PreviousMembers) == 0 {
			continue
		}
		var pendingSlots []int
		for slot := range group.Members {
			if !p.state.IsReconciled(index, slot) {
				pendingSlots = append(pendingSlots, slot)
			}
		}
		if len(pendingSlots) == 1 && p.nodes[group.Members[pendingSlots[0]]].isFull() {
			p.evacuateMember(index, group.Members, pendingSlots[0])
		}
	}
}
