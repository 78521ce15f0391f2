package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/control/consensus"
)

func TestMedianLagCoversTheDelayOfSamples(t *testing.T) {
	t.Parallel()
	c, simulator := newSimulatedCluster(t, 3, func(*consensus.Options) {})
	c.requireConvergence(testGroup, c.listRunning()...)
	leader, delay := c.waitForLeader(testGroup), time.Millisecond
	simulator.FrameDelays = func(_, to uint32) []time.Duration {
		if to == leader {
			return []time.Duration{delay}
		}
		return []time.Duration{time.Millisecond}
	}
	var medianMs int64
	for delay < 700*time.Millisecond {
		delay += 20 * time.Millisecond
		simulator.RunFor(100 * time.Millisecond)
		medianMs, _, _ = c.getReplica(leader).MedianTime()
		require.InDelta(t, simulator.Now().UnixMilli(), medianMs+c.getReplica(leader).GetMedianLagMs(), 5, "delay=%s", delay)
	}
	require.Less(t, medianMs, simulator.Now().UnixMilli()-400)
}
