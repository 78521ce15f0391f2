package storageclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPutsWaitAgainOnlyForANodeThatHasFreedSpace(t *testing.T) {
	const nodeID, size = 1, 4 << 20
	var nodes fullNodes
	getTime := func(second int64) time.Time { return time.Unix(1_800_000_000+second, 0) }
	require.False(t, nodes.recordRefusal(nodeID, size, getTime(0)))
	nodes.recordWrite(nodeID, size, getTime(-1))
	nodes.recordWrite(nodeID, size/2, getTime(1))
	require.True(t, nodes.recordRefusal(nodeID, size, getTime(7)), "neither an earlier nor a smaller write shows freed space")

	nodes.recordWrite(nodeID, size, getTime(8))
	require.False(t, nodes.recordRefusal(nodeID, size, getTime(9)))
	require.False(t, nodes.recordRefusal(nodeID, size, getTime(15)))
	require.True(t, nodes.recordRefusal(nodeID, size, getTime(16)))
}
