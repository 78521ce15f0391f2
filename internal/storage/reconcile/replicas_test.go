package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestSharedScansSpreadEvenlyOverTheFollowersThatAreUp(t *testing.T) {
	const groupID, leaderID, deadID = 2, 3, 5
	current := &clustermap.Map{
		Nodes:  map[uint32]*wire.Node{},
		Groups: map[uint32]*wire.Group{groupID: {Id: groupID, PreferredLeader: 1, ReplicaIds: []uint64{1, 2, 3, 4, 5}}},
	}
	for nodeID := uint32(1); nodeID < deadID; nodeID++ {
		current.Nodes[nodeID] = &wire.Node{State: wire.NodeState_NODE_STATE_UP}
	}
	reconciler := New(Config{})
	reconciler.leaderNodeIDs = []uint32{leaderID}
	scanCounts := map[uint32]int{}
	for prefixValue := range uint32(30) {
		passes := []*pass{{order: &order{}}}
		passes[0].order.prefix.Value = prefixValue
		candidates := reconciler.newSelector(passes, listQuery{minSharedFloor: 1}, nil).listCandidates(current, groupID)
		require.Equal(t, []uint32{leaderID, deadID}, candidates[3:])
		scanCounts[candidates[0]]++
	}
	require.Equal(t, map[uint32]int{1: 10, 2: 10, 4: 10}, scanCounts)
}
