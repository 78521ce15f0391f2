package consensus_test

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/consensustest"
	"github.com/corvane/certkv/internal/platform/budget"
)

const (
	damagedDirectory = testDirectory + "/damaged"
	// scrubDuration covers a scrub and the replacements that follow from it.
	scrubDuration = 8 * time.Second
)

func newScrubCluster(t *testing.T, voterCount int, configure func(*consensus.Options)) (*cluster, *consensustest.Simulator) {
	c, simulator := newSimulatedCluster(t, voterCount, configure)
	c.entryBytes = 500
	c.commit(testGroup, 20)
	c.requireConvergence(testGroup, c.listRunning()...)
	return c, simulator
}

func (c *cluster) getDatabase(nodeID uint32) *pebble.DB {
	return c.nodes[nodeID].machines[testGroup].store.DB
}

// overwriteRecord makes a replica's state differ from what its log produced, with valid checksums.
func (c *cluster) overwriteRecord(nodeID uint32) {
	require.NoError(c.t, c.getDatabase(nodeID).Set(makeChainKey(5), []byte{byte(nodeID)}, pebble.NoSync))
	require.NoError(c.t, c.getDatabase(nodeID).Flush())
}

// restartWithWrongRecord keeps the state that the replica restores out of the group's checked history.
func (c *cluster) restartWithWrongRecord(nodeID uint32) {
	c.crash(nodeID)
	checked := c.histories[testGroup]
	c.histories[testGroup] = newHistory()
	c.start(nodeID)
	c.histories[testGroup] = checked
}

// compactStore returns the path of the one resulting table, of which no block is cached.
func (c *cluster) compactStore(nodeID uint32) string {
	require.NoError(c.t, c.getDatabase(nodeID).Compact(context.Background(), []byte{0}, []byte{2}, false))
	tables, err := c.getDatabase(nodeID).SSTables()
	require.NoError(c.t, err)
	return listFiles(c.t, c.nodes[nodeID].disk, testDirectory+"/state", tables[6][0].FileNum.String()+".sst")[0]
}

// listReplacedNodes returns the nodes that have set a store aside.
func (c *cluster) listReplacedNodes() []uint32 {
	return slices.DeleteFunc(c.listRunning(), func(nodeID uint32) bool {
		_, err := c.nodes[nodeID].disk.Stat(damagedDirectory)
		return err != nil
	})
}

func (c *cluster) requireIntactStores() {
	c.t.Helper()
	c.requireConvergence(testGroup, c.listRunning()...)
	for _, nodeID := range c.listRunning() {
		state, _, err := c.nodes[nodeID].machines[testGroup].scanStore()
		require.NoError(c.t, err)
		require.Equal(c.t, c.getState(nodeID), state, "node_id=%d", nodeID)
		require.Zero(c.t, c.getReplica(nodeID).GetDamage(), "node_id=%d", nodeID)
		require.False(c.t, c.getReplica(nodeID).HasDiverged(), "node_id=%d", nodeID)
	}
}

func (c *cluster) runScrub() {
	c.nodes[c.waitForLeader(testGroup)].host.RequestScrub()
	c.environment.RunUntil(scrubDuration, func() bool { return false })
}

func TestScrubReplacesOnlyTheDamagedReplica(t *testing.T) {
	t.Parallel()
	for name, inject := range map[string]func(c *cluster, nodeID uint32){
		"wrong_record":    (*cluster).overwriteRecord,
		"table_bit":       func(c *cluster, id uint32) { flipBit(c.t, c.nodes[id].disk, c.compactStore(id), 10) },
		"table_truncated": func(c *cluster, id uint32) { truncateFile(c.t, c.nodes[id].disk, c.compactStore(id), 50) },
		"table_missing":   func(c *cluster, id uint32) { require.NoError(c.t, c.nodes[id].disk.Remove(c.compactStore(id))) },
		"cached_block_bit": func(c *cluster, id uint32) {
			// Opening a table verifies the pages of its footer and index, so the first block must lie in an earlier page.
			c.commit(testGroup, 300)
			c.requireConvergence(testGroup, c.listRunning()...)
			path := c.compactStore(id)
			_, err := scanChain(c.getDatabase(id))
			require.NoError(c.t, err)
			flipBit(c.t, c.nodes[id].disk, path, 10)
		},
		"manifest_bit": func(c *cluster, id uint32) {
			paths := listFiles(c.t, c.nodes[id].disk, testDirectory, "/MANIFEST-")
			flipBit(c.t, c.nodes[id].disk, paths[len(paths)-1], 12)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for nodeID := uint32(1); nodeID <= 3; nodeID++ {
				c, _ := newScrubCluster(t, 3, nil)
				inject(c, nodeID)
				c.runScrub()
				require.Equal(t, []uint32{nodeID}, c.listReplacedNodes())
				require.Len(t, listFiles(t, c.nodes[nodeID].disk, damagedDirectory, "/raft-log"), 1)
				c.requireIntactStores()
			}
		})
	}
}

func TestScrubRunsWithoutARequest(t *testing.T) {
	t.Parallel()
	c, simulator := newScrubCluster(t, 3, nil)
	c.overwriteRecord(1)
	require.True(t, simulator.RunUntil(time.Hour, func() bool { return c.getReplica(1).GetDamage().IsReplacing }))
	c.requireIntactStores()
}

// Replicas apply different runs of entries in one batch, and a scan takes several steps.
func TestScrubDuringWritesReplacesNoReplica(t *testing.T) {
	t.Parallel()
	c, simulator := newScrubCluster(t, 3, nil)
	simulator.TaskDelay = func(nodeID uint32, name string) time.Duration {
		return time.Duration(map[string]uint32{"apply": 7, "scrub": 10}[name]*nodeID) * time.Millisecond
	}
	c.entryBytes = 8 << 10
	for range 400 {
		leader := c.waitForLeader(testGroup)
		c.nodes[leader].host.RequestScrub()
		c.propose(leader, testGroup)
		simulator.RunFor(3 * time.Millisecond)
		require.Zero(t, c.getReplica(leader).GetDamage())
	}
	c.runScrub()
	require.Empty(t, c.listReplacedNodes())
	c.requireIntactStores()
}

func TestNoReplicaIsReplacedWithoutAMajorityOfDigests(t *testing.T) {
	t.Parallel()
	c, simulator := newScrubCluster(t, 3, nil)
	c.overwriteRecord(1)
	c.crash(3)
	c.commit(testGroup, 1)
	c.runScrub()
	require.Empty(t, c.listReplacedNodes())
	require.Equal(t, []uint32{2}, c.getReplica(1).GetDamage().ConflictingNodes)
	require.Equal(t, []uint32{1}, c.getReplica(2).GetDamage().ConflictingNodes)
	for _, nodeID := range []uint32{1, 2} {
		require.True(t, c.getReplica(nodeID).HasDiverged())
		c.restartWithWrongRecord(nodeID)
		require.True(t, c.getReplica(nodeID).HasDiverged(), "after a restart")
		require.NotEmpty(t, c.getReplica(nodeID).GetDamage().ConflictingNodes)
	}

	c.start(3)
	simulator.RunFor(scrubDuration)
	require.Equal(t, []uint32{1}, c.listReplacedNodes())
	c.requireIntactStores()
}

func TestUnreadableStoresAreReplacedOnlyFromAnIntactOne(t *testing.T) {
	t.Parallel()
	for _, damaged := range [][]uint32{{1, 2}, {1, 3}, {2, 3}, {1, 2, 3}} {
		c, _ := newScrubCluster(t, 3, nil)
		for _, nodeID := range damaged {
			flipBit(t, c.nodes[nodeID].disk, c.compactStore(nodeID), 10)
		}
		c.runScrub()
		if len(damaged) < 3 {
			require.Equal(t, damaged, c.listReplacedNodes())
			c.requireIntactStores()
			continue
		}
		require.Empty(t, c.listReplacedNodes())
		for _, nodeID := range damaged {
			require.True(t, c.getReplica(nodeID).GetDamage().IsUnreadable)
		}
	}
}

func TestSnapshotDoesNotSpreadAWrongRecord(t *testing.T) {
	t.Parallel()
	for _, wrong := range []uint32{1, 2} {
		c, simulator := newScrubCluster(t, 3, nil)
		c.overwriteRecord(wrong)
		c.replaceDisk(3, nil)
		simulator.RunFor(4 * scrubDuration)
		require.Zero(t, c.getState(3).count)
		require.Empty(t, c.listReplacedNodes())
		require.Equal(t, []uint32{2}, c.getReplica(1).GetDamage().ConflictingNodes)

		c.replaceDisk(wrong, nil) // The operator decides.
		c.requireIntactStores()
	}
}

// The leader has its full budget, and the only other voter with a store takes 32 times as long for its scan.
func TestSnapshotWaitsForAVoterWithTheSmallestBudget(t *testing.T) {
	t.Parallel()
	const stepDuration = time.Second
	c, simulator := newScrubCluster(t, 3, func(options *consensus.Options) { options.Budget = &budget.Budget{} })
	leader := c.waitForLeader(testGroup)
	slow, replaced := c.listOthers(leader)[0], c.listOthers(leader)[1]
	simulator.TaskDelay = func(nodeID uint32, name string) time.Duration {
		switch {
		case name != "scrub":
			return 0
		case nodeID == slow:
			return stepDuration * (1 / budget.MinShare)
		}
		return stepDuration
	}
	c.overwriteRecord(leader)
	c.replaceDisk(replaced, nil)
	simulator.RunFor(6 * time.Minute)
	require.Equal(t, []uint32{slow}, c.getReplica(leader).GetDamage().ConflictingNodes)
	require.Zero(t, c.getState(replaced).count)
}

func TestSnapshotGateRepeatsItsScrubForAVoterThatRestarted(t *testing.T) {
	t.Parallel()
	const stepDuration = 5 * time.Second
	c, simulator := newScrubCluster(t, 5, func(options *consensus.Options) { options.Budget = &budget.Budget{} })
	others := c.listOthers(c.waitForLeader(testGroup))
	hasRestarted := false
	simulator.TaskDelay = func(nodeID uint32, name string) time.Duration {
		switch {
		case name != "scrub":
			return 0
		case slices.Contains(others, nodeID) && !hasRestarted:
			return time.Hour
		}
		return stepDuration
	}
	c.replaceDisk(others[0], nil)
	simulator.RunFor(4 * stepDuration)
	hasRestarted = true
	c.crash(others[1])
	c.start(others[1])
	require.True(t, simulator.RunUntil(40*stepDuration, func() bool { return c.getState(others[0]).count > 0 }))
}

func TestUnconfirmedSnapshotDoesNotOutvoteAnIntactReplica(t *testing.T) {
	t.Parallel()
	t.Run("running", func(t *testing.T) { checkUnconfirmedSnapshot(t, false) })
	t.Run("restarted", func(t *testing.T) { checkUnconfirmedSnapshot(t, true) })
}

func checkUnconfirmedSnapshot(t *testing.T, shouldRestart bool) {
	c, simulator := newScrubCluster(t, 3, useSmallLimits)
	leader := c.waitForLeader(testGroup)
	intact, lagging := c.listOthers(leader)[0], c.listOthers(leader)[1]
	isolated := lagging
	simulator.FrameDelays = func(from, to uint32) []time.Duration {
		if from == isolated || to == isolated {
			return nil
		}
		return []time.Duration{time.Millisecond}
	}
	simulator.RunFor(time.Second)
	c.commit(testGroup, 50)
	c.overwriteRecord(leader)
	c.nodes[lagging].machines[testGroup].history = newHistory() // It is about to restore the wrong record.
	isolated = intact
	simulator.RunFor(scrubDuration)
	require.Equal(t, c.getState(leader).count, c.getState(lagging).count)
	if shouldRestart {
		for _, nodeID := range []uint32{leader, lagging} {
			c.restartWithWrongRecord(nodeID)
		}
	}
	require.ErrorIs(t, c.getReplica(lagging).CheckIndependence(), consensus.ErrUnavailable)
	require.NoError(t, c.getReplica(leader).CheckIndependence())

	isolated = 0
	c.runScrub()
	require.Empty(t, c.listReplacedNodes())
	require.ErrorIs(t, c.getReplica(lagging).CheckIndependence(), consensus.ErrUnavailable)
	require.ElementsMatch(t, []uint32{leader, lagging}, c.getReplica(intact).GetDamage().ConflictingNodes)
}

func TestEverySnapshotIsUnconfirmedUntilTheScrubThatFollowsIt(t *testing.T) {
	t.Parallel()
	c, simulator := newScrubCluster(t, 3, nil)
	leader := c.waitForLeader(testGroup)
	receiver := c.getReplica(c.listOthers(leader)[0])
	c.overwriteRecord(c.listOthers(leader)[0])
	c.nodes[leader].host.RequestScrub()
	for _, isReplacing := range []bool{true, false} {
		require.True(t, simulator.RunUntil(scrubDuration, func() bool { return receiver.GetDamage().IsReplacing == isReplacing }))
	}
	require.ErrorIs(t, receiver.CheckIndependence(), consensus.ErrUnavailable)
	simulator.RunFor(scrubDuration)
	require.NoError(t, receiver.CheckIndependence())
}

func TestFailedTableReadReplacesTheLeader(t *testing.T) {
	t.Parallel()
	for _, readErr := range []error{syscall.EIO, syscall.EBADMSG, io.EOF} {
		var failingPath atomic.Value
		c, _ := newScrubCluster(t, 3, func(options *consensus.Options) {
			options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileReadAt && failingPath.Load() == op.Path {
					return readErr
				}
				return nil
			}))
		})
		leader := c.waitForLeader(testGroup)
		failingPath.Store(c.compactStore(leader))
		_, _, err := c.nodes[leader].machines[testGroup].scanStore()
		require.Error(t, err)
		c.waitUntil("the replica has stopped serving", func() bool { return !c.getReplica(leader).Status().IsCaughtUp })
		c.requireIntactStores()
		require.Equal(t, []uint32{leader}, c.listReplacedNodes())
	}
}

func TestDamagedStoresAreKeptUntilASnapshotIsInstalled(t *testing.T) {
	t.Parallel()
	c, _ := newScrubCluster(t, 3, nil)
	listDamaged := func() []string {
		names, err := c.nodes[1].disk.List(damagedDirectory)
		require.NoError(t, err)
		return slices.Sorted(slices.Values(names))
	}
	c.crash(2)
	c.crash(3)
	for range 3 {
		c.crash(1)
		paths := listFiles(t, c.nodes[1].disk, testDirectory+"/state", "/MANIFEST-")
		flipBit(t, c.nodes[1].disk, paths[len(paths)-1], 12)
		c.start(1)
	}
	require.Equal(t, []string{"group-1", "group-1.1", "group-1.2"}, listDamaged())
	require.True(t, c.getReplica(1).GetDamage().IsReplacing)
	c.start(2)
	c.start(3)
	c.requireIntactStores()
	require.Equal(t, []string{"group-1.2"}, listDamaged())
}

func TestHostWithoutItsDirectoryAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	for _, isReplaced := range []bool{false, true} {
		directory := filepath.Join(t.TempDir(), "data")
		simulator := consensustest.NewSimulator()
		c := newCluster(t, simulator, 1, 1, func(options *consensus.Options) { options.FS, options.Directory = vfs.Default, directory })
		c.commit(testGroup, 1)
		require.NoError(t, os.Rename(directory, directory+".old"))
		if isReplaced {
			require.NoError(t, os.CopyFS(directory, os.DirFS(directory+".old")))
		}
		proposal, host := c.propose(1, testGroup), c.nodes[1].host
		c.nodes[1].host = nil // The cluster's cleanup expects hosts that have not failed.
		simulator.RunFor(scrubDuration)
		ctx, cancel := context.WithCancel(t.Context())
		cancel() // A flush into the missing directory would never end.
		require.NoError(t, host.Close(ctx))
		require.False(t, proposal.hasSucceeded())
		require.ErrorContains(t, host.Err(), "removed or replaced")
	}
}
