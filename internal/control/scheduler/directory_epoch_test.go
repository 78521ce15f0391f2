package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

func TestSnapshotsOfRunningNodesJoinInOneDomainAfterThoseStop(t *testing.T) {
	s := newSimulation(t, clusterShape{3, 3, 3, 256})
	snapshotEpoch := s.state.Map.Epoch
	for _, node := range s.listStorage() {
		node.stats.DirectoryEpoch = snapshotEpoch + 1
	}
	s.runFor(2 * time.Second)
	var commands []*root.Command
	for _, node := range s.listStorage()[:2] {
		node.isSilent = true
		s.runUntil(time.Minute, func() bool { return s.getState(node) != wire.NodeState_NODE_STATE_UP })
		record := node.record.CloneVT()
		record.Address, record.Incarnation = "copy", record.Incarnation+1
		commands = append(commands, &root.Command{Kind: &root.Command_RegisterNode{RegisterNode: record}, DirectoryEpoch: snapshotEpoch})
	}
	_, results := s.state.Apply(&root.Entry{Commands: commands})
	require.NoError(t, results[0])
	require.ErrorContains(t, results[1], "copy of the cluster")
}
