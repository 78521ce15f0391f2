package supervisor_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/consensustest"
	"github.com/corvane/certkv/internal/control/root"
	"github.com/corvane/certkv/internal/control/supervisor"
)

func startSupervisor(t *testing.T, simulator *consensustest.Simulator, maps *clustermap.Holder, nodeID uint32) *supervisor.Supervisor {
	running, _ := startSupervisorAndHost(t, simulator, maps, nodeID)
	return running
}

func startSupervisorAndHost(t *testing.T, simulator *consensustest.Simulator, maps *clustermap.Holder, nodeID uint32) (*supervisor.Supervisor, *consensus.Host) {
	logger := slog.New(slog.DiscardHandler)
	host, err := consensus.Open(consensus.Options{
		Directory: "/data", ClusterID: "test", NodeID: nodeID, FS: vfs.NewMem(), Transport: simulator.Transport(nodeID), Runtime: simulator.Runtime(nodeID), Logger: logger,
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, host.Close(t.Context())) })
	simulator.Attach(nodeID, host)
	return supervisor.New(supervisor.Config{
		NodeID: nodeID, Host: host, Maps: maps, RefreshMap: func(context.Context) error { return nil }, StopGroup: func(uint32) {}, Logger: logger,
		LacksFence: func(uint32) bool { return maps.Get().EpochFloor > 0 }, // These replicas apply no fence.
		StartReplica: func(options consensus.ReplicaOptions) (*consensus.Replica, error) {
			options.Machine = root.NewMachine(func(*root.State) {})
			return host.StartReplica(options)
		},
	}), host
}

func TestCreationWaitsForEveryVoter(t *testing.T) {
	const groupID, changedEpoch, voterCount = 2, 7, 5
	for _, resolution := range []string{"voter starts", "voter is removed"} {
		t.Run(resolution, func(t *testing.T) {
			group := &wire.Group{Id: groupID, Phase: wire.GroupPhase_GROUP_PHASE_CREATING, ChangedEpoch: changedEpoch}
			for nodeID := range uint32(voterCount) {
				group.Voters = append(group.Voters, consensus.MakeReplicaID(changedEpoch, nodeID+1))
			}
			group.ReplicaIds = group.Voters
			simulator, maps := consensustest.NewSimulator(), clustermap.NewHolder()
			maps.Publish(&clustermap.Map{Epoch: changedEpoch, Groups: map[uint32]*wire.Group{groupID: group}})
			var supervisors []*supervisor.Supervisor
			for nodeID := range uint32(voterCount - 1) {
				supervisors = append(supervisors, startSupervisor(t, simulator, maps, nodeID+1))
			}
			getConvergedEpoch := func() uint64 {
				var led []*wire.LedGroup
				for range 10 {
					simulator.RunFor(time.Second)
					led = nil
					for _, running := range supervisors {
						led = append(led, running.SuperviseGroups(t.Context(), maps.Get(), simulator.Now()).LedGroups...)
					}
				}
				require.Len(t, led, 1)
				return led[0].ConvergedEpoch
			}
			require.Zero(t, getConvergedEpoch())

			if resolution == "voter starts" {
				supervisors = append(supervisors, startSupervisor(t, simulator, maps, voterCount))
			} else {
				removed := map[uint32]*wire.Node{voterCount: {Id: voterCount, State: wire.NodeState_NODE_STATE_REMOVED}}
				maps.Publish(&clustermap.Map{Epoch: changedEpoch + 1, Groups: maps.Get().Groups, Nodes: removed})
			}
			require.EqualValues(t, changedEpoch, getConvergedEpoch())
		})
	}
}

func TestGroupThatLacksAFenceKeepsItsVoters(t *testing.T) {
	const groupID = 2
	simulator, maps := consensustest.NewSimulator(), clustermap.NewHolder()
	supervisors := []*supervisor.Supervisor{startSupervisor(t, simulator, maps, 1), startSupervisor(t, simulator, maps, 2)}
	getConvergedEpoch := func(group *wire.Group, epochFloor uint64) (convergedEpoch uint64) {
		maps.Publish(&clustermap.Map{Epoch: maps.Get().Epoch + 1, EpochFloor: epochFloor, Groups: map[uint32]*wire.Group{groupID: group}})
		for range 30 {
			simulator.RunFor(time.Second)
			for _, running := range supervisors {
				for _, led := range running.SuperviseGroups(t.Context(), maps.Get(), simulator.Now()).LedGroups {
					convergedEpoch = led.ConvergedEpoch
				}
			}
		}
		return convergedEpoch
	}
	ids := []uint64{consensus.MakeReplicaID(1, 1), consensus.MakeReplicaID(2, 2)}
	created := &wire.Group{Id: groupID, Phase: wire.GroupPhase_GROUP_PHASE_CREATING, ChangedEpoch: 1, Voters: ids[:1], ReplicaIds: ids[:1]}
	require.EqualValues(t, 1, getConvergedEpoch(created, 0))
	changed := &wire.Group{Id: groupID, Phase: wire.GroupPhase_GROUP_PHASE_CHANGING, ChangedEpoch: 2, Voters: ids[1:], ReplicaIds: ids}
	require.Zero(t, getConvergedEpoch(changed, 1))
	require.EqualValues(t, 2, getConvergedEpoch(changed, 0))
}

func TestReplicaOutlivesAMapThatMayHaveLostIt(t *testing.T) {
	const groupID = 2
	simulator, maps := consensustest.NewSimulator(), clustermap.NewHolder()
	running := startSupervisor(t, simulator, maps, 1)
	isLeading := func(group *wire.Group) bool {
		maps.Publish(&clustermap.Map{Epoch: maps.Get().Epoch + 1, Groups: map[uint32]*wire.Group{groupID: group}})
		running.SuperviseGroups(t.Context(), maps.Get(), simulator.Now())
		simulator.RunFor(time.Second)
		return len(running.SuperviseGroups(t.Context(), maps.Get(), simulator.Now()).LedGroups) > 0
	}
	voters := []uint64{consensus.MakeReplicaID(1, 1)}
	require.True(t, isLeading(&wire.Group{Id: groupID, Phase: wire.GroupPhase_GROUP_PHASE_CREATING, Voters: voters, ReplicaIds: voters}))
	require.True(t, isLeading(&wire.Group{Id: groupID, IsUnconfirmed: true}))
	require.False(t, isLeading(&wire.Group{Id: groupID}))
}
