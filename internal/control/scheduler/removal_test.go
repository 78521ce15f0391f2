package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

func (s *simulation) checkRemoval(nodeID uint32) RemovalCheck {
	return s.scheduler.CheckRemoval(s.state, nodeID, s.now)
}

func (s *simulation) runUntilRemovable(nodeID uint32) {
	s.t.Helper()
	s.runUntil(5*time.Second, func() bool { return s.checkRemoval(nodeID) == RemovalCheck{} })
}

func (s *simulation) stopNode(nodeID uint32) {
	s.getNode(nodeID).isSilent = true
	s.runUntil(5*time.Second, func() bool { return !s.state.Map.IsUp(nodeID) })
}

func (s *simulation) setStalled(isStalled bool) {
	for _, node := range s.listStorage() {
		node.isStalled = isStalled
	}
}

// newRemovableSimulation returns the members of placement group 0. The first is down and may be removed.
func newRemovableSimulation(t *testing.T) (s *simulation, members []uint32) {
	s = newSimulation(t, smallShape)
	members = s.state.Map.PlacementGroups[0].Members
	s.stopNode(members[0])
	require.Equal(t, RemovalCheck{PendingCount: len(s.listGroups(s.getNode(members[0])))}, s.checkRemoval(members[0]))
	s.runUntilRemovable(members[0])
	return s, members
}

func TestNewLeaderPermitsNoRemovalBeforeMembersReport(t *testing.T) {
	s, members := newRemovableSimulation(t)
	s.setStalled(true)
	s.electLeader()
	for range 10 {
		require.Equal(t, RemovalCheck{PendingCount: len(s.listGroups(s.getNode(members[0])))}, s.checkRemoval(members[0]))
		s.runFor(time.Second)
	}
	s.setStalled(false)
	s.runUntilRemovable(members[0])
}

func TestShortfallVoidsTheConfirmationOfEachNodeThatLacksTheBody(t *testing.T) {
	s, members := newRemovableSimulation(t)
	s.reportShortfall(members[1], "a")
	require.Zero(t, s.checkRemoval(members[0]), "the third member has confirmed its copies")
	s.reportShortfall(members[1], "a", members[2])
	require.Equal(t, RemovalCheck{DependentCount: 1}, s.checkRemoval(members[0]))
	s.runUntilRemovable(members[0])
}

func TestLostCopyVoidsAConfirmation(t *testing.T) {
	s, members := newRemovableSimulation(t)
	for _, nodeID := range members[1:] {
		node := s.getNode(nodeID)
		node.damagedPrefix = []uint32{s.state.Map.PlacementGroups[0].Prefix}
		s.sendHeartbeat(node)
	}
	s.reportShortfall(members[1], "") // a pass that started before the loss
	require.Equal(t, RemovalCheck{PendingCount: 1}, s.checkRemoval(members[0]))
	s.runUntilRemovable(members[0])
}

func TestMemberThatIsNotUpConfirmsNothing(t *testing.T) {
	s, members := newRemovableSimulation(t)
	s.setStalled(true)
	s.stopNode(members[1])
	s.stopNode(members[2])
	s.runFor(5 * time.Second)
	require.NotZero(t, s.checkRemoval(members[0]))
}

func TestStoppedNodeMayHoldAnyGroupAfterAcceptedRollback(t *testing.T) {
	s := newSimulation(t, smallShape)
	s.state, _ = s.state.Apply(&root.Entry{BranchId: 1})
	nodeID := s.state.Map.PlacementGroups[0].Members[0]
	s.stopNode(nodeID)
	groupCount := len(s.state.Map.PlacementGroups)
	require.Less(t, s.checkRemoval(nodeID).PendingCount, groupCount)
	s.apply(&root.Command{Kind: &root.Command_RecordLoss{RecordLoss: &root.RecordLoss{IsRootLossAccepted: true}}})
	require.Equal(t, RemovalCheck{PendingCount: groupCount}, s.checkRemoval(nodeID))
	s.runUntilRemovable(nodeID)
}

func TestRunningNodeMayHoldAnyGroupUntilItReportsItsInventory(t *testing.T) {
	s := newSimulation(t, smallShape)
	s.state, _ = s.state.Apply(&root.Entry{BranchId: 1})
	nodeID, groupCount := s.state.Map.PlacementGroups[0].Members[0], len(s.state.Map.PlacementGroups)
	countPendingGroups := func(inventoryPoint *wire.HistoryPoint) int {
		s.scheduler.HandleHeartbeat(s.state, nodeID, &wire.HeartbeatRequest{Incarnation: s.getNode(nodeID).record.Incarnation, InventoryPoint: inventoryPoint}, s.now)
		return s.checkRemoval(nodeID).PendingCount
	}
	earlierPoint := s.state.Map.GetPoint()
	s.apply(&root.Command{Kind: &root.Command_RecordLoss{RecordLoss: &root.RecordLoss{IsRootLossAccepted: true}}})
	require.Equal(t, groupCount, countPendingGroups(nil))
	require.Equal(t, groupCount, countPendingGroups(earlierPoint))
	require.Less(t, countPendingGroups(s.state.Map.GetPoint()), groupCount)
}

func TestRegistrationAfterAcceptedRollbackReportsNoGroups(t *testing.T) {
	s := newSimulation(t, smallShape)
	s.state, _ = s.state.Apply(&root.Entry{BranchId: 1})
	nodeID := s.state.Map.PlacementGroups[0].Members[0]
	s.stopNode(nodeID)
	s.apply(&root.Command{Kind: &root.Command_RecordLoss{RecordLoss: &root.RecordLoss{IsRootLossAccepted: true}}})
	s.state.Map.Nodes[nodeID].RegisteredEpoch = s.state.Map.Epoch // a start without a heartbeat
	require.Equal(t, RemovalCheck{PendingCount: len(s.state.Map.PlacementGroups)}, s.checkRemoval(nodeID))
	s.runUntilRemovable(nodeID)
}

func TestStoppedNodeMayHoldAnyGroupAfterALossInAnIndexGroup(t *testing.T) {
	s := newSimulation(t, smallShape)
	s.state, _ = s.state.Apply(&root.Entry{BranchId: 1})
	nodeID, groupCount := s.state.Map.PlacementGroups[0].Members[0], len(s.state.Map.PlacementGroups)
	s.stopNode(nodeID)
	s.apply(root.NewLossCommand(nil))
	require.Equal(t, RemovalCheck{PendingCount: groupCount}, s.checkRemoval(nodeID))
	s.apply(&root.Command{Kind: &root.Command_UpdateSettings{UpdateSettings: &root.UpdateSettings{IsCollectionPaused: new(false)}}})
	require.Less(t, s.checkRemoval(nodeID).PendingCount, groupCount)
	s.runUntilRemovable(nodeID)
}
