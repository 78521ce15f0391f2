package consensus_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// restartWithoutLengthFiles makes the node's stores look like those of release 0.1.0.
func (c *cluster) restartWithoutLengthFiles(nodeID uint32) { c.restartWithoutFiles(nodeID, "/LENGTH-") }

func (c *cluster) restartWithoutFiles(nodeID uint32, pattern string) {
	c.crash(nodeID)
	for _, path := range listFiles(c.t, c.nodes[nodeID].disk, testDirectory, pattern) {
		require.NoError(c.t, c.nodes[nodeID].disk.Remove(path))
	}
	c.start(nodeID)
}

func TestStoresWithoutLengthFilesAreScrubbedAtStart(t *testing.T) {
	t.Parallel()
	c, simulator := newScrubCluster(t, 3, nil)
	for _, nodeID := range c.listRunning() {
		c.restartWithoutLengthFiles(nodeID)
	}
	require.True(t, simulator.RunUntil(scrubDuration, func() bool { return c.getReplica(1).Status().AppliedIndex > 10 }))
	c.overwriteRecord(1)
	simulator.RunFor(2 * scrubDuration)
	require.Equal(t, []uint32{1}, c.listReplacedNodes())
	c.requireIntactStores()
}

func TestStoreWithoutLengthFilesCountsAsDivergedUntilAVoterConfirmsIt(t *testing.T) {
	t.Parallel()
	c, simulator := newScrubCluster(t, 3, nil)
	c.overwriteRecord(1)
	checked := c.histories[testGroup]
	c.histories[testGroup] = newHistory() // Node 1 is about to restore the wrong record.
	c.restartWithoutLengthFiles(1)
	c.histories[testGroup] = checked
	for _, nodeID := range []uint32{2, 3} {
		c.restartWithoutLengthFiles(nodeID)
		require.True(t, c.getReplica(nodeID).HasDiverged(), "node_id=%d", nodeID)
		require.True(t, c.getReplica(nodeID).HasUnrecordedCopies(), "node_id=%d", nodeID)
	}
	require.True(t, simulator.RunUntil(scrubDuration, func() bool { return !c.getReplica(1).HasDiverged() }))
	require.True(t, c.getReplica(1).GetDamage().IsReplacing)
	simulator.RunFor(scrubDuration)
	c.requireIntactStores()
	require.False(t, c.getReplica(2).HasUnrecordedCopies())
}

func TestStoreWithoutChecksumFilesCountsAsDivergedUntilAVoterConfirmsIt(t *testing.T) {
	t.Parallel()
	c, simulator := newScrubCluster(t, 3, nil)
	c.overwriteRecord(1)
	checked := c.histories[testGroup]
	c.histories[testGroup] = newHistory() // Node 1 is about to restore the wrong record.
	c.restartWithoutFiles(1, ".crc")
	c.histories[testGroup] = checked
	for _, nodeID := range []uint32{2, 3} {
		require.NoError(t, c.getDatabase(nodeID).Flush())
		c.restartWithoutFiles(nodeID, ".crc")
		require.True(t, c.getReplica(nodeID).HasDiverged(), "node_id=%d", nodeID)
		// Gets continue meanwhile, with a second replica's confirmation of each head.
		require.False(t, c.getReplica(nodeID).HasUnrecordedCopies(), "node_id=%d", nodeID)
		require.NoError(t, c.getReplica(nodeID).CheckIndependence())
	}
	require.True(t, simulator.RunUntil(scrubDuration, func() bool { return !c.getReplica(1).HasDiverged() }))
	require.True(t, c.getReplica(1).GetDamage().IsReplacing)
	simulator.RunFor(scrubDuration)
	c.requireIntactStores()
	c.restart(2)
	require.False(t, c.getReplica(2).HasDiverged())
}

func TestSingleVoterConfirmsItsOwnTablesWithoutChecksumFiles(t *testing.T) {
	t.Parallel()
	c, simulator := newScrubCluster(t, 1, nil)
	require.NoError(t, c.getDatabase(1).Flush())
	c.restartWithoutFiles(1, ".crc")
	require.True(t, c.getReplica(1).HasDiverged())
	require.True(t, simulator.RunUntil(scrubDuration, func() bool { return !c.getReplica(1).HasDiverged() }))
}

func TestPartialTableOfACrashNeedsNoScrub(t *testing.T) {
	t.Parallel()
	c, _ := newScrubCluster(t, 1, nil)
	disk := c.nodes[1].disk
	partialPath := disk.PathJoin(disk.PathDir(c.compactStore(1)), "000999.sst")
	c.crash(1)
	writeFile(t, c.nodes[1].disk, partialPath, []byte("partial"))
	c.start(1)
	require.False(t, c.getReplica(1).HasDiverged())
}
