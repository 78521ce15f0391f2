package peerhealth

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/rpc"
)

func TestSendWindowFollowsThroughputAndRemainingTime(t *testing.T) {
	const nodeID, lane = 4, rpc.LaneBulk
	tracker, now := &Tracker{}, time.Now()
	deadline := now.Add(9 * time.Second)
	require.True(t, tracker.IsWindowOpen(nodeID, lane, now, deadline))
	tracker.StartStore(nodeID, lane, 7*minWindowBytes)
	require.False(t, tracker.IsWindowOpen(nodeID, lane, now, deadline))
	require.True(t, tracker.IsWindowOpen(nodeID, rpc.LaneData, now, deadline), "another lane")
	tracker.FinishStore(nodeID, lane, 2*minWindowBytes, false, now)
	require.False(t, tracker.IsWindowOpen(nodeID, lane, now, deadline), "a failure adds no throughput")
	tracker.FinishStore(nodeID, lane, 3*minWindowBytes, true, now)
	require.True(t, tracker.IsWindowOpen(nodeID, lane, now, deadline))
	require.False(t, tracker.IsWindowOpen(nodeID, lane, now, now.Add(time.Second)), "1 s before the deadline")
	require.False(t, tracker.IsWindowOpen(nodeID, lane, now.Add(time.Second), deadline), "after 1 s without an answer")
}

func TestSaturatedNodesAreNotReportedAsSlow(t *testing.T) {
	const idleID, saturatedID, slowID = 4, 5, 6
	tracker, now := &Tracker{}, time.Now()
	for nodeID, node := range map[uint32]struct{ answeredBytes, inFlightBytes int }{
		idleID: {100 << 20, 0}, saturatedID: {80 << 20, 80 << 20}, slowID: {5 << 20, 80 << 20},
	} {
		const lane = rpc.LaneBulk
		tracker.StartStore(nodeID, lane, node.answeredBytes+node.inFlightBytes)
		tracker.FinishStore(nodeID, lane, node.answeredBytes, true, now)
		tracker.peers[nodeID].lateCount++
	}
	var reportedIDs []uint32
	for _, counts := range tracker.TakeStoreCounts(now) {
		reportedIDs = append(reportedIDs, counts.NodeId)
	}
	require.ElementsMatch(t, []uint32{idleID, slowID}, reportedIDs)
}

func TestTimelyWritesOfASaturatedNodeAreReported(t *testing.T) {
	const nodeID, lane = 4, rpc.LaneBulk
	tracker, now := &Tracker{}, time.Now()
	tracker.StartStore(nodeID, lane, 4*minWindowBytes)
	tracker.FinishStore(nodeID, lane, 2*minWindowBytes, true, now)
	tracker.peers[nodeID].lateCount, tracker.peers[nodeID].timelyCount = 2, 5
	counts := tracker.TakeStoreCounts(now)
	require.Len(t, counts, 1)
	require.Equal(t, []uint32{0, 5}, []uint32{counts[0].LateCount, counts[0].TimelyCount})
}
