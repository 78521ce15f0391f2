package supervisor_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/consensustest"
	"github.com/corvane/certkv/internal/control/supervisor"
)

func TestOnlyAMapThatKnowsThisProcessRemovesAReplica(t *testing.T) {
	const groupID, ownIncarnation, earlierIncarnation = 2, 0, 7
	simulator, maps := consensustest.NewSimulator(), clustermap.NewHolder()
	running := startSupervisor(t, simulator, maps, 1)
	countLedGroups := func(group *wire.Group, incarnation uint64) (count int) {
		nodes := map[uint32]*wire.Node{1: {Id: 1, Incarnation: incarnation}}
		maps.Publish(&clustermap.Map{Epoch: maps.Get().Epoch + 1, Nodes: nodes, Groups: map[uint32]*wire.Group{groupID: group}})
		for range 3 {
			simulator.RunFor(time.Second)
			count = len(running.SuperviseGroups(t.Context(), maps.Get(), simulator.Now()).LedGroups)
		}
		return count
	}
	voters := []uint64{consensus.MakeReplicaID(1, 1)}
	require.Equal(t, 1, countLedGroups(&wire.Group{Id: groupID, Phase: wire.GroupPhase_GROUP_PHASE_CREATING, Voters: voters, ReplicaIds: voters}, ownIncarnation))
	require.Equal(t, 1, countLedGroups(&wire.Group{Id: groupID}, earlierIncarnation))
	require.Zero(t, countLedGroups(&wire.Group{Id: groupID}, ownIncarnation))
}

func TestRestoredVoterRejoinsAfterTheReportOfADiscardedRemoval(t *testing.T) {
	const groupID = 2
	ids := []uint64{consensus.MakeReplicaID(1, 1), consensus.MakeReplicaID(1, 2), consensus.MakeReplicaID(1, 3)}
	simulator := consensustest.NewSimulator()
	runHistory := func(maps *clustermap.Holder, supervisors []*supervisor.Supervisor, phase wire.GroupPhase, voters []uint64) {
		group := &wire.Group{Id: groupID, Phase: phase, ChangedEpoch: 1, Voters: voters, ReplicaIds: ids}
		maps.Publish(&clustermap.Map{Epoch: maps.Get().Epoch + 1, Groups: map[uint32]*wire.Group{groupID: group}})
		for range 20 {
			for _, running := range supervisors {
				running.SuperviseGroups(t.Context(), maps.Get(), simulator.Now())
			}
			simulator.RunFor(time.Second)
		}
	}
	discarded, restored := clustermap.NewHolder(), clustermap.NewHolder()
	startNodes := func(maps *clustermap.Holder, nodeIDs ...uint32) (supervisors []*supervisor.Supervisor) {
		for _, nodeID := range nodeIDs {
			supervisors = append(supervisors, startSupervisor(t, simulator, maps, nodeID))
		}
		runHistory(maps, supervisors, wire.GroupPhase_GROUP_PHASE_CREATING, ids)
		return supervisors
	}
	runHistory(discarded, startNodes(discarded, 1, 2, 3), wire.GroupPhase_GROUP_PHASE_CHANGING, ids[1:])

	first := startNodes(restored, 1) // Its peers still have the history that removed it.
	runHistory(restored, append(startNodes(restored, 2, 3), first...), wire.GroupPhase_GROUP_PHASE_STABLE, ids)
	require.False(t, first[0].SuperviseGroups(t.Context(), restored.Get(), simulator.Now()).IsRecovering)
}

func TestMapOfAnEarlierProcessReplacesAReplicaOnlyAfterItsConfirmedRemoval(t *testing.T) {
	const groupID, earlierIncarnation = 2, 7
	ids := []uint64{consensus.MakeReplicaID(1, 1), consensus.MakeReplicaID(1, 2), consensus.MakeReplicaID(1, 3)}
	readdedIDs := []uint64{ids[1], ids[2], consensus.MakeReplicaID(2, 1)}
	simulator, ownMaps, peerMaps := consensustest.NewSimulator(), clustermap.NewHolder(), clustermap.NewHolder()
	own := startSupervisor(t, simulator, ownMaps, 1)
	peers := []*supervisor.Supervisor{startSupervisor(t, simulator, peerMaps, 2), startSupervisor(t, simulator, peerMaps, 3)}
	publishGroup := func(maps *clustermap.Holder, phase wire.GroupPhase, voters []uint64) {
		group := &wire.Group{Id: groupID, Phase: phase, ChangedEpoch: 2, Voters: voters, ReplicaIds: voters}
		nodes := map[uint32]*wire.Node{1: {Id: 1, Incarnation: earlierIncarnation}}
		maps.Publish(&clustermap.Map{Epoch: maps.Get().Epoch + 1, Nodes: nodes, Groups: map[uint32]*wire.Group{groupID: group}})
	}
	runGroup := func() (isRecovering bool) {
		for range 20 {
			isRecovering = own.SuperviseGroups(t.Context(), ownMaps.Get(), simulator.Now()).IsRecovering
			for _, peer := range peers {
				peer.SuperviseGroups(t.Context(), peerMaps.Get(), simulator.Now())
			}
			simulator.RunFor(time.Second)
		}
		return isRecovering
	}
	publishGroup(ownMaps, wire.GroupPhase_GROUP_PHASE_CREATING, ids)
	publishGroup(peerMaps, wire.GroupPhase_GROUP_PHASE_CREATING, ids)
	require.False(t, runGroup())

	publishGroup(ownMaps, wire.GroupPhase_GROUP_PHASE_STABLE, readdedIDs)
	require.False(t, runGroup(), "the replica was replaced by the map of a discarded history")

	// The node starts on a disk from before its removal.
	publishGroup(ownMaps, wire.GroupPhase_GROUP_PHASE_CHANGING, ids[1:])
	publishGroup(peerMaps, wire.GroupPhase_GROUP_PHASE_CHANGING, ids[1:])
	runGroup()
	ownMaps = clustermap.NewHolder()
	own = startSupervisor(t, simulator, ownMaps, 1)
	publishGroup(ownMaps, wire.GroupPhase_GROUP_PHASE_CREATING, ids)
	own.SuperviseGroups(t.Context(), ownMaps.Get(), simulator.Now())
	publishGroup(ownMaps, wire.GroupPhase_GROUP_PHASE_STABLE, readdedIDs)
	publishGroup(peerMaps, wire.GroupPhase_GROUP_PHASE_CHANGING, readdedIDs)
	require.False(t, runGroup(), "the removed replica was not replaced")
}

func TestMapOfAnEarlierProcessReplacesAnEmptyReplica(t *testing.T) {
	const groupID, earlierIncarnation = 2, 7
	simulator, maps := consensustest.NewSimulator(), clustermap.NewHolder()
	running := startSupervisor(t, simulator, maps, 1)
	// The creation stands for the peers of the new replica: only that replica can lead.
	for index, phase := range []wire.GroupPhase{wire.GroupPhase_GROUP_PHASE_STABLE, wire.GroupPhase_GROUP_PHASE_CREATING} {
		voters := []uint64{consensus.MakeReplicaID(uint32(index+1), 1)}
		maps.Publish(&clustermap.Map{
			Epoch: uint64(index + 1), Nodes: map[uint32]*wire.Node{1: {Id: 1, Incarnation: earlierIncarnation}},
			Groups: map[uint32]*wire.Group{groupID: {Id: groupID, Phase: phase, Voters: voters, ReplicaIds: voters}},
		})
		running.SuperviseGroups(t.Context(), maps.Get(), simulator.Now())
		simulator.RunFor(5 * time.Second)
	}
	require.Len(t, running.SuperviseGroups(t.Context(), maps.Get(), simulator.Now()).LedGroups, 1)
}
