package scheduler

import (
	"cmp"
	"maps"
	"slices"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

// cellSize leaves a cell one node more than a group has voters, so that it can replace a voter by itself.
const cellSize = maxVoterCount + 1

// domainCounts maps a failure domain to a positive number of control nodes.
type domainCounts map[string]int

func (d domainCounts) getVoterCount() int {
	if len(d) < maxVoterCount {
		return minVoterCount
	}
	return maxVoterCount
}

// countNodes counts at most domainLimit nodes of each domain.
func (d domainCounts) countNodes(domainLimit int) (nodeCount int) {
	for _, count := range d {
		nodeCount += min(count, domainLimit)
	}
	return nodeCount
}

func countDomains(domains []string) domainCounts {
	counts := domainCounts{}
	for _, domain := range domains {
		counts[domain]++
	}
	return counts
}

// CountCells returns the number of cells of a new cluster. domains has the domain of each control node.
func CountCells(domains []string) int {
	counts := countDomains(domains)
	for cellCount := 1; ; cellCount++ {
		hasSurplus := counts.countNodes(cellCount) < len(domains) || len(domains) >= (cellCount+1)*cellSize
		if !hasSurplus || counts.countNodes(cellCount+1) < (cellCount+1)*counts.getVoterCount() {
			return cellCount
		}
	}
}

// listCellNodes returns the control nodes that belong in a cell, ordered by id. A dead node does, as it may return.
func listCellNodes(current *clustermap.Map) (nodes []*wire.Node) {
	for _, node := range current.Nodes {
		if node.Role == wire.Role_ROLE_CONTROL && node.State != wire.NodeState_NODE_STATE_REMOVED && !node.IsDraining {
			nodes = append(nodes, node)
		}
	}
	slices.SortFunc(nodes, func(a, b *wire.Node) int { return cmp.Compare(a.Id, b.Id) })
	return nodes
}

// AssignCells returns the cell id of each control node. A node changes its cell only if that spreads its domain
// more evenly over the cells, or evens out the cells' numbers of domains.
func AssignCells(current *clustermap.Map) map[uint32]uint32 {
	nodes, cellIDs := listCellNodes(current), map[uint32]uint32{}
	domains, existingCount := make([]string, len(nodes)), 0
	for index, node := range nodes {
		domains[index], existingCount = node.Domain, max(existingCount, int(node.CellId))
	}
	// A cell that lacks a minority of its nodes borrows voters, so that replacing a node moves no whole group.
	voterCount := countDomains(domains).getVoterCount()
	cells := make([]domainCounts, max(CountCells(domains), min(existingCount, (len(nodes)+voterCount/2)/voterCount)))
	for index := range cells {
		cells[index] = domainCounts{}
	}
	for _, node := range nodes {
		if node.CellId != 0 && int(node.CellId) <= len(cells) {
			cellIDs[node.Id] = node.CellId
			cells[node.CellId-1][node.Domain]++
		}
	}
	for isChanged := true; isChanged; {
		isChanged = false
		// New nodes go first, because they fill a vacancy without moving a replica.
		slices.SortStableFunc(nodes, func(a, b *wire.Node) int { return cmp.Compare(cellIDs[a.Id], cellIDs[b.Id]) })
		for _, node := range nodes {
			cellID := reassignNode(cells, node.Domain, cellIDs[node.Id])
			isChanged = isChanged || cellID != cellIDs[node.Id]
			cellIDs[node.Id] = cellID
		}
	}
	return cellIDs
}

// reassignNode moves a node of domain from cellID, which is 0 for a new node, to the best cell, and returns its id.
func reassignNode(cells []domainCounts, domain string, cellID uint32) uint32 {
	best := max(int(cellID)-1, 0)
	if cellID != 0 {
		if cells[best][domain]--; cells[best][domain] == 0 {
			delete(cells[best], domain)
		}
	}
	for index, counts := range cells {
		if counts[domain] < cells[best][domain] || counts[domain] == 0 && len(counts) < len(cells[best]) {
			best = index
		}
	}
	cells[best][domain]++
	return uint32(best + 1)
}

func planCells(current *clustermap.Map) (commands []*root.Command) {
	cellIDs := AssignCells(current)
	for _, nodeID := range slices.Sorted(maps.Keys(cellIDs)) {
		if cellID := cellIDs[nodeID]; cellID != current.Nodes[nodeID].CellId {
			update := &root.UpdateNodes{NodeIds: []uint32{nodeID}, CellId: &cellID}
			commands = append(commands, &root.Command{Kind: &root.Command_UpdateNodes{UpdateNodes: update}})
		}
	}
	return commands
}
