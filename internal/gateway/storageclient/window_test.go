package storageclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/rpc"
)

func TestSendWindowFollowsThroughputAndRemainingTime(t *testing.T) {
	windows, key, now := &sendWindows{}, connectionKey{4, rpc.LaneBulk}, time.Now()
	deadline := now.Add(storeTimeout)
	require.True(t, windows.isOpen(key, now, deadline))
	windows.recordRequest(key, 7*minWindowBytes)
	require.False(t, windows.isOpen(key, now, deadline))
	require.True(t, windows.isOpen(connectionKey{4, rpc.LaneData}, now, deadline), "another lane")
	windows.recordResult(key, 2*minWindowBytes, false, now)
	require.False(t, windows.isOpen(key, now, deadline), "a failure adds no throughput")
	windows.recordResult(key, 3*minWindowBytes, true, now)
	require.True(t, windows.isOpen(key, now, deadline))
	require.False(t, windows.isOpen(key, now, now.Add(time.Second)), "1 s before the deadline")
	require.False(t, windows.isOpen(key, now.Add(time.Second), deadline), "after 1 s without an answer")
}

func TestSaturatedNodesAreNotReportedAsSlow(t *testing.T) {
	const idleID, saturatedID, slowID = 4, 5, 6
	client, now := &Client{lateness: newLatenessTracker()}, time.Now()
	for nodeID, node := range map[uint32]struct{ answeredBytes, inFlightBytes int }{
		idleID: {100 << 20, 0}, saturatedID: {80 << 20, 80 << 20}, slowID: {5 << 20, 80 << 20},
	} {
		key := connectionKey{nodeID, rpc.LaneBulk}
		client.windows.recordRequest(key, node.answeredBytes+node.inFlightBytes)
		client.windows.recordResult(key, node.answeredBytes, true, now)
		client.lateness.countWrite(nodeID, true)
	}
	var reportedIDs []uint32
	for _, counts := range client.TakeStoreCounts() {
		reportedIDs = append(reportedIDs, counts.NodeId)
	}
	require.ElementsMatch(t, []uint32{idleID, slowID}, reportedIDs)
}
