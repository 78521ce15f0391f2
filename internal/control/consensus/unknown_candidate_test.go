package consensus_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestVoterOfADiscardedHistoryDoesNotLeadRestoredVoters(t *testing.T) {
	const groupID = 1
	c, simulator := newSimulatedCluster(t, 3, nil)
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

	c.histories[groupID] = discarded
	c.start(4)
	c.histories[groupID] = restored
	simulator.RunFor(5 * time.Second)
	for range 5 {
		simulator.Pause(c.waitForLeader(groupID), 2*time.Second)
		simulator.RunFor(5 * time.Second)
		for _, nodeID := range listNodeIDs(3) {
			require.Nil(t, c.getReplica(nodeID).GetConflict())
		}
	}
}
