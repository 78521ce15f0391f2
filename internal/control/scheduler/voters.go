package scheduler

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

const (
	maxVoterCount = 5
	minVoterCount = 3
	// minVoterChangeLimit groups may change their voters at one time, however small the cluster is.
	minVoterChangeLimit = 4
	// A change that has not settled after this long no longer holds back those of other groups.
	voterChangeTimeout = time.Minute
)

// voterLoads counts the replicas and the preferred leaderships of each control node.
type voterLoads struct {
	cellLayout
	current  *clustermap.Map
	replicas map[uint32]int
	leaders  map[uint32]int
}

func countVoterLoads(current *clustermap.Map) *voterLoads {
	loads := &voterLoads{buildCellLayout(current), current, map[uint32]int{}, map[uint32]int{}}
	for _, group := range current.Groups {
		for _, nodeID := range root.ListReplicaNodes(group.Voters) {
			loads.replicas[nodeID]++
		}
		loads.leaders[group.PreferredLeader]++
	}
	return loads
}

// compareNodes orders nodes by their rank for a group of c, and then by their counts.
func (c *cell) compareNodes(counts map[uint32]int, a, b uint32) int {
	return cmp.Or(cmp.Compare(c.rankNode(a), c.rankNode(b)), cmp.Compare(counts[a], counts[b]))
}

// selectVoter returns the best candidate for a group of c in a domain that voters do not use, or 0.
func (l *voterLoads) selectVoter(c *cell, candidates, voters []uint32) (best uint32) {
	for _, candidate := range candidates {
		if !sharesDomain(l.current, candidate, voters) && (best == 0 || c.compareNodes(l.replicas, candidate, best) < 0) {
			best = candidate
		}
	}
	return best
}

// completeVoters adds candidates until there are 5 voters, or 3 if the domains do not suffice for 5.
func (l *voterLoads) completeVoters(c *cell, candidates, voters []uint32) []uint32 {
	completed := slices.Clone(voters)
	for len(completed) < maxVoterCount {
		added := l.selectVoter(c, candidates, completed)
		if added == 0 {
			return completed[:min(len(completed), max(len(voters), minVoterCount))]
		}
		completed = append(completed, added)
	}
	return completed
}

func (l *voterLoads) selectLeader(c *cell, nodeIDs []uint32) uint32 {
	return slices.MinFunc(nodeIDs, func(a, b uint32) int { return c.compareNodes(l.leaders, a, b) })
}

// SelectVoters returns the control nodes for a new index group, in the cell with the fewest groups, its preferred
// leader first. It returns nil if fewer than 3 domains have a control node that is up.
func SelectVoters(current *clustermap.Map) []uint32 {
	candidates := slices.DeleteFunc(slices.Sorted(maps.Keys(current.Nodes)), func(nodeID uint32) bool {
		node := current.Nodes[nodeID]
		return node.Role != wire.Role_ROLE_CONTROL || !current.IsUp(nodeID) || node.IsDraining || node.IsInMaintenance
	})
	if len(candidates) == 0 {
		return nil
	}
	loads := countVoterLoads(current)
	c := slices.MinFunc(loads.cells, func(a, b *cell) int { return cmp.Compare(len(a.groupIDs), len(b.groupIDs)) })
	voters := loads.completeVoters(c, candidates, []uint32{loads.selectLeader(c, candidates)})
	if len(voters) < minVoterCount {
		return nil
	}
	return voters
}

// SelectRootVoters returns the control nodes with the fewest replicas in first, the map of a new cluster.
func SelectRootVoters(first *clustermap.Map) []uint32 {
	return countVoterLoads(first).completeVoters(nil, slices.Sorted(maps.Keys(first.Nodes)), nil)
}

// groupPlan collects the changes of Raft groups of one scan.
type groupPlan struct {
	*voterLoads
	nodes       map[uint32]*observedNode
	candidates  []uint32 // may replace a voter
	stableNodes []uint32 // may also take a voluntary move
}

func (s *Scheduler) planGroups(now time.Time) []*root.Command {
	plan := &groupPlan{voterLoads: countVoterLoads(s.state.Map), nodes: s.nodesByID}
	commands := planCells(s.state.Map)
	for _, node := range s.nodes {
		if node.control == nil || !node.isUp() {
			continue
		}
		commands = append(commands, s.planSettlements(node)...)
		if !node.IsDraining && !node.IsInMaintenance {
			plan.candidates = append(plan.candidates, node.Id)
		}
		if node.isStable(now) {
			plan.stableNodes = append(plan.stableNodes, node.Id)
		}
	}
	groups := slices.SortedFunc(maps.Values(s.state.Map.Groups), func(a, b *wire.Group) int { return cmp.Compare(a.Id, b.Id) })
	changeCount, changeLimit := s.countVoterChanges(groups, now), getVoterChangeLimit(len(groups)-1, len(plan.candidates))
	for _, group := range slices.DeleteFunc(groups, (*wire.Group).GetIsUnconfirmed) {
		voters := root.ListReplicaNodes(group.Voters)
		planned := voters
		if group.Phase == wire.GroupPhase_GROUP_PHASE_CHANGING || group.Phase == wire.GroupPhase_GROUP_PHASE_STABLE && changeCount < changeLimit ||
			s.needsNewCreation(group) {
			planned = plan.repairVoters(group, voters)
		}
		if changeCount == 0 && group.Phase == wire.GroupPhase_GROUP_PHASE_STABLE && slices.Equal(planned, voters) {
			planned = plan.balanceVoters(plan.groupCells[group.Id], voters)
		}
		if !slices.Equal(planned, voters) {
			changeCount++
			commands = append(commands, plan.assignVoters(group, planned))
		} else if leader := plan.balanceLeader(group, voters, changeCount == 0); leader != group.PreferredLeader {
			commands = append(commands, plan.assignLeader(group, leader))
		}
	}
	return commands
}

// needsNewCreation waits for the confirmation of the history, because a restored root group may have forgotten that the
// creation ended.
func (s *Scheduler) needsNewCreation(group *wire.Group) bool {
	current := s.state.Map
	return group.Phase == wire.GroupPhase_GROUP_PHASE_CREATING && !current.AwaitsConfirmation() &&
		slices.ContainsFunc(root.ListReplicaNodes(group.Voters), func(nodeID uint32) bool { return s.nodesByID[nodeID].isLost() })
}

// getVoterChangeLimit allows about one snapshot per control node. It leaves half of the index groups stable, which
// confirm the tenant directory if the root group loses its quorum.
func getVoterChangeLimit(indexGroupCount, controlNodeCount int) int {
	return max(minVoterChangeLimit, min(indexGroupCount/2, controlNodeCount))
}

func (s *Scheduler) planSettlements(node *observedNode) (commands []*root.Command) {
	for _, led := range node.control.LedGroups {
		if group := s.state.Map.Groups[led.GroupId]; group.GetPhase() != wire.GroupPhase_GROUP_PHASE_STABLE && led.ConvergedEpoch == group.ChangedEpoch {
			settle := &root.SettleGroup{GroupId: group.Id, ChangedEpoch: group.ChangedEpoch}
			commands = append(commands, &root.Command{Kind: &root.Command_SettleGroup{SettleGroup: settle}})
		}
	}
	return commands
}

func (s *Scheduler) countVoterChanges(groups []*wire.Group, now time.Time) (count int) {
	for _, group := range groups {
		if group.Phase == wire.GroupPhase_GROUP_PHASE_STABLE {
			delete(s.voterChanges, group.Id)
			continue
		}
		if _, ok := s.voterChanges[group.Id]; !ok {
			s.voterChanges[group.Id] = now
		}
		if now.Sub(s.voterChanges[group.Id]) < voterChangeTimeout {
			count++
		}
	}
	return count
}

func excludeNodes(nodeIDs, excluded []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(nodeIDs), func(nodeID uint32) bool { return slices.Contains(excluded, nodeID) })
}

// repairVoters replaces the lost, draining and refused voters for which another node exists, drops removed and refused
// ones for which none does, and grows the group when there are enough domains.
func (p *groupPlan) repairVoters(group *wire.Group, voters []uint32) []uint32 {
	candidates := excludeNodes(p.candidates, root.ListReplicaNodes(group.ReplicaIds))
	planned, c := voters, p.groupCells[group.Id]
	for _, nodeID := range voters {
		voter, isRefused := p.nodes[nodeID], p.isReplicaRefused(group, nodeID)
		if !voter.isLost() && !voter.IsDraining && !isRefused {
			continue
		}
		others := excludeNodes(planned, []uint32{nodeID})
		if added := p.selectVoter(c, candidates, others); added != 0 {
			planned = slices.Concat(others, []uint32{added})
		} else if (voter.isRemoved() || isRefused) && len(others) > 0 {
			planned = others
		}
	}
	return p.completeVoters(c, candidates, planned)
}

// isReplicaRefused reports whether a restore has returned group to a voter that nodeID has removed and never starts again.
// Once that voter has left, the node can join under a new id. Until the history is confirmed, newer disks may return.
func (p *groupPlan) isReplicaRefused(group *wire.Group, nodeID uint32) bool {
	return p.nodes[nodeID].control.GetRefusedReplicaIds()[group.Id] == root.FindReplica(group.Voters, nodeID) &&
		!p.current.AwaitsConfirmation() && p.findLeader(group.Id, root.ListReplicaNodes(group.ReplicaIds)) != 0
}

// balanceVoters moves one replica of a healthy group of c to a node of a better rank, or of the same rank with
// at least 2 replicas fewer.
func (p *groupPlan) balanceVoters(c *cell, voters []uint32) []uint32 {
	if slices.ContainsFunc(voters, func(nodeID uint32) bool { return !p.nodes[nodeID].isUp() || p.nodes[nodeID].control.GetIsRecovering() }) {
		return voters
	}
	planned, bestGain, candidates := voters, []int{0, 1}, excludeNodes(p.stableNodes, voters)
	for _, nodeID := range voters {
		others := excludeNodes(voters, []uint32{nodeID})
		added := p.selectVoter(c, candidates, others)
		gain := []int{c.rankNode(nodeID) - c.rankNode(added), p.replicas[nodeID] - p.replicas[added]}
		if added != 0 && slices.Compare(gain, bestGain) > 0 {
			planned, bestGain = slices.Concat(others, []uint32{added}), gain
		}
	}
	return planned
}

// balanceLeader keeps the preference for a node that is merely suspect, so that a restart moves only its own groups.
// A transfer leaves the warm caches behind, so a lost node's elected successor stays until the voters have settled.
func (p *groupPlan) balanceLeader(group *wire.Group, voters []uint32, isSettled bool) uint32 {
	eligible := slices.DeleteFunc(slices.Clone(voters), func(nodeID uint32) bool { return !slices.Contains(p.stableNodes, nodeID) })
	if group.Id == clustermap.RootGroupID || len(eligible) == 0 {
		return group.PreferredLeader
	}
	c := p.groupCells[group.Id]
	best, preferred := p.selectLeader(c, eligible), p.nodes[group.PreferredLeader]
	if !slices.Contains(voters, group.PreferredLeader) || preferred.isLost() || preferred.IsDraining || preferred.IsInMaintenance {
		return cmp.Or(p.findLeader(group.Id, eligible), best)
	}
	rankGain := c.rankNode(preferred.Id) - c.rankNode(best)
	if isSettled && (rankGain > 0 || rankGain == 0 && p.leaders[preferred.Id]-p.leaders[best] > 1) {
		return best
	}
	return preferred.Id
}

// findLeader returns the node among nodeIDs that last reported leading the group, or 0.
func (p *groupPlan) findLeader(groupID uint32, nodeIDs []uint32) uint32 {
	for _, nodeID := range nodeIDs {
		if slices.ContainsFunc(p.nodes[nodeID].control.GetLedGroups(), func(led *wire.LedGroup) bool { return led.GroupId == groupID }) {
			return nodeID
		}
	}
	return 0
}

func (p *groupPlan) assignVoters(group *wire.Group, nodeIDs []uint32) *root.Command {
	for _, nodeID := range root.ListReplicaNodes(group.Voters) {
		p.replicas[nodeID]--
	}
	for _, nodeID := range nodeIDs {
		p.replicas[nodeID]++
	}
	return &root.Command{Kind: &root.Command_SetVoters{SetVoters: &root.SetVoters{GroupId: group.Id, NodeIds: nodeIDs, ChangedEpoch: group.ChangedEpoch}}}
}

func (p *groupPlan) assignLeader(group *wire.Group, nodeID uint32) *root.Command {
	p.leaders[group.PreferredLeader]--
	p.leaders[nodeID]++
	return &root.Command{Kind: &root.Command_SetPreferredLeader{SetPreferredLeader: &root.SetPreferredLeader{GroupId: group.Id, NodeId: nodeID}}}
}
