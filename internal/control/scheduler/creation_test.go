package scheduler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

func TestGroupIsCreatedAgainWithoutLostVoter(t *testing.T) {
	for _, shape := range []clusterShape{{4, 4, 6, 256}, {6, 6, 6, 256}} {
		s := newSimulation(t, shape)
		history := s.state.Map.History
		s.state.Map.History = &wire.History{Branches: history.GetBranches(), IsConfirmed: true}
		for _, node := range s.nodes {
			node.isStalled = node.record.Role == wire.Role_ROLE_CONTROL
		}
		nodeIDs := SelectVoters(s.state.Map)
		s.apply(&root.Command{Kind: &root.Command_AddGroup{AddGroup: &root.SetVoters{NodeIds: nodeIDs}}})
		first := s.state.Map.Groups[s.state.GetNewestGroupID()]
		s.getNode(nodeIDs[0]).isSilent = true
		s.runFor(5 * testRepairDelay)

		second := s.state.Map.Groups[first.Id]
		require.Equal(t, wire.GroupPhase_GROUP_PHASE_CREATING, second.Phase)
		require.Len(t, second.Voters, len(nodeIDs))
		require.ElementsMatch(t, second.Voters, second.ReplicaIds)
		require.Zero(t, root.FindReplica(second.Voters, nodeIDs[0]))
		for _, replicaID := range second.Voters {
			require.NotContains(t, first.Voters, replicaID, "all voters need the same genesis")
		}
	}
}
