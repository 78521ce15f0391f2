package consensus_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/control/consensus"
)

func TestGroupIsCreatedAgainWithNewReplicaIDs(t *testing.T) {
	t.Parallel()
	c, _ := newSimulatedCluster(t, 5, nil)
	const groupID = 7
	c.histories[groupID] = newHistory()
	first := &consensus.Genesis{Voters: makeVoters(1, 2, 3)}
	for _, id := range first.Voters[:2] {
		require.NoError(t, c.startReplica(groupID, id, first))
		require.NoError(t, c.nodes[consensus.GetReplicaNodeID(id)].host.RemoveReplica(groupID))
	}
	require.NoError(t, c.startReplica(groupID, first.Voters[2], first), "the lost voter returns with an old map")

	second := &consensus.Genesis{Voters: []uint64{consensus.MakeReplicaID(2, 1), consensus.MakeReplicaID(2, 2), consensus.MakeReplicaID(2, 4)}}
	for _, id := range second.Voters {
		require.NoError(t, c.startReplica(groupID, id, second))
	}
	c.commit(groupID, 5)
	c.requireConvergence(groupID, 1, 2, 4)
}
