package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/consensustest"
	"github.com/corvane/certkv/internal/control/root"
	"github.com/corvane/certkv/internal/control/supervisor"
	"github.com/corvane/certkv/internal/platform/pace"
)

const adoptedGroupID = 2

// serialRuntime keeps a survey on the goroutine of the simulator.
type serialRuntime struct{ pace.SystemRuntime }

func (serialRuntime) RunAll(count, _ int, run func(int)) {
	for index := range count {
		run(index)
	}
}

// adoptionCluster runs one group on six supervisors in virtual time. The root group is only its state machine.
type adoptionCluster struct {
	*consensustest.Simulator
	*LeaderTerm
	t           *testing.T
	database    *consensus.Store
	hosts       map[uint32]*consensus.Host
	supervisors map[uint32]*supervisor.Supervisor
	// delayedMaps has the map of each node that does not receive the newest one.
	delayedMaps map[uint32]*clustermap.Map
	silentNode  uint32
	// discardedReport, if set, is that of node 6.
	discardedReport *wire.ReplicaMembership
	// beforeAdoption runs between a survey and the commit of its result.
	beforeAdoption func()
}

func startAdoptionCluster(t *testing.T, nodeIDs ...uint32) *adoptionCluster {
	database, err := consensus.NewMemoryStore()
	require.NoError(t, err)
	t.Cleanup(database.Release)
	c := &adoptionCluster{
		Simulator: consensustest.NewSimulator(), t: t, database: database, beforeAdoption: func() {},
		hosts: map[uint32]*consensus.Host{}, supervisors: map[uint32]*supervisor.Supervisor{}, delayedMaps: map[uint32]*clustermap.Map{},
	}
	c.LeaderTerm = &LeaderTerm{config: TermConfig{
		Machine: root.NewMachine(func(*root.State) {}), Maps: clustermap.NewHolder(), Runtime: serialRuntime{}, ListMemberships: c.listMemberships,
		DeclareLost: func(_ context.Context, nodeID uint32, request *wire.DeclareLostRequest) error {
			return c.hosts[nodeID].Replica(request.GroupId).DeclareLost(request.NodeIds)
		},
		Propose: func(_ context.Context, commands ...*root.Command) error {
			c.beforeAdoption()
			c.applyCommand(commands[0])
			return nil
		},
	}}
	require.NoError(t, c.config.Machine.Restore(database))
	group := &wire.Group{Id: adoptedGroupID, Phase: wire.GroupPhase_GROUP_PHASE_CREATING, ChangedEpoch: 1, ModifiedEpoch: 1}
	for _, nodeID := range nodeIDs {
		group.Voters = append(group.Voters, consensus.MakeReplicaID(1, nodeID))
	}
	group.ReplicaIds = group.Voters
	first := &clustermap.Map{Epoch: 1, Nodes: map[uint32]*wire.Node{}, Groups: map[uint32]*wire.Group{group.Id: group}, Settings: &wire.Settings{}}
	for nodeID := uint32(1); nodeID <= 6; nodeID++ {
		first.Nodes[nodeID] = &wire.Node{
			Id: nodeID, Role: wire.Role_ROLE_CONTROL, Domain: fmt.Sprint(nodeID), MaxFeatureLevel: release.MaxFeatureLevel, ModifiedEpoch: 1,
		}
		c.startNode(nodeID)
	}
	c.applyCommand(&root.Command{Kind: &root.Command_Initialize{Initialize: &root.Initialize{Map: first.BuildDelta(0), AdminToken: &wire.Token{Hash: make([]byte, len(clustermap.TokenHash{}))}}}})
	c.superviseGroups(10 * time.Second)
	c.applyCommand(&root.Command{Kind: &root.Command_SettleGroup{SettleGroup: &root.SettleGroup{GroupId: adoptedGroupID, ChangedEpoch: 1}}})
	return c
}

func (c *adoptionCluster) startNode(nodeID uint32) {
	logger := slog.New(slog.DiscardHandler)
	host, err := consensus.Open(consensus.Options{
		NodeID: nodeID, ClusterID: "test", Directory: "/data", FS: vfs.NewMem(), Runtime: c.Runtime(nodeID), Transport: c.Transport(nodeID), Logger: logger,
	})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, host.Close(c.t.Context())) })
	c.Attach(nodeID, host)
	startReplica := func(options consensus.ReplicaOptions) (*consensus.Replica, error) {
		options.Machine = root.NewMachine(func(*root.State) {})
		return host.StartReplica(options)
	}
	c.hosts[nodeID], c.supervisors[nodeID] = host, supervisor.New(supervisor.Config{
		NodeID: nodeID, Host: host, Maps: c.config.Maps, Logger: logger,
		StartReplica: startReplica, StopGroup: func(uint32) {}, RefreshMap: func(context.Context) error { return nil },
	})
}

func (c *adoptionCluster) applyCommand(command *root.Command) {
	data, err := (&root.Entry{BranchId: min(1, c.GetState().Map.Epoch), Commands: []*root.Command{command}}).MarshalVT()
	require.NoError(c.t, err)
	batch := c.database.DB.NewBatch()
	defer batch.Close()
	result, err := c.config.Machine.Apply(batch, consensus.Entry{Data: data})
	refusals, _ := result.([]error)
	require.NoError(c.t, errors.Join(err, errors.Join(refusals...), c.config.Machine.Commit(func() error { return batch.Commit(pebble.NoSync) })))
	c.config.Maps.Publish(c.GetState().Map)
}

func (c *adoptionCluster) superviseGroups(duration time.Duration) {
	for range duration / supervisor.Interval {
		for nodeID := uint32(1); c.supervisors[nodeID] != nil; nodeID++ {
			c.supervisors[nodeID].SuperviseGroups(c.t.Context(), cmp.Or(c.delayedMaps[nodeID], c.GetState().Map), c.Now())
		}
		c.RunFor(supervisor.Interval)
	}
}

func (c *adoptionCluster) listMemberships(ctx context.Context, nodeID uint32) (*wire.ListMembershipsResponse, error) {
	if nodeID == c.silentNode {
		return nil, context.DeadlineExceeded
	}
	if nodeID == 6 && c.discardedReport != nil {
		return &wire.ListMembershipsResponse{Memberships: []*wire.ReplicaMembership{c.discardedReport}}, nil
	}
	return ListMemberships(ctx, serialRuntime{}, c.hosts[nodeID], c.supervisors[nodeID].GetSupervisedEpoch(), func(replica *consensus.Replica, _ context.Context) error {
		result := context.DeadlineExceeded
		replica.ReadBarrier(func(err error) { result = err })
		c.RunUntil(membershipBarrierTimeout, func() bool { return !errors.Is(result, context.DeadlineExceeded) })
		return result
	}), nil
}

func (c *adoptionCluster) delayMaps(nodeIDs ...uint32) {
	for _, nodeID := range nodeIDs {
		c.delayedMaps[nodeID] = c.GetState().Map
	}
}

// beginChange leaves the group with learners on the nodes 4 to 6, which start between the next survey and its adoption.
func (c *adoptionCluster) beginChange(nodeIDs ...uint32) {
	c.delayMaps(4, 5, 6)
	c.applyCommand(&root.Command{Kind: &root.Command_SetVoters{SetVoters: &root.SetVoters{GroupId: adoptedGroupID, NodeIds: nodeIDs, ChangedEpoch: 1}}})
	c.superviseGroups(time.Second)
	c.beforeAdoption = func() {
		maps.DeleteFunc(c.delayedMaps, func(nodeID uint32, _ *clustermap.Map) bool { return nodeID >= 4 })
		c.superviseGroups(5 * time.Second)
	}
}

// requireAdoption requires that the group ends with a leader, and that the map has its voters.
func (c *adoptionCluster) requireAdoption() {
	for attempt := 0; c.GetState().Map.Groups[adoptedGroupID].IsUnconfirmed; attempt++ {
		c.superviseGroups(supervisor.Interval)
		err := c.adoptGroups(c.t.Context())
		require.Less(c.t, attempt, 10, "%v", err)
		clear(c.delayedMaps)
	}
	c.superviseGroups(10 * time.Second)
	survey, err := c.surveyMemberships(c.t.Context())
	require.NoError(c.t, err)
	reported := survey.selectMembership(adoptedGroupID)
	require.True(c.t, reported.GetIsCurrent(), "the group has no leader")
	require.Equal(c.t, c.GetState().Map.Groups[adoptedGroupID].Voters, reported.Voters)
}

func TestAdoptionKeepsTheVotersOfAChangingGroup(t *testing.T) {
	for name, test := range map[string]struct{ voters, target, nodesWithOldMap []uint32 }{
		"all voters are replaced":              {[]uint32{1, 2, 3}, []uint32{4, 5, 6}, nil},
		"a majority is replaced":               {[]uint32{1, 2, 3}, []uint32{1, 5, 6}, nil},
		"a survivor adds successors":           {[]uint32{1}, []uint32{1, 5, 6}, nil},
		"the leader does not know of the loss": {[]uint32{1, 2, 3}, []uint32{4, 5, 6}, []uint32{1, 2, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startAdoptionCluster(t, test.voters...)
			c.beginChange(test.target...)
			c.delayMaps(test.nodesWithOldMap...)
			c.applyCommand(root.NewLossCommand(nil))
			c.requireAdoption()
		})
	}
}

func TestRestoredGroupIsNotConfirmedWhileAControlNodeIsSilent(t *testing.T) {
	c := startAdoptionCluster(t, 1, 2, 3)
	c.applyCommand(&root.Command{Kind: &root.Command_RecordLoss{RecordLoss: &root.RecordLoss{RestoredGroupIds: []uint32{adoptedGroupID}}}})
	c.superviseGroups(time.Second)
	c.silentNode = 6
	require.ErrorContains(t, c.adoptGroups(t.Context()), "has not confirmed its voters")
	c.silentNode = 0
	c.requireAdoption()
}

func TestRestoredGroupIsAdoptedDespiteAVoterOfTheDiscardedHistory(t *testing.T) {
	c := startAdoptionCluster(t, 1, 2, 3)
	voters := []uint64{consensus.MakeReplicaID(1, 2), consensus.MakeReplicaID(9, 6), consensus.MakeReplicaID(9, 7)} // The map lacks node 7.
	c.discardedReport = &wire.ReplicaMembership{GroupId: adoptedGroupID, Index: 100, Voters: voters}
	c.applyCommand(&root.Command{Kind: &root.Command_RecordLoss{RecordLoss: &root.RecordLoss{RestoredGroupIds: []uint32{adoptedGroupID}}}})
	c.requireAdoption()
}

func TestForgottenGroupContinuesFromItsOnlyVoterWithState(t *testing.T) {
	const forgottenGroupID = 3
	c := startAdoptionCluster(t, 1, 2, 3)
	voters := []uint64{consensus.MakeReplicaID(9, 2), consensus.MakeReplicaID(9, 3), consensus.MakeReplicaID(9, 6)}
	replica, err := c.hosts[6].StartReplica(consensus.ReplicaOptions{
		GroupID: forgottenGroupID, ReplicaID: voters[2], Genesis: &consensus.Genesis{Voters: voters}, Machine: root.NewMachine(func(*root.State) {}),
	})
	require.NoError(t, err)
	c.applyCommand(root.NewLossCommand(nil))
	for attempt := 0; c.adoptGroups(t.Context()) != nil; attempt++ {
		require.Less(t, attempt, 10)
		c.superviseGroups(2 * time.Second)
	}
	require.True(t, replica.Status().IsServingLeader)
	require.Equal(t, voters[2:], c.GetState().Map.Groups[forgottenGroupID].Voters)
}
