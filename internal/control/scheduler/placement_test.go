package scheduler

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

func TestFirstPlacementIsBalancedAndSpread(t *testing.T) {
	for _, shape := range []clusterShape{{3, 3, 3, 256}, {4, 4, 4, 256}, {6, 6, 6, 256}, {3, 3, 60, 1024}, defaultShape, {16, 6, 100, 2048}} {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			s := newSimulation(t, shape)
			s.requireBalanced(s.listStorage())
			require.Zero(t, s.movedCopyCount)
			require.Empty(t, s.passCounts, "a new cluster has nothing to reconcile")
			for _, node := range s.listStorage() {
				peers := map[uint32]bool{}
				for _, index := range s.listGroups(node) {
					for _, member := range s.state.Map.PlacementGroups[index].Members {
						peers[member] = true
					}
				}
				require.GreaterOrEqual(t, len(peers), shape.storageCount/2)
			}
		})
	}
}

func TestFirstPlacementWaitsForDomainsAndPause(t *testing.T) {
	s := newUnplacedSimulation(t, clusterShape{3, 3, 0, 256})
	s.addStorage(0, testCapacity)
	s.addStorage(0, testCapacity)
	s.addStorage(1, testCapacity)
	s.runFor(time.Minute)
	for range 5 {
		s.addStorage(2, testCapacity)
		s.runFor(2 * time.Second)
		require.Empty(t, s.state.Progress)
	}
	s.runFor(2 * time.Second)
	require.Len(t, s.state.Progress, 256)
}

func TestPlacementFollowsCapacity(t *testing.T) {
	s := newUnplacedSimulation(t, clusterShape{6, 6, 30, 1024})
	for index := range 30 {
		s.addStorage(index%6, testCapacity*uint64(1+index%4))
	}
	s.settle()
	s.requireBalanced(s.listStorage())
}

func TestLargeDomainHoldsOneCopyOfEachGroup(t *testing.T) {
	s := newUnplacedSimulation(t, clusterShape{4, 4, 13, 1024})
	for index := range 13 {
		s.addStorage(min(index, 3), testCapacity)
	}
	s.settle()
	for index, node := range s.listStorage() {
		expected := 1024.0 / 10
		if index < 3 {
			expected = 2 * 1024.0 / 3
		}
		require.InEpsilon(t, expected, len(s.listGroups(node)), 0.1)
	}
	require.Zero(t, s.movedCopyCount)
}

func TestJoiningMovesCloseToTheMinimum(t *testing.T) {
	for _, test := range []struct {
		shape   clusterShape
		domains []int
	}{
		{defaultShape, []int{0}},
		{defaultShape, slices.Repeat([]int{0, 1, 2, 3, 4, 5}, 5)},
		{clusterShape{6, 6, 6, 256}, []int{0}},
		{clusterShape{3, 3, 3, 256}, []int{3, 4, 5}},
		{clusterShape{3, 3, 9, 256}, []int{0, 1, 2}},
	} {
		s := newSimulation(t, test.shape)
		for _, domain := range test.domains {
			s.addStorage(domain, testCapacity)
		}
		s.runFor(time.Second)
		minimum := 3 * test.shape.placementGroupCount * len(test.domains) / len(s.listStorage())
		require.LessOrEqual(t, s.movedCopyCount, minimum/2, "moves start in limited numbers")
		s.settle()
		s.requireBalanced(s.listStorage())
		t.Logf("shape %v: moved %d copies; an exact balance needs %d", test.shape, s.movedCopyCount, minimum)
		require.LessOrEqual(t, s.movedCopyCount, minimum*11/10)
	}
}

func TestDeadNodeIsRebuiltOnManyDestinationsAfterTheDelay(t *testing.T) {
	s := newSimulation(t, defaultShape)
	dead := s.listStorage()[0]
	indexes, before := s.listGroups(dead), s.state.Map
	dead.isSilent = true
	require.Less(t, s.runUntil(time.Minute, func() bool { return s.getState(dead) == wire.NodeState_NODE_STATE_SUSPECT }), 3*time.Second)
	require.Equal(t, len(indexes), s.getStatus().PlacementGroups.Degraded)
	s.runFor(testRepairDelay - time.Second)
	require.Zero(t, s.movedCopyCount)
	s.runFor(2 * time.Second)
	destinations := map[uint32]int{}
	for _, index := range indexes {
		group := s.state.Map.PlacementGroups[index]
		require.Equal(t, []uint32{dead.record.Id}, group.PreviousMembers)
		destinations[excludeNodes(group.Members, before.PlacementGroups[index].Members)[0]]++
	}
	require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(destinations))), 2)
	s.settle()
	s.requireBalanced(s.listStorage()[1:])
	require.LessOrEqual(t, s.movedCopyCount, len(indexes)*11/10)
}

func TestLogGrowthIsIndependentOfBodyCount(t *testing.T) {
	measureLogBytes := func(bodyCount uint64) int {
		s := newSimulation(t, defaultShape)
		for _, node := range s.listStorage() {
			node.stats.BodyCount, node.stats.RepairBacklogBodies = bodyCount, bodyCount
		}
		s.listStorage()[0].isSilent, s.logBytes = true, 0
		groupCount := len(s.listGroups(s.listStorage()[0]))
		s.settle()
		require.Less(t, s.logBytes, 100*groupCount)
		return s.logBytes
	}
	require.Equal(t, measureLogBytes(3_000), measureLogBytes(300_000))
}

func TestGroupWithOneLiveMemberGetsAnotherAtOnce(t *testing.T) {
	s := newSimulation(t, clusterShape{6, 6, 6, 256})
	first, second := s.listStorage()[0], s.listStorage()[1]
	shared := slices.DeleteFunc(s.listGroups(first), func(index int) bool { return !slices.Contains(s.listGroups(second), index) })
	first.isSilent, second.isSilent = true, true
	s.runFor(3200 * time.Millisecond)
	require.Equal(t, wire.NodeState_NODE_STATE_SUSPECT, s.getState(second))
	require.Zero(t, s.getStatus().PlacementGroups.Unwritable)
	require.Equal(t, len(shared), s.movedCopyCount)

	s.runFor(testRepairDelay - 5*time.Second)
	for _, node := range s.listStorage() {
		node.isStalled = true
	}
	s.runFor(10 * time.Second)
	for _, node := range s.listStorage()[2:] {
		var copyCounts, twoCopyIndexes []int
		for _, order := range node.orders {
			index, _ := s.state.ResolvePrefix(order.Prefix)
			slot := slices.Index(s.state.Map.PlacementGroups[index].Members, node.record.Id)
			require.Equal(t, s.state.Progress[index].ReconciledFloors[slot] == 0, order.IsRepair, "only a new member has bodies to pull")
			copyCount := 2 // A member that only compares waits for the node's last copies.
			if order.IsRepair {
				copyCount = s.scheduler.getRepairRank(membership{index, slot})
			}
			if copyCounts = append(copyCounts, copyCount); copyCount == 2 {
				twoCopyIndexes = append(twoCopyIndexes, index)
			}
		}
		require.NotEmpty(t, copyCounts)
		require.IsNonDecreasing(t, copyCounts)
		require.IsIncreasing(t, twoCopyIndexes, "all members take the placement groups in one order")
	}
}

func TestReportsOfOtherMembersDoNotReorderThePassesAfterARestartOfAll(t *testing.T) {
	s := newSimulation(t, defaultShape)
	s.setStalled(true)
	for _, node := range s.listStorage() {
		s.restart(node)
	}
	for _, node := range s.listStorage()[1:4] {
		node.isStalled = false
	}
	s.runFor(20 * time.Second)
	var indexes []int
	for _, order := range s.listStorage()[0].orders {
		index, _ := s.state.ResolvePrefix(order.Prefix)
		indexes = append(indexes, index)
	}
	require.NotEmpty(t, indexes)
	require.IsIncreasing(t, indexes)
}

func TestBacklogIncludesThePassesThatHaveNotStarted(t *testing.T) {
	const groupBodyCount = 200_000
	s := newSimulation(t, defaultShape)
	lost, receiver := s.listStorage()[0], s.listStorage()[1]
	lostCount := len(s.listGroups(lost)) * groupBodyCount
	for _, node := range s.listStorage() {
		node.stats.BodyCount, node.isStalled = uint64(len(s.listGroups(node))*groupBodyCount), true
	}
	s.runFor(2 * time.Second)
	require.Zero(t, s.getStatus().Repair.BacklogBodies)

	lost.isSilent = true
	s.runFor(testRepairDelay + 10*time.Second)
	require.EqualValues(t, lostCount, s.getStatus().Repair.BacklogBodies)
	s.setStalled(false)
	receiver.isStalled = true
	s.runFor(10 * time.Second)
	require.Less(t, s.getStatus().Repair.BacklogBodies, uint64(lostCount/2))
}

func TestDrainEmptiesTheNode(t *testing.T) {
	s := newSimulation(t, defaultShape)
	drained := s.listStorage()[0]
	groupCount := len(s.listGroups(drained))
	s.updateNode(drained, &root.UpdateNodes{IsDraining: new(true)})
	s.runFor(time.Second)
	require.InDelta(t, groupCount/moveLimitDivisor, s.movedCopyCount, 1)
	s.settle()
	s.requireBalanced(s.listStorage()[1:])
	require.LessOrEqual(t, s.movedCopyCount, groupCount*11/10)
}

func TestFailedDiskIsReplacedWithoutDelay(t *testing.T) {
	s := newSimulation(t, defaultShape)
	failed := s.listStorage()[0]
	failed.stats.IsDiskFailed = true
	s.runFor(2 * time.Second)
	require.Equal(t, wire.NodeState_NODE_STATE_DEAD, s.getState(failed))
	require.Empty(t, s.listGroups(failed))
}

func TestFullDiskIsRelievedAndNotFilledAgain(t *testing.T) {
	s := newSimulation(t, defaultShape)
	full := s.listStorage()[0]
	groupCount := len(s.listGroups(full))
	full.stats = &wire.StorageStats{DiskBytes: testCapacity}
	s.runUntil(time.Minute, func() bool { return len(s.listGroups(full)) < groupCount })
	full.stats = &wire.StorageStats{DiskBytes: testCapacity * 9 / 10, FreeBytes: testCapacity / 10}
	s.runFor(time.Second)
	relievedCount := len(s.listGroups(full))
	s.settle()
	require.Len(t, s.listGroups(full), relievedCount)
}

func (s *simulation) countHolders() (count int) {
	for _, group := range s.state.Map.PlacementGroups {
		count += len(group.Members) + len(group.PreviousMembers)
	}
	return count
}

func TestRepeatedOutagesDuringARepairAddNoFurtherHolders(t *testing.T) {
	s := newSimulation(t, defaultShape)
	var holderCounts []int
	for outage := range 8 {
		for _, node := range s.listStorage() {
			isInFirstHalf := node.record.Domain < getDomainName(3)
			node.isStalled, node.isSilent = true, isInFirstHalf == (outage%2 == 0)
		}
		s.runFor(5 * testRepairDelay)
		holderCounts = append(holderCounts, s.countHolders())
	}
	require.Equal(t, slices.Repeat(holderCounts[1:2], 7), holderCounts[1:])
	for _, node := range s.listStorage() {
		node.isStalled, node.isSilent = false, false
	}
	s.settle()
}

func TestFullMembersDoNotFillEveryOtherNode(t *testing.T) {
	s := newSimulation(t, defaultShape)
	for _, node := range s.listStorage() {
		node.isStalled, node.stats = true, &wire.StorageStats{DiskBytes: testCapacity * 9 / 10, FreeBytes: testCapacity / 10}
	}
	for _, node := range s.listStorage() {
		node.stats = &wire.StorageStats{DiskBytes: testCapacity}
		s.runFor(2 * time.Second)
	}
	for _, group := range s.state.Map.PlacementGroups {
		require.LessOrEqual(t, len(group.PreviousMembers), maxPreviousCountForRelief+1)
	}
}

func TestRepairContinuesOnFillingNodesWhenItsDestinationIsFull(t *testing.T) {
	s := newSimulation(t, defaultShape)
	for _, node := range s.listStorage() {
		node.isStalled, node.stats = true, &wire.StorageStats{DiskBytes: testCapacity * 85 / 100, FreeBytes: testCapacity * 15 / 100}
	}
	dead := s.listStorage()[0]
	index := s.listGroups(dead)[0]
	getMembers := func() []uint32 { return s.state.Map.PlacementGroups[index].Members }
	slot := slices.Index(getMembers(), dead.record.Id)
	dead.isSilent = true
	s.runUntil(time.Hour, func() bool { return getMembers()[slot] != dead.record.Id })
	first := s.getNode(getMembers()[slot])
	fillingStats := first.stats
	first.stats = &wire.StorageStats{DiskBytes: testCapacity}
	s.runUntil(time.Minute, func() bool { return getMembers()[slot] != first.record.Id })

	// Two nodes that are full in turn must not keep exchanging the group, which would void the other members' reports.
	second := s.getNode(getMembers()[slot])
	first.stats, second.stats = fillingStats, first.stats
	s.runFor(time.Minute)
	require.Equal(t, second.record.Id, getMembers()[slot])
}

func TestThreeDomainsKeepADeadMemberUntilAReplacementJoins(t *testing.T) {
	s := newSimulation(t, clusterShape{3, 3, 3, 256})
	s.listStorage()[0].isSilent = true
	s.runFor(2 * testRepairDelay)
	require.Equal(t, 256, s.getStatus().PlacementGroups.Degraded)
	s.addStorage(0, testCapacity)
	s.settle()
	s.requireBalanced(s.listStorage()[1:])
}

// The state machine refuses members in one domain, and simulation.apply fails on any refusal.
func TestRandomFaultsConverge(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			s, random := newSimulation(t, clusterShape{6, 8, 18, 256}), rand.New(rand.NewPCG(seed, 0))
			for range 60 {
				switch node := s.nodes[random.IntN(len(s.nodes))]; random.IntN(7) {
				case 0, 1:
					node.isSilent = true
				case 2:
					node.isSilent = false
				case 3:
					s.restart(node)
				case 4:
					s.updateNode(node, &root.UpdateNodes{IsDraining: new(random.IntN(2) == 0), IsInMaintenance: new(random.IntN(2) == 0)})
				case 5:
					s.electLeader()
				case 6:
					s.areFencesBlocked = !s.areFencesBlocked
				}
				s.runFor(time.Duration(random.IntN(10_000)) * time.Millisecond)
			}
			s.areFencesBlocked = false
			for _, node := range s.nodes {
				node.isSilent = false
				s.updateNode(node, &root.UpdateNodes{IsDraining: new(false), IsInMaintenance: new(false)})
			}
			s.runFor(2 * time.Minute)
			s.settle()
			s.requireBalanced(s.listStorage())
			s.requireHealthyGroups()
		})
	}
}

var targetShape = clusterShape{domainCount: 6, controlCount: 30, storageCount: 1000, placementGroupCount: 16384}

// The benchmarks report the CPU seconds per simulated second of heartbeats, plans and applied entries.
func BenchmarkIdleLeader(b *testing.B) {
	s := newSimulation(b, targetShape)
	for b.Loop() {
		s.runFor(10 * time.Second)
	}
	b.ReportMetric(b.Elapsed().Seconds()/float64(10*b.N), "cores")
}

func BenchmarkDomainLoss(b *testing.B) {
	const duration = 20 * time.Second
	for range b.N {
		b.StopTimer()
		s := newSimulation(b, targetShape)
		for index, node := range s.listStorage() {
			node.isSilent = index%targetShape.domainCount == 0
		}
		s.runFor(silentDomainFactor * testRepairDelay)
		b.StartTimer()
		s.runFor(duration)
		require.Zero(b, s.getStatus().PlacementGroups.Degraded)
	}
	b.ReportMetric(b.Elapsed().Seconds()/duration.Seconds()/float64(b.N), "cores")
}

func BenchmarkScan(b *testing.B) {
	s := newSimulation(b, targetShape)
	for b.Loop() {
		s.scheduler.scan(s.now)
	}
}

func TestReturningNodeTakesItsGroupsBackGradually(t *testing.T) {
	s := newSimulation(t, defaultShape)
	node := s.listStorage()[0]
	node.isSilent = true
	s.runUntil(2*testRepairDelay, func() bool { return len(s.listGroups(node)) == 0 })
	s.settle()
	s.restart(node)
	node.isStalled = true
	s.runFor(3 * moveRampInterval)
	require.NotEmpty(t, s.listGroups(node))
	require.LessOrEqual(t, len(s.listGroups(node)), 4)
	node.isStalled = false
	s.settle()
	s.requireBalanced(s.listStorage())
}
