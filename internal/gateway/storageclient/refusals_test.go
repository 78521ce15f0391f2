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

func TestPutStopsWaitingAlthoughOthersGetFreedSpace(t *testing.T) {
	const nodeID, size = 1, 1 << 20
	var nodes fullNodes
	start, certification := time.Now(), &Certification{Upload: &Upload{Size: size}}
	require.False(t, nodes.recordRefusedPut(certification, nodeID, start))
	nodes.recordWrite(nodeID, size, start.Add(time.Second))
	require.False(t, nodes.recordRefusedPut(certification, nodeID, start.Add(2*time.Second)))
	require.True(t, nodes.recordRefusedPut(certification, nodeID, start.Add(fullReplacementDelay)))
}
