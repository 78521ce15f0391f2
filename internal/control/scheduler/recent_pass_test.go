package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

// addSettledGateway returns a gateway without unanswered writes, whose floor is replicated.
func (s *simulation) addSettledGateway(nodeID uint32) *simulatedNode {
	gateway := s.addGateway(nodeID)
	gateway.getSettledFloor = func() uint64 { return s.state.Map.EpochFloor }
	s.runFor(3 * time.Second)
	clear(s.passCounts)
	return gateway
}

// stallWrite leaves a write of gateway unanswered for several fences, and returns the floor at its start.
func (s *simulation) stallWrite(gateway *simulatedNode) uint64 {
	floor := s.state.Map.EpochFloor
	gateway.getSettledFloor = func() uint64 { return floor }
	s.runFor(3 * epochInterval)
	return floor
}

func (s *simulation) waitForRecentPass() {
	s.t.Helper()
	s.runUntil(5*time.Second, func() bool { return s.state.Header.RecentPass == nil })
	require.Zero(s.t, s.getStatus().PlacementGroups.Degraded)
}

func TestGatewayCrashCausesOnlyARecentPassFromItsOldestWrite(t *testing.T) {
	for _, isRemoved := range []bool{false, true} {
		s := newSimulation(t, smallShape)
		gateway := s.addSettledGateway(200)
		floor, progress := s.stallWrite(gateway), s.state.Progress
		s.electLeader()
		if isRemoved {
			s.apply(&root.Command{Kind: &root.Command_RemoveNode{RemoveNode: &root.RemoveNode{NodeId: gateway.record.Id}}})
		} else {
			s.restart(gateway)
		}
		s.electLeader()
		require.Equal(t, len(progress), s.getStatus().PlacementGroups.Degraded)
		s.waitForRecentPass()
		require.Equal(t, slices.Repeat([]uint64{floor}, 3*len(progress)), s.recentFloors)
		require.Empty(t, s.passCounts)
		require.Equal(t, progress, s.state.Progress)
		for _, node := range s.scheduler.nodes {
			for _, result := range node.completedFloors {
				require.Zero(t, result.done+result.complete)
			}
		}
	}
}

func TestCleanStopBeforeAnElectionCausesNoPass(t *testing.T) {
	s := newSimulation(t, smallShape)
	gateway := s.addSettledGateway(200)
	s.scheduler.HandleHeartbeat(s.state, gateway.record.Id, &wire.HeartbeatRequest{Incarnation: gateway.record.Incarnation, IsFinal: true}, s.now)
	gateway.isSilent = true
	s.tick()
	s.electLeader()
	s.runFor(2 * silentGatewayInterval)
	s.restart(gateway)
	require.Zero(t, s.getStatus().PlacementGroups.Degraded)
	s.settle()
	require.Empty(t, s.recentFloors)
	require.Empty(t, s.passCounts)
}

func TestSilentGatewayIsCoveredBeforeItReturns(t *testing.T) {
	s := newSimulation(t, smallShape)
	gateway := s.addSettledGateway(200)
	floor := s.stallWrite(gateway)
	gateway.isSilent = true
	s.runUntil(suspectTimeout+5*time.Second, func() bool { return len(s.recentFloors) == 3*len(s.state.Progress) })
	require.Equal(t, floor, slices.Max(s.recentFloors))
	s.runFor(10 * time.Minute)
	require.Less(t, len(s.recentFloors), 25*3*len(s.state.Progress))
	laterFloor := s.state.Map.EpochFloor
	s.runFor(time.Minute)
	s.waitForRecentPass()
	s.restart(gateway)
	require.GreaterOrEqual(t, s.state.Header.RecentPass.StartFloor, laterFloor)
	s.waitForRecentPass()
	require.Empty(t, s.passCounts)
}

func TestSecondCrashKeepsTheFloorOfAnUnfinishedPass(t *testing.T) {
	s := newSimulation(t, smallShape)
	first, second, stalled := s.addSettledGateway(200), s.addSettledGateway(201), s.listStorage()[0]
	floor := s.stallWrite(first)
	stalled.isStalled = true
	s.restart(first)
	s.runFor(10 * time.Second)
	require.Equal(t, len(s.listGroups(stalled)), s.getStatus().PlacementGroups.Degraded)
	s.restart(second)
	stalled.isStalled, s.recentFloors = false, nil
	s.waitForRecentPass()
	require.Equal(t, floor, slices.Max(s.recentFloors))
}

func TestRecentReportCountsOnlyWithThePassesFloors(t *testing.T) {
	s := newSimulation(t, smallShape)
	gateway, node := s.addSettledGateway(200), s.listStorage()[0]
	s.restart(gateway)
	open, prefix := s.state.Header.RecentPass, s.state.Map.PlacementGroups[s.listGroups(node)[0]].Prefix
	isOrdered := func(recentFloor, epochFloor uint64, isComplete bool) bool {
		report := &wire.ReconcileReport{Prefix: prefix, RecentFloor: recentFloor, EpochFloor: epochFloor, IsComplete: isComplete}
		request := &wire.HeartbeatRequest{Incarnation: node.record.Incarnation, Storage: node.stats, Reports: []*wire.ReconcileReport{report}}
		orders := s.scheduler.HandleHeartbeat(s.state, node.record.Id, request, s.now).Orders
		return slices.ContainsFunc(orders, func(order *wire.ReconcileOrder) bool { return order.Prefix == prefix })
	}
	require.True(t, isOrdered(open.StartFloor+1, open.FenceEpoch, true))
	require.True(t, isOrdered(open.StartFloor, open.FenceEpoch-1, true))
	require.True(t, isOrdered(open.StartFloor, open.FenceEpoch, false))
	require.False(t, isOrdered(open.StartFloor, open.FenceEpoch, true))
}

func TestSettledFloorCountsOnlyWithTheReportsOfEarlierTerms(t *testing.T) {
	s := newSimulation(t, smallShape)
	gateway := s.addSettledGateway(200)
	floor := s.stallWrite(gateway)
	gateway.getSettledFloor = func() uint64 { return s.state.Map.EpochFloor }
	s.electLeader()
	s.sendHeartbeat(gateway)
	s.restart(gateway)
	require.Equal(t, floor, s.state.Header.RecentPass.StartFloor)
}
