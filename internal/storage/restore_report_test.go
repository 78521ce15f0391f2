package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnfinishedRestoreIsReportedAsDamageOnce(t *testing.T) {
	c, lost := newTestCluster(t, 3), newBody(1, 10)
	c.putKey("a", lost, 3)
	node := c.nodes[1]
	node.Reconciler.QueueRestore(lost.StorageID, assumedBodySize)
	require.Equal(t, []uint32{c.current.PlacementGroups[0].Prefix}, node.exchangeHeartbeat().DamagedPrefixes)
	require.Empty(t, node.exchangeHeartbeat().DamagedPrefixes)
}
