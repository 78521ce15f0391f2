package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/control/consensus"
)

func TestOnlyAStartingFollowerAppliesItsBacklogAtLowPriority(t *testing.T) {
	jobCounts := map[uint32]int{}
	c, simulator := newSimulatedCluster(t, 3, func(options *consensus.Options) {
		options.RunAtLowPriority = func(job func()) {
			jobCounts[options.NodeID]++
			job()
		}
	})
	simulator.RunUntil(10*time.Second, func() bool { return false })
	c.entryBytes = 600 << 10
	c.commit(testGroup, 4)
	c.requireConvergence(testGroup, c.listRunning()...)
	require.Empty(t, jobCounts)

	follower := c.listOthers(c.waitForLeader(testGroup))[0]
	c.restart(follower)
	c.commit(testGroup, 1)
	c.requireConvergence(testGroup, c.listRunning()...)
	require.Len(t, jobCounts, 1)
	require.Positive(t, jobCounts[follower])
}
