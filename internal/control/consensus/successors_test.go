package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPreferredSuccessorsReceiveEntriesFirstAndLeadNext(t *testing.T) {
	t.Parallel()
	for firstIndex := range 3 {
		c, simulator := newSimulatedCluster(t, 5, nil)
		c.requireConvergence(testGroup, c.listRunning()...)
		leader := c.waitForLeader(testGroup)
		preferred := c.listOthers(leader)[firstIndex:][:2]
		for _, nodeID := range c.listRunning() {
			c.getReplica(nodeID).SetPreferredSuccessors(preferred)
		}
		simulator.RunFor(time.Second + 10*time.Millisecond - time.Duration(simulator.Now().UnixNano())%time.Second)

		var receivers []uint32
		simulator.FrameDelays = func(from, to uint32) []time.Duration {
			if from == leader {
				receivers = append(receivers, to)
			}
			return []time.Duration{100 * time.Microsecond}
		}
		result := c.propose(leader, testGroup)
		simulator.RunFor(20 * time.Millisecond)
		require.True(t, result.hasSucceeded())
		require.ElementsMatch(t, preferred, receivers)

		c.crash(leader)
		require.Contains(t, preferred, c.waitForLeader(testGroup))
	}
}
