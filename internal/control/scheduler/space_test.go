package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

func buildStorageStats(usedPercent uint64) *wire.StorageStats {
	usedBytes := testCapacity * usedPercent / 100
	return &wire.StorageStats{BodyBytes: usedBytes, DiskBytes: usedBytes, FreeBytes: testCapacity - usedBytes}
}

func (s *simulation) setUsedPercent(usedPercent uint64) {
	for _, node := range s.listStorage() {
		node.stats = buildStorageStats(usedPercent)
	}
}

func TestMovesOffFullNodesFitTheirDestinations(t *testing.T) {
	s := newSimulation(t, smallShape)
	nodes := s.listStorage()
	s.setStalled(true)
	s.setUsedPercent(85)
	s.runFor(2 * time.Second)
	for _, node := range nodes[:3] {
		node.stats = buildStorageStats(100)
	}
	s.runFor(time.Minute)
	require.NotZero(t, s.movedCopyCount)
	for _, node := range nodes[3:] {
		require.Less(t, len(s.listGroups(node))*85/128, 98, "128 groups take 85% of a node")
	}
}

func TestDrainUsesFillingNodesButDoesNotFillThem(t *testing.T) {
	for usedPercent, isDrained := range map[uint64]bool{89: true, 94: false} {
		s := newSimulation(t, smallShape)
		s.setUsedPercent(usedPercent)
		s.runFor(2 * time.Second)
		drained := s.listStorage()[0]
		s.updateNode(drained, &root.UpdateNodes{IsDraining: new(true)})
		s.runFor(5 * time.Minute)
		require.Equal(t, isDrained, len(s.listGroups(drained)) == 0, "usedPercent=%d", usedPercent)
	}
}

func TestUnfinishedMovesDoNotPreventAReliefThatFits(t *testing.T) {
	s := newSimulation(t, smallShape)
	s.setStalled(true)
	s.setUsedPercent(10)
	for _, node := range s.listStorage()[:4] {
		node.stats.FreeBytes = 0
	}
	s.runFor(10 * time.Second)
	require.Zero(t, s.getStatus().PlacementGroups.Unwritable)
}

func TestFillingNodeIsAuditedAgainAsItsFreeSpaceFalls(t *testing.T) {
	s := newSimulation(t, smallShape)
	node := s.listStorage()[0]
	for _, usedPercent := range []uint64{85, 92, 96} {
		s.runFor(2 * epochInterval)
		clear(s.passCounts)
		node.stats = buildStorageStats(usedPercent)
		s.runFor(5 * time.Second)
		require.Len(t, s.passCounts, len(s.listGroups(node)), "used_percent=%d", usedPercent)
	}
}

func TestNodeWithTheSpaceThatCompactionKeepsFreeIsNotFull(t *testing.T) {
	for _, capacityBytes := range []uint64{128 << 20, 400 << 20, 1 << 30, testCapacity} {
		usableBytes := capacityBytes / 8 * 7
		stats := &wire.StorageStats{DiskBytes: usableBytes / 100 * 91, FreeBytes: usableBytes / 100 * 9}
		require.False(t, (&observedNode{Node: &wire.Node{CapacityBytes: capacityBytes}, storage: stats}).isFull())
	}
}

func TestNodeThatPutsFillIsCollectedWithoutWaitingForTheNextFence(t *testing.T) {
	s := newSimulation(t, smallShape)
	node := s.listStorage()[0]
	getAuditFloor := func() uint64 { return s.scheduler.nodesByID[node.record.Id].auditFloor }
	node.stats = &wire.StorageStats{DiskBytes: 1 << 40, FreeBytes: 1 << 36}
	s.runFor(5 * time.Second)
	for range 5 {
		epoch := s.state.Map.Epoch
		node.stats.PutBytes += 1 << 37
		s.runUntil(3*time.Second, func() bool { return getAuditFloor() > epoch && s.state.Map.EpochFloor >= getAuditFloor() })
	}
	floor := getAuditFloor()
	s.runFor(30 * time.Second)
	require.Equal(t, floor, getAuditFloor(), "a node without new puts has no new garbage")
}
