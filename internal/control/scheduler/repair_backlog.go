package scheduler

import "github.com/corvane/certkv/client/admin"

// A node knows only the backlog of its running passes, a few of its placement groups. The rest is estimated from the size
// of the average placement group.

// groupCounts divides a node's placement groups into those that it has held completely, and those that it is receiving.
type groupCounts struct{ held, receiving uint64 }

func (s *Scheduler) countNodeGroups(node *observedNode) groupCounts {
	counts := groupCounts{held: uint64(len(node.previousIndexes))}
	for _, member := range node.memberships {
		if s.getDoneFloor(member) == 0 {
			counts.receiving++
		} else {
			counts.held++
		}
	}
	return counts
}

// estimateBacklog sets the backlog of repair.
func (s *Scheduler) estimateBacklog(repair *admin.Repair) {
	var heldCount, bodyCount, byteCount uint64
	countsByNode := map[*observedNode]groupCounts{}
	for _, node := range s.nodes {
		if !node.isUp() || node.storage == nil {
			continue
		}
		counts := s.countNodeGroups(node)
		if countsByNode[node] = counts; counts.held > 0 {
			heldCount, bodyCount, byteCount = heldCount+counts.held, bodyCount+node.storage.BodyCount, byteCount+node.storage.BodyBytes
		}
	}
	for node, counts := range countsByNode {
		repair.BacklogBodies += max(node.storage.RepairBacklogBodies, counts.estimateAbsent(bodyCount/max(heldCount, 1), node.storage.BodyCount))
		repair.BacklogBytes += max(node.storage.RepairBacklogBytes, counts.estimateAbsent(byteCount/max(heldCount, 1), node.storage.BodyBytes))
	}
}

// estimateAbsent returns how much of the groups that a node is receiving it lacks, in the unit of groupSize and storedSize.
func (c groupCounts) estimateAbsent(groupSize, storedSize uint64) uint64 {
	receivedSize := storedSize - min(storedSize, c.held*groupSize)
	return c.receiving*groupSize - min(receivedSize, c.receiving*groupSize)
}
