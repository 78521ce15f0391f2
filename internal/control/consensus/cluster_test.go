package consensus_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/consensustest"
)

const (
	testGroup     = uint32(clustermap.RootGroupID)
	testDirectory = "/data"
	testClusterID = "test-cluster"
	testTimeout   = 30 * time.Second
)

// environment supplies time and the network to a cluster.
type environment interface {
	Runtime(nodeID uint32) consensus.Runtime
	Transport(nodeID uint32) consensus.Transport
	Attach(nodeID uint32, host *consensus.Host)
	RunUntil(timeout time.Duration, isDone func() bool) bool
}

// cluster runs hosts on in-memory disks, and checks each group's history when the test ends.
type cluster struct {
	t             testing.TB
	environment   environment
	nodes         map[uint32]*testNode
	histories     map[uint32]*history
	configure     func(*consensus.Options)
	proposalCount atomic.Uint64
	entryBytes    int
	// hasFixedTerms applies to the replicas that start afterwards.
	hasFixedTerms bool
	lossEntry     []byte // of the replicas that start afterwards
	featureLevel  uint32 // of the nodes that start afterwards
}

type testNode struct {
	disk     *vfs.MemFS
	host     *consensus.Host // nil while the node is down
	machines map[uint32]*chainMachine
}

func makeVoters(nodeIDs ...uint32) (voters []uint64) {
	for _, nodeID := range nodeIDs {
		voters = append(voters, consensus.MakeReplicaID(1, nodeID))
	}
	return voters
}

func listNodeIDs(count int) (nodeIDs []uint32) {
	for i := range uint32(count) {
		nodeIDs = append(nodeIDs, i+1)
	}
	return nodeIDs
}

// newCluster starts groups 1 to groupCount, each with a voter on nodes 1 to voterCount.
func newCluster(t testing.TB, e environment, voterCount, groupCount int, configure func(*consensus.Options)) *cluster {
	c := &cluster{t: t, environment: e, nodes: map[uint32]*testNode{}, histories: map[uint32]*history{}, configure: configure}
	c.featureLevel = release.MaxFeatureLevel
	groups := map[uint32]consensus.Genesis{}
	for _, groupID := range listNodeIDs(groupCount) {
		c.histories[groupID] = newHistory()
		groups[groupID] = consensus.Genesis{Voters: makeVoters(listNodeIDs(voterCount)...), Entries: [][]byte{[]byte("genesis")}}
	}
	t.Cleanup(func() {
		for _, nodeID := range c.listRunning() {
			c.crash(nodeID)
		}
		c.requireSafety()
	})
	for _, nodeID := range listNodeIDs(voterCount) {
		c.nodes[nodeID] = &testNode{disk: vfs.NewCrashableMem()}
		require.NoError(t, consensus.Initialize(c.makeOptions(nodeID), groups))
	}
	for _, nodeID := range listNodeIDs(voterCount) {
		c.start(nodeID)
	}
	return c
}

func newSimulatedCluster(t testing.TB, voterCount int, configure func(*consensus.Options)) (*cluster, *consensustest.Simulator) {
	simulator := consensustest.NewSimulator()
	return newCluster(t, simulator, voterCount, 1, configure), simulator
}

func (c *cluster) restartAtLevel(featureLevel uint32) {
	c.featureLevel = featureLevel
	for _, nodeID := range c.listRunning() {
		c.crash(nodeID)
		require.NoError(c.t, c.nodes[nodeID].disk.Remove(testDirectory+"/consensus.json"))
		c.start(nodeID)
	}
}

// useSmallLimits makes a few kilobytes cause log rotation, truncation and multi-chunk snapshots.
func useSmallLimits(options *consensus.Options) {
	options.LogFileBytes, options.RetainedLogBytes, options.SnapshotChunkBytes = 4<<10, 2<<10, 2<<10
}

func (c *cluster) makeOptions(nodeID uint32) consensus.Options {
	options := consensus.Options{
		Directory: testDirectory, ClusterID: testClusterID, NodeID: nodeID, FS: c.nodes[nodeID].disk,
		Transport: c.environment.Transport(nodeID), Runtime: c.environment.Runtime(nodeID),
		Logger: slog.New(slog.DiscardHandler), BlockCacheBytes: 1 << 20, MemTableBytes: 4 << 20, LogFileBytes: 64 << 10,
	}
	if os.Getenv("CONSENSUS_TEST_LOG") != "" {
		options.Logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey {
				a.Value = slog.TimeValue(options.Runtime.Now())
			}
			return a
		}})).With("node", nodeID)
	}
	if c.configure != nil {
		c.configure(&options)
	}
	return options
}

// open starts a host without replicas, on an empty disk if the node is new.
func (c *cluster) open(nodeID uint32) {
	if c.nodes[nodeID] == nil {
		c.nodes[nodeID] = &testNode{disk: vfs.NewCrashableMem()}
	}
	host, err := consensus.Open(c.makeOptions(nodeID))
	require.NoError(c.t, err)
	require.NoError(c.t, host.RaiseFormatVersion(c.featureLevel))
	c.nodes[nodeID].host, c.nodes[nodeID].machines = host, map[uint32]*chainMachine{}
	c.environment.Attach(nodeID, host)
}

func (c *cluster) start(nodeID uint32) {
	c.open(nodeID)
	for _, groupID := range slices.Sorted(maps.Keys(c.histories)) {
		require.NoError(c.t, c.startReplica(groupID, consensus.MakeReplicaID(1, nodeID), nil))
	}
}

func (c *cluster) startReplica(groupID uint32, replicaID uint64, genesis *consensus.Genesis) error {
	node, history := c.nodes[consensus.GetReplicaNodeID(replicaID)], c.histories[groupID]
	host, machine := node.host, &chainMachine{history: history, lossEntry: c.lossEntry}
	replica, err := host.StartReplica(consensus.ReplicaOptions{
		GroupID: groupID, ReplicaID: replicaID, Machine: machine, Peers: listNodeIDs(9), Genesis: genesis,
		Derived: machine,
		OnStatusChange: func() {
			if replica := host.Replica(groupID); replica != nil {
				if status := replica.Status(); status.LeaderNode == consensus.GetReplicaNodeID(replicaID) {
					history.recordLeader(status.Term, replica)
				}
			}
		},
	})
	if err == nil {
		node.machines[groupID] = machine
		if c.hasFixedTerms {
			replica.FixTermOffset()
		}
	}
	return err
}

// copyDisk returns what a power loss would leave of the node's disk.
func (c *cluster) copyDisk(nodeID uint32) *vfs.MemFS {
	return c.nodes[nodeID].disk.CrashClone(vfs.CrashCloneCfg{})
}

// crash stops a running node as a power loss would.
func (c *cluster) crash(nodeID uint32) {
	node := c.nodes[nodeID]
	if node.host == nil {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	c.environment.Attach(nodeID, nil)
	require.NoError(c.t, node.host.Err())
	require.NoError(c.t, node.host.Close(ctx))
	node.host, node.disk = nil, c.copyDisk(nodeID)
}

func (c *cluster) restart(nodeID uint32) {
	c.crash(nodeID)
	c.start(nodeID)
}

// replaceDisk restarts the node from a copy of image, or from an empty disk if image is nil.
func (c *cluster) replaceDisk(nodeID uint32, image *vfs.MemFS) {
	c.crash(nodeID)
	if image == nil {
		image = vfs.NewCrashableMem()
	}
	c.nodes[nodeID].disk = image.CrashClone(vfs.CrashCloneCfg{})
	c.start(nodeID)
}

func (c *cluster) listRunning() []uint32 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.nodes)), func(nodeID uint32) bool { return c.nodes[nodeID].host == nil })
}

func (c *cluster) listOthers(nodeID uint32) []uint32 {
	return slices.DeleteFunc(c.listRunning(), func(other uint32) bool { return other == nodeID })
}

func (c *cluster) getReplica(nodeID uint32) *consensus.Replica {
	return c.nodes[nodeID].host.Replica(testGroup)
}

func (c *cluster) getState(nodeID uint32) chainState {
	return c.nodes[nodeID].machines[testGroup].getState()
}

// findLeader returns the node of the serving leader with the highest term, or 0.
func (c *cluster) findLeader(groupID uint32) (leader uint32) {
	highestTerm := uint64(0)
	for _, nodeID := range c.listRunning() {
		if replica := c.nodes[nodeID].host.Replica(groupID); replica != nil {
			if status := replica.Status(); status.IsServingLeader && status.Term > highestTerm {
				leader, highestTerm = nodeID, status.Term
			}
		}
	}
	return leader
}

func (c *cluster) describe() (description string) {
	for _, nodeID := range c.listRunning() {
		for _, info := range c.nodes[nodeID].host.ListReplicas() {
			if replica := c.nodes[nodeID].host.Replica(info.GroupID); replica != nil {
				description += fmt.Sprintf("\nnode=%d group=%d %+v", nodeID, info.GroupID, *replica.Status())
			}
		}
	}
	return description
}

func (c *cluster) waitUntil(condition string, isDone func() bool) {
	c.t.Helper()
	if !c.environment.RunUntil(testTimeout, isDone) {
		c.requireSafety()
		c.t.Fatalf("timeout waiting until %s%s", condition, c.describe())
	}
}

func (c *cluster) waitForLeader(groupID uint32) (leader uint32) {
	c.t.Helper()
	c.waitUntil("there is a leader", func() bool { leader = c.findLeader(groupID); return leader != 0 })
	return leader
}

// outcome is the result of a request that may still be pending.
type outcome struct {
	isDone atomic.Bool
	err    error
}

func (o *outcome) finish(err error) {
	o.err = err
	o.isDone.Store(true)
}

func (o *outcome) hasSucceeded() bool { return o.isDone.Load() && o.err == nil }

// makeEntry returns unique data of at least entryBytes.
func (c *cluster) makeEntry() []byte {
	return fmt.Appendf(nil, "%-*d", c.entryBytes, c.proposalCount.Add(1))
}

func (c *cluster) propose(nodeID, groupID uint32) *outcome {
	data, result := c.makeEntry(), &outcome{}
	history := c.histories[groupID]
	c.nodes[nodeID].host.Replica(groupID).Propose(data, func(state any, err error) {
		if err == nil {
			history.recordState(state.(chainState))
		} else if errors.Is(err, consensus.ErrNotAppended) {
			history.recordRefusal(data)
		}
		result.finish(err)
	})
	return result
}

// read starts a linearizable read, which must see every entry that any replica has applied so far.
func (c *cluster) read(nodeID, groupID uint32) *outcome {
	history, machine, result := c.histories[groupID], c.nodes[nodeID].machines[groupID], &outcome{}
	minimumCount := history.getCount()
	c.nodes[nodeID].host.Replica(groupID).ReadBarrier(func(err error) {
		if err == nil {
			history.recordRead(minimumCount, machine.getState())
		}
		result.finish(err)
	})
	return result
}

func (c *cluster) waitFor(result *outcome) error {
	c.t.Helper()
	c.waitUntil("the request has finished", result.isDone.Load)
	return result.err
}

func (c *cluster) retry(description string, start func() *outcome) {
	c.t.Helper()
	var result *outcome
	c.waitUntil(description, func() bool {
		if result == nil || result.isDone.Load() && result.err != nil {
			result = start()
		}
		return result != nil && result.hasSucceeded()
	})
}

// commit waits until count new entries were acknowledged.
func (c *cluster) commit(groupID uint32, count int) {
	c.t.Helper()
	for range count {
		c.retry("an entry has committed", func() *outcome {
			if leader := c.findLeader(groupID); leader != 0 {
				return c.propose(leader, groupID)
			}
			return nil
		})
	}
}

// requireConvergence requires a new commit, and then a linearizable read on each of nodeIDs.
func (c *cluster) requireConvergence(groupID uint32, nodeIDs ...uint32) {
	c.t.Helper()
	c.commit(groupID, 1)
	for _, nodeID := range nodeIDs {
		c.retry(fmt.Sprintf("node %d serves a read", nodeID), func() *outcome { return c.read(nodeID, groupID) })
	}
	c.requireSafety()
}

func (c *cluster) requireSafety() {
	c.t.Helper()
	for groupID, history := range c.histories {
		require.Empty(c.t, history.listViolations(), "group=%d", groupID)
	}
}
