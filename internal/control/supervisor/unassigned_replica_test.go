package supervisor_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/consensustest"
	"github.com/corvane/certkv/internal/control/supervisor"
)

const testGroupID = 2

// testGroup runs one supervisor per node on a shared map.
type testGroup struct {
	t           *testing.T
	simulator   *consensustest.Simulator
	maps        *clustermap.Holder
	hosts       map[uint32]*consensus.Host
	supervisors map[uint32]*supervisor.Supervisor
	stats       map[uint32]*wire.ControlStats
}

func makeReplicaIDs(epoch uint32, nodeIDs ...uint32) (replicaIDs []uint64) {
	for _, nodeID := range nodeIDs {
		replicaIDs = append(replicaIDs, consensus.MakeReplicaID(epoch, nodeID))
	}
	return replicaIDs
}

// createTestGroup returns nodes 1 to 4, of which the first three are voters.
func createTestGroup(t *testing.T) *testGroup {
	g := &testGroup{
		t, consensustest.NewSimulator(), clustermap.NewHolder(),
		map[uint32]*consensus.Host{}, map[uint32]*supervisor.Supervisor{}, map[uint32]*wire.ControlStats{},
	}
	for nodeID := uint32(1); nodeID <= 4; nodeID++ {
		g.supervisors[nodeID], g.hosts[nodeID] = startSupervisorAndHost(t, g.simulator, g.maps, nodeID)
	}
	g.runWithMap(wire.GroupPhase_GROUP_PHASE_CREATING, makeReplicaIDs(1, 1, 2, 3))
	return g
}

func (g *testGroup) runWithMap(phase wire.GroupPhase, voters []uint64, leavingIDs ...uint64) {
	epoch := g.maps.Get().Epoch + 1
	group := &wire.Group{Id: testGroupID, Phase: phase, ChangedEpoch: epoch, Voters: voters, ReplicaIds: slices.Concat(voters, leavingIDs)}
	nodes := map[uint32]*wire.Node{}
	for nodeID := range g.hosts {
		nodes[nodeID] = &wire.Node{Id: nodeID, State: wire.NodeState_NODE_STATE_UP}
	}
	g.maps.Publish(&clustermap.Map{Epoch: epoch, Nodes: nodes, Groups: map[uint32]*wire.Group{testGroupID: group}})
	for range 20 {
		for _, nodeID := range slices.Sorted(maps.Keys(g.supervisors)) {
			g.stats[nodeID] = g.supervisors[nodeID].SuperviseGroups(g.t.Context(), g.maps.Get(), g.simulator.Now())
		}
		g.simulator.RunFor(time.Second)
	}
}

func (g *testGroup) listReplicaIDs(nodeID uint32) (replicaIDs []uint64) {
	for _, stored := range g.hosts[nodeID].ListReplicas() {
		replicaIDs = append(replicaIDs, stored.ReplicaID)
	}
	return replicaIDs
}

func TestReplicaOfADiscardedHistoryIsDeletedDespiteItsNewerMembership(t *testing.T) {
	g := createTestGroup(t)
	g.runWithMap(wire.GroupPhase_GROUP_PHASE_CHANGING, append(makeReplicaIDs(1, 2, 3), consensus.MakeReplicaID(2, 4)), consensus.MakeReplicaID(1, 1))
	require.True(t, g.hosts[4].Replica(testGroupID).Status().Membership.IsVoter(consensus.MakeReplicaID(2, 4)))
	for nodeID := uint32(1); nodeID <= 3; nodeID++ {
		g.supervisors[nodeID], g.hosts[nodeID] = startSupervisorAndHost(t, g.simulator, g.maps, nodeID)
	}
	added := g.supervisors[4]
	delete(g.supervisors, 4)
	g.simulator.Attach(4, nil)
	g.runWithMap(wire.GroupPhase_GROUP_PHASE_CREATING, makeReplicaIDs(1, 1, 2, 3))
	g.supervisors[4] = added
	g.simulator.Attach(4, g.hosts[4])
	g.runWithMap(wire.GroupPhase_GROUP_PHASE_STABLE, makeReplicaIDs(1, 1, 2, 3))
	require.Empty(t, g.listReplicaIDs(4))
}

func TestRestartedCreationReplacesAllReplicas(t *testing.T) {
	g := createTestGroup(t)
	g.runWithMap(wire.GroupPhase_GROUP_PHASE_CREATING, makeReplicaIDs(2, 1, 2, 3))
	require.Equal(t, makeReplicaIDs(2, 1), g.listReplicaIDs(1))
}

func TestNodeReportsAnAssignedReplicaThatItHasRemoved(t *testing.T) {
	g := createTestGroup(t)
	restoredVoters, voters := makeReplicaIDs(1, 1, 2, 3), append(makeReplicaIDs(1, 2, 3), consensus.MakeReplicaID(2, 4))
	g.runWithMap(wire.GroupPhase_GROUP_PHASE_CHANGING, voters, restoredVoters[0])
	g.runWithMap(wire.GroupPhase_GROUP_PHASE_STABLE, voters)
	require.Empty(t, g.stats[1].RefusedReplicaIds)
	g.runWithMap(wire.GroupPhase_GROUP_PHASE_STABLE, restoredVoters)
	require.Equal(t, map[uint32]uint64{testGroupID: restoredVoters[0]}, g.stats[1].RefusedReplicaIds)
	require.Empty(t, g.listReplicaIDs(1))
}
