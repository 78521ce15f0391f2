package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDiskOfASoleVoterRejoinsTheGrownGroup(t *testing.T) {
	const groupID = 1
	c, simulator := newSimulatedCluster(t, 3, nil)
	c.commit(groupID, 3)
	c.convergeVoters(makeVoters(1))
	c.crash(2)
	c.crash(3)
	c.commit(groupID, 1)
	backup, target := c.copyDisk(1), makeVoters(1, 4, 5)
	for index, nodeID := range []uint32{4, 5} {
		c.open(nodeID)
		require.NoError(t, c.startReplica(groupID, target[index+1], nil))
	}
	c.convergeVoters(target)
	c.commit(groupID, 3)
	c.requireConvergence(groupID, 1, 4, 5)

	c.replaceDisk(1, backup)
	c.getReplica(1).SetPeers(nil)
	deliverFrame := simulator.FrameDelays
	simulator.FrameDelays = func(uint32, uint32) []time.Duration { return nil }
	simulator.RunFor(time.Second)
	require.False(t, c.getReplica(1).Status().IsCaughtUp)
	simulator.FrameDelays = deliverFrame
	c.commit(groupID, 3)
	c.requireConvergence(groupID, 1, 4, 5)
}
