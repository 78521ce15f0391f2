package consensus_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/consensustest"
)

// restoreBeforeReplacement restores nodes 1 to 3 to a time before node 4 replaced node 1. startAddedNode starts node 4 on its own disk.
func restoreBeforeReplacement(t *testing.T, configure func(*consensus.Options)) (c *cluster, simulator *consensustest.Simulator, startAddedNode func()) {
	const groupID = 1
	c, simulator = newSimulatedCluster(t, 3, configure)
	c.commit(groupID, 3)
	backups := map[uint32]*vfs.MemFS{1: c.copyDisk(1), 2: c.copyDisk(2), 3: c.copyDisk(3)}
	target := makeVoters(2, 3, 4)
	c.open(4)
	require.NoError(t, c.startReplica(groupID, target[2], nil))
	c.waitUntil("node 4 has replaced node 1", func() bool {
		isDone, _ := c.getReplica(c.waitForLeader(groupID)).ConvergeVoters(target)
		return isDone
	})
	for range 5 { // The discarded history gets the higher terms.
		c.restart(2)
		c.commit(groupID, 1)
		c.requireConvergence(groupID, 2, 3, 4)
	}
	for _, nodeID := range listNodeIDs(4) {
		c.crash(nodeID)
	}
	simulator.RunFor(time.Second)
	discarded, restored := c.histories[groupID], newHistory()
	c.histories[groupID] = restored
	for _, nodeID := range listNodeIDs(3) {
		c.replaceDisk(nodeID, backups[nodeID])
	}
	simulator.RunFor(5 * time.Second)
	return c, simulator, func() {
		c.histories[groupID] = discarded
		c.start(4)
		c.histories[groupID] = restored
	}
}

func TestVoterOfADiscardedHistoryDoesNotLeadRestoredVoters(t *testing.T) {
	const groupID = 1
	c, simulator, startAddedNode := restoreBeforeReplacement(t, nil)
	startAddedNode()
	simulator.RunFor(5 * time.Second)
	for range 5 {
		simulator.Pause(c.waitForLeader(groupID), 2*time.Second)
		simulator.RunFor(5 * time.Second)
		for _, nodeID := range listNodeIDs(3) {
			require.Nil(t, c.getReplica(nodeID).GetConflict())
		}
	}
}

func TestVoterOfADiscardedHistoryDoesNotLeadDuringAnOutageOfRestoredVoters(t *testing.T) {
	const groupID = 1
	for _, retainedLogBytes := range []int{1, 1 << 20} {
		c, simulator, startAddedNode := restoreBeforeReplacement(t, func(options *consensus.Options) { options.RetainedLogBytes = retainedLogBytes })
		deliverFrame := simulator.FrameDelays
		simulator.FrameDelays = func(from, to uint32) []time.Duration {
			if from != 4 && to != 4 {
				return nil
			}
			return deliverFrame(from, to)
		}
		startAddedNode()
		simulator.RunFor(10 * time.Second)
		require.True(t, c.getReplica(4).Status().IsCaughtUp)
		simulator.FrameDelays = deliverFrame
		for _, nodeID := range listNodeIDs(3) {
			require.Nil(t, c.getReplica(nodeID).GetConflict())
		}
		c.commit(groupID, 1)
	}
}

func TestVoterThatMissedAChangeElectsTheAddedVoter(t *testing.T) {
	const groupID = 1
	c, simulator := newSimulatedCluster(t, 3, func(options *consensus.Options) { options.RetainedLogBytes = 1 })
	c.commit(groupID, 3)
	c.requireConvergence(groupID, 1, 2, 3)
	deliverFrame := simulator.FrameDelays
	simulator.FrameDelays = func(from, to uint32) []time.Duration {
		if from == 3 || to == 3 {
			return nil
		}
		return deliverFrame(from, to)
	}
	simulator.RunFor(5 * time.Second)
	target := makeVoters(2, 3, 4)
	c.open(4)
	require.NoError(t, c.startReplica(groupID, target[2], nil))
	c.waitUntil("node 4 has replaced node 1", func() bool {
		isDone, _ := c.getReplica(c.waitForLeader(groupID)).ConvergeVoters(target)
		return isDone
	})
	c.commit(groupID, 10)
	c.requireConvergence(groupID, 2, 4)
	c.crash(1)
	c.crash(2)
	simulator.FrameDelays = deliverFrame
	c.commit(groupID, 1)
	c.requireConvergence(groupID, 3, 4)
}
