package consensus_test

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/consensustest"
	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

func TestOpenRefusesAForeignOrNewerDirectory(t *testing.T) {
	t.Parallel()
	c, _ := newSimulatedCluster(t, 1, nil)
	open := func(edit func(*consensus.Options)) error {
		options := c.makeOptions(1)
		edit(&options)
		_, err := consensus.Open(options)
		return err
	}
	require.ErrorContains(t, open(func(*consensus.Options) {}), "another process")
	c.crash(1)
	require.ErrorContains(t, consensus.Initialize(c.makeOptions(1), nil), "already been used")
	require.ErrorContains(t, open(func(o *consensus.Options) { o.ClusterID = "other" }), "belongs to cluster_id=test-cluster")
	require.ErrorContains(t, open(func(o *consensus.Options) { o.NodeID = 2 }), "node_id=1")

	markerPath := testDirectory + "/consensus.json"
	writeFile(t, c.nodes[1].disk, markerPath, fmt.Appendf(nil, `{"format_version":5,"cluster_id":%q,"node_id":1,"checksum":%d}`,
		testClusterID, crc32.ChecksumIEEE([]byte("5/"+testClusterID+"/1"))))
	require.ErrorContains(t, open(func(*consensus.Options) {}), "format_version=5")
	require.NoError(t, c.nodes[1].disk.Remove(markerPath))
	require.ErrorContains(t, open(func(o *consensus.Options) { o.ClusterID = "other" }), "does not belong to cluster_id=other")
	c.start(1)
	c.requireConvergence(testGroup, 1)
}

func TestInvalidProposalIsNotAppended(t *testing.T) {
	t.Parallel()
	c, _ := newSimulatedCluster(t, 1, nil)
	for _, size := range []int{0, consensus.MaxEntryBytes + 1} {
		_, err := c.getReplica(c.waitForLeader(testGroup)).ProposeAndWait(t.Context(), bytes.Repeat([]byte{1}, size))
		require.ErrorIs(t, err, consensus.ErrNotAppended)
	}
}

func TestIdleAndStoppedGroupsPinNoLogFile(t *testing.T) {
	t.Parallel()
	c := newCluster(t, consensustest.NewSimulator(), 3, 3, useSmallLimits)
	c.commit(2, 3)
	c.commit(3, 3)
	c.requireConvergence(3, 1, 2, 3)
	c.crash(1)
	c.open(1) // Group 2 is idle on node 1, and group 3 is not started.
	require.NoError(t, c.startReplica(1, makeVoters(1)[0], nil))
	require.NoError(t, c.startReplica(2, makeVoters(1)[0], nil))
	c.requireConvergence(testGroup, 1)
	c.entryBytes = 1000
	c.commit(testGroup, 300)
	require.LessOrEqual(t, len(listFiles(t, c.nodes[1].disk, testDirectory+"/log", "")), 10)

	for _, nodeID := range c.listRunning() {
		c.restart(nodeID)
	}
	require.NotZero(t, c.nodes[1].host.Replica(3).Status().Membership.Index, "the group that was not started lost its state")
	for groupID := range c.histories {
		c.requireConvergence(groupID, 1, 2, 3)
	}
}

func TestSnapshotSurvivesACrashAtEveryStep(t *testing.T) {
	t.Parallel()
	registry := prometheus.NewRegistry()
	c, simulator := newSimulatedCluster(t, 3, func(options *consensus.Options) {
		useSmallLimits(options)
		if options.NodeID == 3 {
			options.Registerer = registry
		}
	})
	simulator.TaskDelay = func(uint32, string) time.Duration { return time.Millisecond }
	c.requireConvergence(testGroup, 1, 2, 3)
	c.crash(3)
	backup := c.copyDisk(3)
	c.entryBytes = 1000
	c.commit(testGroup, 40)
	for eventLimit, isInstalled := 1, false; !isInstalled; eventLimit += 3 {
		simulator.RunFor(3 * time.Second)
		c.replaceDisk(3, backup)
		eventCount := 0
		c.waitUntil("the crash is due", func() bool { eventCount++; return eventCount > eventLimit })
		isInstalled = c.getState(3).count > 40
		c.restart(3)
		c.requireConvergence(testGroup, 3)
		require.Zero(t, getCounter(t, registry, "certkv_consensus_damage_total"), "event_limit=%d", eventLimit)
		require.True(t, isInstalled || eventLimit > 10 || getCounter(t, registry, "certkv_consensus_snapshots_installed_total") == 1)
		stores, err := c.nodes[3].disk.List(testDirectory + "/state")
		require.NoError(t, err)
		require.Len(t, stores, 1)
	}
}

func getCounter(t *testing.T, registry *prometheus.Registry, name string) float64 {
	families, err := registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == name {
			return family.GetMetric()[0].GetCounter().GetValue()
		}
	}
	t.Fatalf("metric %s does not exist", name)
	return 0
}

func TestRetainedStoreOutlivesASnapshot(t *testing.T) {
	t.Parallel()
	c, simulator := newSimulatedCluster(t, 3, useSmallLimits)
	c.requireConvergence(testGroup, 1, 2, 3)
	follower := c.waitForLeader(testGroup)%3 + 1
	machine := c.nodes[follower].machines[testGroup]
	oldStore, oldState := machine.store, machine.getState()
	oldStore.Retain()
	reliable := simulator.FrameDelays
	simulator.FrameDelays = func(from, to uint32) []time.Duration {
		if to == follower {
			return nil
		}
		return reliable(from, to)
	}
	simulator.RunFor(time.Second)
	c.entryBytes = 1000
	c.commit(testGroup, 50)
	simulator.FrameDelays = reliable
	c.requireConvergence(testGroup, follower)
	require.NotSame(t, oldStore, machine.store)

	state, err := scanChain(oldStore.DB)
	require.NoError(t, err)
	require.Equal(t, oldState, state)
	oldStore.Release()
	stores, err := c.nodes[follower].disk.List(testDirectory + "/state")
	require.NoError(t, err)
	require.Len(t, stores, 1)
}

func TestFailingLogDiskLosesLeadershipAndRecovers(t *testing.T) {
	t.Parallel()
	var fullNode atomic.Uint32
	c, _ := newSimulatedCluster(t, 3, func(options *consensus.Options) {
		nodeID := options.NodeID
		options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if fullNode.Load() == nodeID && op.Kind == errorfs.OpFileWriteAt {
				return syscall.ENOSPC
			}
			return nil
		}))
	})
	c.requireConvergence(testGroup, 1, 2, 3)
	leader := c.waitForLeader(testGroup)
	fullNode.Store(leader)
	require.ErrorIs(t, c.waitFor(c.propose(leader, testGroup)), consensus.ErrOutcomeUnknown)
	c.commit(testGroup, 5)
	require.NotEqual(t, leader, c.waitForLeader(testGroup))
	fullNode.Store(0)
	c.requireConvergence(testGroup, leader)
	c.restart(leader)
	require.NotZero(t, c.getReplica(leader).Status().Membership.Index)
	c.requireConvergence(testGroup, leader)
}

func TestFollowerThatCannotApplyStopsAcceptingEntries(t *testing.T) {
	t.Parallel()
	s := newConfiguredSchedule(t, 3, func(options *consensus.Options) { options.RetainedLogBytes = 8 << 10 })
	s.entryBytes, s.heldTask[3] = 8<<10, "apply"
	for range 3 {
		s.commit(testGroup, 10)
		s.tick(1, 2, 3)
		s.deliverAll(matchAny)
	}
	progress := s.getReplica(2).ListProgress()
	require.Less(t, progress[2].MatchIndex, progress[0].MatchIndex)
	s.requireProgress()
}

func TestDeliverRefusesMalformedFrames(t *testing.T) {
	t.Parallel()
	s := newSchedule(t, 3, lagNone)
	s.tick(2)
	frame := protocol.AppendEnvelope(make([]byte, protocol.FrameHeaderBytes), &s.network[0])
	protocol.PutFrameHeader(frame, 0)
	require.NoError(t, s.hosts[1].Deliver(2, frame))
	require.ErrorContains(t, s.hosts[1].Deliver(3, frame), "node_id=3")
	require.ErrorIs(t, s.hosts[1].Deliver(2, frame[:len(frame)-1]), protocol.ErrMalformed)
	frame[0]++
	require.ErrorContains(t, s.hosts[1].Deliver(2, frame), "format_version=2")
}

func TestReplicaRemovedOnAFullDiskIsDeletedWithoutRestart(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	c, simulator := newSimulatedCluster(t, 3, func(options *consensus.Options) {
		options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if isFull.Load() && op.Kind == errorfs.OpFileWriteAt {
				return syscall.ENOSPC
			}
			return nil
		}))
	})
	c.requireConvergence(testGroup, 1, 2, 3)
	isFull.Store(true)
	require.ErrorIs(t, c.nodes[3].host.RemoveReplica(testGroup), syscall.ENOSPC)
	require.NotEmpty(t, listFiles(t, c.nodes[3].disk, testDirectory+"/state", ""), "the durable log still names the store")
	isFull.Store(false)
	simulator.RunFor(time.Second)
	require.Empty(t, listFiles(t, c.nodes[3].disk, testDirectory+"/state", ""))
}
