package consensus_test

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/consensustest"
)

const newNodeID = 4

// archiveCluster has 3 voters, and stores of 2 MiB, which is 1,000 times the retained log.
type archiveCluster struct {
	*cluster
	simulator *consensustest.Simulator
	leader    uint32
}

func newArchiveCluster(t *testing.T) *archiveCluster {
	c, simulator := newSimulatedCluster(t, 3, func(options *consensus.Options) {
		options.RetainedLogBytes, options.SnapshotChunkBytes, options.MemTableBytes = 2<<10, 32<<10, 256<<10
	})
	leader := c.waitForLeader(testGroup)
	for range 64 {
		data := make([]byte, 32<<10) // incompressible
		_, _ = rand.Read(data[1:])
		data[0] = 1
		result := &outcome{}
		c.getReplica(leader).Propose(data, func(_ any, err error) { result.finish(err) })
		require.NoError(t, c.waitFor(result))
	}
	for _, nodeID := range c.listRunning() {
		require.NoError(t, c.getDatabase(nodeID).Flush())
	}
	c.entryBytes = 1000
	c.commit(testGroup, 10)
	c.requireConvergence(testGroup, 1, 2, 3)
	return &archiveCluster{c, simulator, leader}
}

func (c *archiveCluster) listSegmentFiles() []string {
	return listFiles(c.t, c.nodes[c.leader].disk, testDirectory, "/archive/")
}

// addVoterUnderWrites commits 10 entries per chunk of the snapshot, and returns the number of snapshots installed.
// onStep runs every 10 ms.
func (c *archiveCluster) addVoterUnderWrites(onStep func(step int)) (snapshotCount int) {
	c.simulator.TaskDelay = func(nodeID uint32, name string) time.Duration {
		if nodeID == newNodeID && name == "snapshot" {
			return 100 * time.Millisecond
		}
		return 0
	}
	c.start(newNodeID)
	machine := c.nodes[newNodeID].machines[testGroup]
	store := machine.store
	for step := range 6000 {
		if machine.store != store {
			store, snapshotCount = machine.store, snapshotCount+1
		}
		if leader := c.findLeader(testGroup); leader != 0 {
			c.propose(leader, testGroup)
			if isDone, _ := c.getReplica(leader).ConvergeVoters(makeVoters(1, 2, 3, newNodeID)); isDone {
				c.requireConvergence(testGroup, newNodeID)
				c.waitUntil("the archive is empty", func() bool { return len(c.listSegmentFiles()) == 0 })
				return snapshotCount
			}
		}
		onStep(step)
		c.simulator.RunFor(10 * time.Millisecond)
	}
	c.t.Fatalf("the voter was not added after %d snapshots%s", snapshotCount, c.describe())
	return 0
}

func TestVoterIsAddedAlthoughWritesOverrunTheRetainedLog(t *testing.T) {
	t.Parallel()
	require.Equal(t, 1, newArchiveCluster(t).addVoterUnderWrites(func(int) {}))
}

func TestSnapshotSurvivesAPauseOfItsReceiver(t *testing.T) {
	t.Parallel()
	c := newArchiveCluster(t)
	lastStep := 0
	require.Equal(t, 1, c.addVoterUnderWrites(func(step int) {
		if lastStep = step; step > 0 && step%400 == 0 {
			c.simulator.Pause(newNodeID, 2*time.Second)
		}
	}))
	require.Greater(t, lastStep, 400)
}

func TestDamagedArchiveCostsOnlyAnotherSnapshot(t *testing.T) {
	t.Parallel()
	c := newArchiveCluster(t)
	require.Equal(t, 2, c.addVoterUnderWrites(func(step int) {
		if step == 300 {
			for _, path := range c.listSegmentFiles() {
				flipBit(t, c.nodes[c.leader].disk, path, 500)
			}
		}
	}))
}

func TestAbsentFollowerReplaysOnlyALogMuchSmallerThanTheStore(t *testing.T) {
	t.Parallel()
	for entryCount, isSnapshotExpected := range map[int]bool{80: false, 400: true} {
		c := newArchiveCluster(t)
		follower := c.leader%3 + 1
		c.crash(follower)
		c.simulator.RunFor(15 * time.Second)
		c.commit(testGroup, entryCount)
		require.Less(t, len(c.listSegmentFiles()), 200)
		c.start(follower)
		machine := c.nodes[follower].machines[testGroup]
		store := machine.store
		c.requireConvergence(testGroup, follower)
		require.Equal(t, isSnapshotExpected, machine.store != store, "entry_count=%d", entryCount)
	}
}

func TestRestartedReplicaKnowsTheSizeOfItsStore(t *testing.T) {
	t.Parallel()
	c := newArchiveCluster(t)
	c.restart(c.leader)
	c.requireConvergence(testGroup, c.leader)
	c.simulator.RunFor(time.Second)
	require.InDelta(t, 2<<20, c.getReplica(c.leader).GetStoreBytes(), 256<<10)
}

func TestEntryThatWasArchivedWithDamageCausesASnapshot(t *testing.T) {
	t.Parallel()
	c := newArchiveCluster(t)
	require.Equal(t, 2, c.addVoterUnderWrites(func(step int) {
		if step == 300 {
			c.waitUntil("only the new voter lacks the last entry", func() bool {
				count := c.getState(c.leader).count
				return c.getReplica(c.leader).Status().AppliedIndex == c.getLastEntry(c.leader).GetIndex() &&
					c.getState(1).count == count && c.getState(2).count == count && c.getState(3).count == count
			})
			flipDataBit(c.getLastEntry(c.leader))
		}
	}))
	require.Empty(t, c.listReplacedNodes())
}
