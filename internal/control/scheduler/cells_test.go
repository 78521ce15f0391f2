package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/control/root"
)

var cellShape = clusterShape{domainCount: 6, controlCount: 30, storageCount: 6, placementGroupCount: 256}

// requireCells checks that a quorum of each cell leads and confirms all of its groups, and that no group changes again.
func (s *simulation) requireCells(cellCount, groupsPerCell int) {
	s.t.Helper()
	current := s.state.Map
	cells := buildCellLayout(current).cells
	require.Len(s.t, cells, cellCount)
	for index, c := range cells {
		require.Len(s.t, c.groupIDs, groupsPerCell)
		require.Len(s.t, c.readQuorum, 3)
		for position, nodeID := range c.nodeIDs {
			require.EqualValues(s.t, index+1, current.Nodes[nodeID].CellId)
			require.False(s.t, sharesDomain(current, nodeID, c.nodeIDs[:position]))
		}
		for _, groupID := range c.groupIDs {
			voters := root.ListReplicaNodes(current.Groups[groupID].ReplicaIds)
			require.Len(s.t, voters, maxVoterCount)
			require.Subset(s.t, c.nodeIDs, voters)
			require.Subset(s.t, voters, c.readQuorum)
			require.Contains(s.t, c.readQuorum, current.Groups[groupID].PreferredLeader)
		}
	}
	s.electLeader()
	s.runFor(time.Minute)
	require.Equal(s.t, current.Groups, s.state.Map.Groups)
}

func TestCellCounts(t *testing.T) {
	for _, test := range []struct{ domainCount, nodeCount, expected int }{
		{3, 3, 1}, {3, 7, 2}, {6, 6, 1}, {6, 9, 1}, {6, 10, 2}, {6, 30, 5}, {5, 25, 5}, {30, 30, 5},
	} {
		var domains []string
		for index := range test.nodeCount {
			domains = append(domains, getDomainName(index%test.domainCount))
		}
		require.Equal(t, test.expected, CountCells(domains), "%+v", test)
	}
}

func TestClusterWithoutCellsConverges(t *testing.T) {
	s := newSimulation(t, cellShape)
	s.requireCells(5, 6)
	for index := range uint32(cellShape.controlCount) {
		voters := &root.SetVoters{GroupId: index + 2, ChangedEpoch: 1}
		for offset := range uint32(maxVoterCount) {
			voters.NodeIds = append(voters.NodeIds, (index+7*offset)%30+1)
		}
		s.apply(&root.Command{Kind: &root.Command_SetVoters{SetVoters: voters}})
		s.updateNode(s.getNode(index+1), &root.UpdateNodes{CellId: new(uint32(0))})
	}
	s.settle()
	s.requireCells(5, 6)
}

func TestAddedNodesFormACell(t *testing.T) {
	s := newSimulation(t, smallShape)
	for domain := range 6 {
		s.addControl(uint32(7+domain), domain)
		s.runFor(3 * time.Second)
	}
	s.settle()
	s.requireCells(2, 3)
}

func TestLostNodeAndItsSuccessorChangeOnlyTheirCell(t *testing.T) {
	s := newSimulation(t, cellShape)
	before := s.state.Map
	c := buildCellLayout(before).cells[1]
	lostID := c.readQuorum[0]
	s.getNode(lostID).isSilent = true
	s.runFor(2 * testRepairDelay)
	for _, groupID := range c.groupIDs {
		require.ElementsMatch(t, excludeNodes(c.nodeIDs, []uint32{lostID}), root.ListReplicaNodes(s.state.Map.Groups[groupID].ReplicaIds))
	}
	s.apply(&root.Command{Kind: &root.Command_RemoveNode{RemoveNode: &root.RemoveNode{NodeId: lostID}}})
	s.settle()
	s.addControl(31, int(lostID-1)%6)
	s.settle()
	s.requireCells(5, 6)
	require.Equal(t, before.Nodes[lostID].CellId, s.state.Map.Nodes[31].CellId)
	for _, groupID := range before.ListIndexGroups() {
		if !slices.Contains(c.groupIDs, groupID) {
			require.Equal(t, before.Groups[groupID].Voters, s.state.Map.Groups[groupID].Voters)
		}
	}
}
