package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The slow voter has the deciding digest, and its scan takes longer than the first interval between retries.
func TestRetriesLetASlowVoterFinishItsScan(t *testing.T) {
	t.Parallel()
	c, simulator := newScrubCluster(t, 3, nil)
	leader := c.waitForLeader(testGroup)
	wrong, slow := c.listOthers(leader)[0], c.listOthers(leader)[1]
	c.compactStore(slow)
	simulator.TaskDelay = func(nodeID uint32, name string) time.Duration {
		if nodeID == slow && name == "scrub" {
			return 6 * time.Minute // A scan has three steps.
		}
		return 0
	}
	c.overwriteRecord(wrong)
	c.nodes[leader].host.RequestScrub()
	require.True(t, simulator.RunUntil(30*time.Minute, func() bool { return c.getReplica(wrong).GetDamage().IsReplacing }))
}
