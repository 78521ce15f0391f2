package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

var smallShape = clusterShape{domainCount: 6, controlCount: 6, storageCount: 6, placementGroupCount: 256}

func (s *simulation) advanceEpoch() uint64 {
	s.apply(&root.Command{Kind: &root.Command_AdvanceEpoch{AdvanceEpoch: &wire.Empty{}}})
	return s.state.Map.Epoch
}

func (s *simulation) setReconcileInterval(interval time.Duration) {
	s.apply(&root.Command{Kind: &root.Command_UpdateSettings{UpdateSettings: &root.UpdateSettings{ReconcileIntervalMs: new(uint64(interval.Milliseconds()))}}})
}

func TestFenceFollowsItsEpochAndCallsForNoOther(t *testing.T) {
	s := newSimulation(t, smallShape)
	epoch := s.advanceEpoch()
	delay := s.runUntil(time.Minute, func() bool { return s.state.Map.EpochFloor >= epoch })
	require.True(t, delay >= time.Second && delay <= 2*time.Second, "delay is %s", delay)
	s.runFor(epochInterval - 2*time.Second)
	require.Equal(t, epoch+1, s.state.Map.Epoch)
	s.runFor(4 * time.Second)
	require.Equal(t, epoch+2, s.state.Map.EpochFloor)
}

func TestFloorRisesWhileEpochsKeepComing(t *testing.T) {
	s := newSimulation(t, smallShape)
	for range 20 {
		s.advanceEpoch()
		s.tick()
	}
	require.Less(t, s.state.Map.Epoch-s.state.Map.EpochFloor, uint64(15))
}

func TestPreviousMembersStayUntilTheFence(t *testing.T) {
	s := newSimulation(t, smallShape)
	s.listStorage()[0].isSilent, s.areFencesBlocked = true, true
	s.runFor(2 * testRepairDelay)
	require.Equal(t, 128, s.getStatus().PlacementGroups.Moving)
	s.areFencesBlocked = false
	s.electLeader()
	s.settle()
}

func TestPeriodicPassesAreSpreadByNodeAndNotReplicated(t *testing.T) {
	s := newSimulation(t, clusterShape{domainCount: 6, controlCount: 6, storageCount: 24, placementGroupCount: 256})
	s.setReconcileInterval(10 * time.Minute)
	s.runFor(20 * time.Second)
	progress, expected := s.state.Progress, map[uint32]int{}
	clear(s.passCounts)
	for _, group := range s.state.Map.PlacementGroups {
		expected[group.Prefix] = len(group.Members)
	}
	busySecondCount, previousCount := 0, 0
	for second := 1; second <= 600; second++ {
		s.runFor(time.Second)
		passCount := 0
		for _, count := range s.passCounts {
			passCount += count
		}
		require.InDelta(t, 3*256*second/600, passCount, 2*32, "second %d", second)
		if passCount > previousCount {
			busySecondCount, previousCount = busySecondCount+1, passCount
		}
	}
	require.Equal(t, 24, busySecondCount)
	require.Equal(t, expected, s.passCounts)
	require.Equal(t, progress, s.state.Progress)
}

func TestFillingDiskIsReconciledSooner(t *testing.T) {
	s := newSimulation(t, smallShape)
	s.runFor(2 * epochInterval)
	node := s.listStorage()[0]
	node.stats = &wire.StorageStats{DiskBytes: testCapacity * 9 / 10, FreeBytes: testCapacity / 10}
	s.runFor(5 * time.Second)
	require.Len(t, s.passCounts, len(s.listGroups(node)))
}

func TestDamageIsReconciledAfterALaterFenceAndSurvivesAnElection(t *testing.T) {
	s := newSimulation(t, smallShape)
	prefix, epoch := s.state.Map.PlacementGroups[7].Prefix, s.state.Map.Epoch
	s.listStorage()[0].damagedPrefix = []uint32{prefix, 0, 1 << 30}
	s.areFencesBlocked = true
	s.runFor(2 * time.Second)
	s.electLeader()
	s.runFor(2 * time.Second)
	require.Equal(t, 1, s.getStatus().PlacementGroups.Degraded)
	require.Greater(t, s.getNode(s.state.Map.PlacementGroups[7].Members[0]).orders[0].MinEpochFloor, epoch)
	s.areFencesBlocked = false
	s.settle()
	require.Equal(t, map[uint32]int{prefix: 3}, s.passCounts)
}

func TestFailedWriteIsReconciledUnlessAMemberHasStopped(t *testing.T) {
	for isStopped, expectedPassCount := range map[bool]int{false: 3, true: 0} {
		s := newSimulation(t, smallShape)
		group := s.state.Map.PlacementGroups[7]
		s.getNode(group.Members[0]).isSilent = isStopped
		require.NotEqual(t, wire.Role_ROLE_STORAGE, s.nodes[0].record.Role, "a storage node's report means a lost copy")
		s.nodes[0].damagedPrefix, s.nodes[0].damagedNodeIDs = []uint32{group.Prefix}, group.Members[:1]
		s.runFor(3 * suspectTimeout)
		require.Equal(t, expectedPassCount, s.passCounts[group.Prefix])
		s.getNode(group.Members[0]).isSilent = false
		s.settle()
		require.Equal(t, max(expectedPassCount, 1), s.passCounts[group.Prefix])
	}
}

func TestRequestedPassWaitsForEveryMemberAcrossADoubling(t *testing.T) {
	s := newSimulation(t, smallShape)
	slow := s.listStorage()[0]
	slow.isStalled = true
	floor := s.advanceEpoch()
	s.scheduler.RequestPass(floor)
	s.runFor(10 * time.Second)
	s.apply(&root.Command{Kind: &root.Command_DoublePlacementGroups{DoublePlacementGroups: &wire.Empty{}}})
	s.runFor(10 * time.Second)
	require.False(t, s.scheduler.IsPassComplete(floor))
	require.Len(t, slow.orders, 256)
	require.Empty(t, s.listStorage()[1].orders)
	slow.isStalled = false
	s.runUntil(3*time.Second, func() bool { return s.scheduler.IsPassComplete(floor) })
}

func TestMissingBodiesKeepPreviousMembers(t *testing.T) {
	s := newSimulation(t, smallShape)
	for _, node := range s.listStorage() {
		node.missingCount = 2
	}
	s.listStorage()[0].isSilent = true
	s.runFor(2 * testRepairDelay)
	status := s.getStatus()
	require.Equal(t, 128, status.PlacementGroups.Moving)
	require.EqualValues(t, 2*128, status.MissingBodyCount, "each body counts once, not once per member")
	hashes := s.scheduler.ListLosses(320).Missing.StorageIDs
	require.Len(t, hashes, 320)
	for _, node := range s.listStorage() {
		node.missingCount = 0
	}
	s.settle()
	require.Zero(t, s.getStatus().MissingBodyCount)
}
