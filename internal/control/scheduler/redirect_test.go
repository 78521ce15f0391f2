package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

// restartTwoNodesFirst leaves every placement group with an unfinished move to the first two storage nodes.
func (s *simulation) restartTwoNodesFirst() []*simulatedNode {
	nodes := s.listStorage()
	for _, node := range nodes {
		node.isSilent, node.isStalled = true, true
	}
	s.runFor(busyStartTimeout)
	s.restart(nodes[0])
	s.restart(nodes[1])
	s.runFor(3 * time.Second)
	require.Greater(s.t, len(s.listGroups(nodes[0])), len(s.state.Progress)/2)
	return nodes
}

func TestGroupsReturnToTheirMembersAfterAnOutage(t *testing.T) {
	s := newSimulation(t, defaultShape)
	for _, node := range s.restartTwoNodesFirst()[2:] {
		s.restart(node)
	}
	s.runFor(2 * domainReturnPeriod)
	unfinishedCount := 0
	for _, progress := range s.state.Progress {
		for _, floor := range progress.ReconciledFloors {
			if floor == 0 {
				unfinishedCount++
			}
		}
	}
	require.Less(t, unfinishedCount, len(s.state.Progress)/10)
	s.setStalled(false)
	s.settle()
	s.requireBalanced(s.listStorage())
}

func TestOverloadedSuccessorsShareTheirGroupsWithAnyNodesThatReturn(t *testing.T) {
	s := newSimulation(t, defaultShape)
	nodes := s.restartTwoNodesFirst()
	for _, node := range nodes[2:30] {
		node.isStalled = false
		s.restart(node)
	}
	s.runFor(time.Minute)
	require.Less(t, len(s.listGroups(nodes[0])), len(s.state.Progress)/3)
}

func TestRepairDoesNotReturnToANodeWithAnEmptyDisk(t *testing.T) {
	s := newSimulation(t, smallShape)
	s.setUsedPercent(10)
	s.setStalled(true)
	emptied := s.listStorage()[0]
	emptied.isSilent = true
	s.runFor(2 * testRepairDelay)
	emptied.stats = &wire.StorageStats{FreeBytes: testCapacity}
	s.restart(emptied)
	s.runFor(5 * time.Second)
	for _, index := range s.listGroups(emptied) {
		require.Contains(t, s.state.Progress[index].ReconciledFloors, uint64(0), "only rebalancing gives it a group")
	}
}

func TestFullMemberThatCannotReconcileDoesNotBlockADrain(t *testing.T) {
	s := newSimulation(t, smallShape)
	full, drained := s.listStorage()[0], s.listStorage()[1]
	full.isStalled = true
	s.updateNode(drained, &root.UpdateNodes{IsDraining: new(true)})
	s.runFor(5 * time.Second)
	full.stats = &wire.StorageStats{DiskBytes: testCapacity}
	s.settle()
	require.Empty(t, s.listGroups(full))
	require.Empty(t, s.listGroups(drained))
}
