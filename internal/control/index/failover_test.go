package index

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/receipt"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/consensustest"
)

const simulationTimeout = time.Minute

// simulatedGroup runs firstGroup on three real hosts in virtual time.
type simulatedGroup struct {
	*consensustest.Simulator
	t        *testing.T
	fixture  *harness // supplies the map and signed writes
	services map[uint32]*Service
}

func startSimulatedGroup(t *testing.T) *simulatedGroup {
	s := &simulatedGroup{consensustest.NewSimulator(), t, newHarnessWithStores(t), map[uint32]*Service{}}
	genesis := consensus.Genesis{Voters: []uint64{1, 2, 3}, Entries: BuildGenesisEntries(firstGroup, []*wire.Route{{GroupId: firstGroup}})}
	for _, replicaID := range genesis.Voters {
		nodeID, logger := consensus.GetReplicaNodeID(replicaID), slog.New(slog.DiscardHandler)
		host, err := consensus.Open(consensus.Options{
			Directory: "data", ClusterID: "test", NodeID: nodeID, FS: vfs.NewMem(), Logger: logger,
			Transport: s.Transport(nodeID), Runtime: s.Runtime(nodeID),
		})
		require.NoError(t, err)
		s.Attach(nodeID, host)
		service := NewService(Options{
			Host: host, Maps: s.fixture.maps, Verifier: receipt.NewVerifier([]byte(masterKey)), Runtime: s.Runtime(nodeID), Logger: logger,
		})
		t.Cleanup(func() {
			ended, cancel := context.WithCancel(context.Background())
			cancel()
			service.Close()
			require.NoError(t, host.Close(ended))
		})
		_, err = service.StartReplica(consensus.ReplicaOptions{GroupID: firstGroup, ReplicaID: replicaID, Genesis: &genesis})
		require.NoError(t, err)
		s.services[nodeID] = service
	}
	return s
}

func (s *simulatedGroup) getReplica(nodeID uint32) *consensus.Replica {
	return s.services[nodeID].options.Host.Replica(firstGroup)
}

func (s *simulatedGroup) moveLeadership(nodeID uint32) {
	require.True(s.t, s.RunUntil(simulationTimeout, func() bool {
		if leaderID := s.getReplica(nodeID).Status().LeaderNode; leaderID != 0 {
			_ = s.getReplica(leaderID).TransferLeadership(nodeID) // It is refused until nodeID is up to date.
		}
		return s.getReplica(nodeID).Status().IsServingLeader
	}))
}

func (s *simulatedGroup) waitUntilDone(isDone *bool) {
	require.True(s.t, s.RunUntil(simulationTimeout, func() bool { return *isDone }))
}

// A follower can apply an entry before its leader does. If a deposed leader showed that entry to a
// delayed read, a later read at the new leader would go back in time.
func TestDeposedLeaderDoesNotAnswerAheadOfItsSuccessor(t *testing.T) {
	const oldLeader, newLeader = 1, 2
	s := startSimulatedGroup(t)
	s.moveLeadership(oldLeader)
	s.RunFor(time.Second)

	isApplySlow := false
	s.TaskDelay = func(nodeID uint32, name string) time.Duration {
		switch {
		case nodeID == oldLeader && (name == "index lookup" || name == "index list"):
			return time.Second
		case nodeID == newLeader && name == "apply" && isApplySlow:
			return 2 * time.Second
		}
		return 0
	}
	keys := [][]byte{makeKey("key")}
	confirmed := &wire.LookupRequest{GroupId: firstGroup, Keys: keys, CallerConfirmsTerm: true}
	byTerm := startCall(s.fixture, s.services[oldLeader].Lookup, confirmed)
	byBarrier := startCall(s.fixture, s.services[oldLeader].Lookup, &wire.LookupRequest{GroupId: firstGroup, Keys: keys})
	list := startCall(s.fixture, s.services[oldLeader].ListKeys, &wire.ListKeysRequest{GroupId: firstGroup, Limit: 1})
	measured := startCall(s.fixture, s.services[oldLeader].GetUsage, &wire.GetUsageRequest{GroupId: firstGroup, TenantIds: []uint64{testTenant}})
	s.RunFor(50 * time.Millisecond)

	s.moveLeadership(newLeader)
	s.RunFor(50 * time.Millisecond)
	isApplySlow = true
	s.fixture.runtime.now = s.Now()
	put := startCall(s.fixture, s.services[newLeader].Commit, &wire.CommitRequest{GroupId: firstGroup, Writes: []*wire.Write{s.fixture.newPut("key", "value")}})
	s.waitUntilDone(&byTerm.isDone)
	s.waitUntilDone(&byBarrier.isDone)
	s.waitUntilDone(&list.isDone)
	s.waitUntilDone(&measured.isDone)
	require.Greater(t, s.getReplica(oldLeader).Status().AppliedIndex, s.getReplica(newLeader).Status().AppliedIndex)

	later := startCall(s.fixture, s.services[newLeader].Lookup, confirmed)
	s.waitUntilDone(&later.isDone)
	require.NoError(t, later.err)
	require.Empty(t, later.response.Heads[0])
	for name, err := range map[string]error{"lookup by term": byTerm.err, "lookup by barrier": byBarrier.err, "list": list.err, "usage": measured.err} {
		require.Error(t, err, "%s answered with a key that the later lookup did not find", name)
		require.EqualValues(t, newLeader, rpc.Classify(err).LeaderNodeID, name)
	}
	s.waitUntilDone(&put.isDone)
	require.NoError(t, put.err)
	require.Equal(t, committed, put.response.Results[0].Status)
}

// Repair pulls only what a list names, so a list without an acknowledged put would leave its body with fewer copies.
func TestLaggingFollowerListsEveryCommittedReference(t *testing.T) {
	const leader, follower = 1, 2
	s := startSimulatedGroup(t)
	s.moveLeadership(leader)
	s.RunFor(time.Second)
	s.TaskDelay = func(nodeID uint32, name string) time.Duration {
		if nodeID == follower && name == "apply" {
			return 2 * time.Second
		}
		return 0
	}
	s.fixture.runtime.now = s.Now()
	put := startCall(s.fixture, s.services[leader].Commit, &wire.CommitRequest{GroupId: firstGroup, Writes: []*wire.Write{s.fixture.newPut("key", "value")}})
	s.waitUntilDone(&put.isDone)
	require.NoError(t, put.err)

	list := startCall(s.fixture, s.services[follower].ListReferences, &wire.ListReferencesRequest{GroupId: firstGroup, Prefixes: []uint32{1}})
	s.waitUntilDone(&list.isDone)
	require.NoError(t, list.err)
	require.Equal(t, encodeReferences("value"), list.response.References[0])
}
