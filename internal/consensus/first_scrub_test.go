package consensus_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStoresWithoutLengthFilesAreScrubbedAtStart(t *testing.T) {
	t.Parallel()
	c, simulator := newScrubCluster(t, 3, nil)
	for _, nodeID := range c.listRunning() {
		c.crash(nodeID)
		for _, path := range listFiles(t, c.nodes[nodeID].disk, testDirectory, "/LENGTH-") {
			require.NoError(t, c.nodes[nodeID].disk.Remove(path))
		}
		c.start(nodeID)
	}
	require.True(t, simulator.RunUntil(scrubDuration, func() bool { return c.getReplica(1).Status().AppliedIndex > 10 }))
	c.overwriteRecord(1)
	simulator.RunFor(2 * scrubDuration)
	require.Equal(t, []uint32{1}, c.listReplacedNodes())
	c.requireIntactStores()
}
