package scheduler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestNodeIsRecoveringWhileALeaderThatIsUpReportsItsLag(t *testing.T) {
	s := newSimulation(t, clusterShape{6, 6, 6, 64})
	leader := s.getNode(1)
	getState := func() string { return s.getStatus().Nodes[1].State }
	require.Equal(t, admin.NodeUp, getState())
	stats := &wire.ControlStats{LedGroups: []*wire.LedGroup{{GroupId: 2, LaggingNodeIds: []uint32{2}}}}
	s.scheduler.HandleHeartbeat(s.state, 1, &wire.HeartbeatRequest{Incarnation: leader.record.Incarnation, Control: stats}, s.now)
	require.Equal(t, admin.NodeRecovering, getState())
	leader.isSilent = true
	s.runFor(2 * suspectTimeout)
	require.Equal(t, admin.NodeUp, getState())
}
