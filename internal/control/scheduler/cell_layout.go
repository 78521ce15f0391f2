package scheduler

import (
	"cmp"
	"maps"
	"slices"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/control/root"
)

// With more groups than this for each node of a quorum, all nodes of a cell lead: groups are added for load.
const maxLeadersPerQuorumNode = 2

// The ranks of a node for the voters and the leader of a group, the preferred first.
const (
	rankReadQuorum = iota
	rankCell
	rankOtherCell
)

// cell is a set of control nodes and the index groups that belong on them.
type cell struct {
	nodeIDs  []uint32
	groupIDs []uint32
	// readQuorum has the nodes that should vote in all of the groups and lead them. A gateway then gets every head
	// and confirms every term of the cell with one message to each.
	readQuorum []uint32
}

// rankNode ranks all nodes equally if c is nil, as for the root group.
func (c *cell) rankNode(nodeID uint32) int {
	switch {
	case c == nil || !slices.Contains(c.nodeIDs, nodeID):
		return rankOtherCell
	case slices.Contains(c.readQuorum, nodeID):
		return rankReadQuorum
	}
	return rankCell
}

// cellLayout follows from the map. Each choice favors the present voters, so a move toward it does not change it.
type cellLayout struct {
	cells      []*cell
	groupCells map[uint32]*cell
}

func buildCellLayout(current *clustermap.Map) cellLayout {
	layout, cellIDs := cellLayout{groupCells: map[uint32]*cell{}}, AssignCells(current)
	for _, nodeID := range slices.Sorted(maps.Keys(cellIDs)) {
		for len(layout.cells) < int(cellIDs[nodeID]) {
			layout.cells = append(layout.cells, &cell{})
		}
		c := layout.cells[cellIDs[nodeID]-1]
		c.nodeIDs = append(c.nodeIDs, nodeID)
	}
	if len(layout.cells) > 0 {
		layout.assignGroups(current)
	}
	for _, c := range layout.cells {
		c.selectReadQuorum(current)
	}
	return layout
}

// assignGroups divides the index groups evenly. Each goes to the cell with most of its voters that is not yet full.
func (l cellLayout) assignGroups(current *clustermap.Map) {
	type candidate struct {
		groupID    uint32
		cell       *cell
		voterCount int
	}
	groupIDs := slices.DeleteFunc(slices.Sorted(maps.Keys(current.Groups)), func(id uint32) bool { return id == clustermap.RootGroupID })
	var candidates []candidate
	for _, groupID := range groupIDs {
		voters := root.ListReplicaNodes(current.Groups[groupID].Voters)
		for _, c := range l.cells {
			candidates = append(candidates, candidate{groupID, c, len(voters) - len(excludeNodes(voters, c.nodeIDs))})
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.voterCount, a.voterCount) })
	share, remainder := len(groupIDs)/len(l.cells), len(groupIDs)%len(l.cells)
	for _, next := range candidates {
		count := len(next.cell.groupIDs)
		if l.groupCells[next.groupID] != nil || count > share || count == share && remainder == 0 {
			continue
		}
		if count == share {
			remainder--
		}
		next.cell.groupIDs, l.groupCells[next.groupID] = append(next.cell.groupIDs, next.groupID), next.cell
	}
}

func (c *cell) selectReadQuorum(current *clustermap.Map) {
	replicaCounts, leaderCounts := map[uint32]int{}, map[uint32]int{}
	quorumSize := minVoterCount // so that a group added to a cell of 3 nodes is led by the idle one
	for _, groupID := range c.groupIDs {
		group := current.Groups[groupID]
		for _, nodeID := range root.ListReplicaNodes(group.Voters) {
			replicaCounts[nodeID]++
		}
		leaderCounts[group.PreferredLeader]++
		quorumSize = max(quorumSize, len(group.Voters)/2+1)
	}
	if len(c.groupIDs) > quorumSize*maxLeadersPerQuorumNode {
		return
	}
	for _, nodeID := range slices.SortedStableFunc(slices.Values(c.nodeIDs), func(a, b uint32) int {
		return cmp.Or(cmp.Compare(replicaCounts[b], replicaCounts[a]), cmp.Compare(leaderCounts[b], leaderCounts[a]))
	}) {
		if len(c.readQuorum) < quorumSize && !sharesDomain(current, nodeID, c.readQuorum) {
			c.readQuorum = append(c.readQuorum, nodeID)
		}
	}
}

func sharesDomain(current *clustermap.Map, nodeID uint32, others []uint32) bool {
	domain := current.Nodes[nodeID].Domain
	return slices.ContainsFunc(others, func(other uint32) bool { return current.Nodes[other].Domain == domain })
}
