package scheduler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestOrdersNameTheActualIndexLeaders(t *testing.T) {
	s := newSimulation(t, clusterShape{6, 6, 6, 64})
	sendHeartbeat := func(nodeID uint32, request *wire.HeartbeatRequest) *wire.HeartbeatResponse {
		request.Incarnation = s.getNode(nodeID).record.Incarnation
		return s.scheduler.HandleHeartbeat(s.state, nodeID, request, s.now)
	}
	s.getNode(firstStorageID + 1).isSilent = true
	for len(s.getNode(firstStorageID).orders) == 0 {
		s.tick()
	}
	ledGroupIDs := map[uint32]uint32{1: clustermap.RootGroupID, 4: clustermap.RootGroupID + 1}
	for nodeID := uint32(1); nodeID <= 6; nodeID++ {
		stats := &wire.ControlStats{}
		if groupID, isLeader := ledGroupIDs[nodeID]; isLeader {
			stats.LedGroups = []*wire.LedGroup{{GroupId: groupID}}
		}
		sendHeartbeat(nodeID, &wire.HeartbeatRequest{Control: stats})
	}
	require.Equal(t, []uint32{4}, sendHeartbeat(firstStorageID, &wire.HeartbeatRequest{}).LeaderNodeIds)
}
