package incarnation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestRegistrationInAnotherHistoryRetiresNoIncarnation(t *testing.T) {
	var retired retiredSet
	observeRegistration := func(branchID, epoch, incarnation uint64) *wire.Node {
		node := &wire.Node{Id: 1, Incarnation: incarnation, RegisteredEpoch: epoch}
		history := &wire.History{Branches: []*wire.Branch{{Id: branchID, StartEpoch: 1}}}
		retired.observeMap(&clustermap.Map{Epoch: epoch, History: history, Nodes: map[uint32]*wire.Node{1: node}})
		return node
	}
	const restoredBranchID, newestBranchID, running = 1, 2, 7
	observeRegistration(restoredBranchID, 10, running)
	require.NoError(t, retired.checkIncarnation(observeRegistration(newestBranchID, 20, 6), running))
	observeRegistration(newestBranchID, 21, running)
	require.Error(t, retired.checkIncarnation(observeRegistration(newestBranchID, 22, 8), running))
}
