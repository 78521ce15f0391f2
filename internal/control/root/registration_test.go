package root

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestOutdatedRegistrationInTheSameEntryIsRefused(t *testing.T) {
	f := newFixture(t)
	replacedEpoch := f.getState().Map.Nodes[11].RegisteredEpoch
	newCommand := func(incarnation uint64) *Command {
		return &Command{Kind: newRegistration(11, incarnation), ReplacedEpoch: &replacedEpoch}
	}
	results := f.applyEntry(newCommand(3), newCommand(2), newCommand(3))
	require.NoError(t, results[0])
	require.ErrorContains(t, results[1], "replaced_epoch")
	require.NoError(t, results[2], "a repetition succeeds")
	require.EqualValues(t, 3, f.getState().Map.Nodes[11].Incarnation)
}

func TestOldDirectoriesJoinAtNewAddressesInOneDomainAtATime(t *testing.T) {
	f := newFixture(t)
	for _, nodeID := range []uint32{11, 12, 13} {
		f.register(nodeID, 2)
	}
	floor, incarnation := f.fence(), uint64(2)
	f.reportDone(f.getPlacementGroup(0).Prefix, floor, 11, 12, 13)
	registerNode := func(nodeID uint32, address string, directoryEpoch uint64) error {
		incarnation++
		registration := newRegistration(nodeID, incarnation)
		registration.RegisterNode.Address = address
		return f.applyEntry(&Command{Kind: registration, DirectoryEpoch: directoryEpoch})[0]
	}
	require.NoError(t, registerNode(11, "copy", floor-1))
	require.ErrorContains(t, registerNode(12, "copy", floor-1), "copy of the cluster")
	require.ErrorContains(t, registerNode(14, "copy", 1), "copy of the cluster", "it is no member, and missed its registration")

	require.NoError(t, registerNode(11, "original", floor-1), "the same domain")
	require.NoError(t, registerNode(12, "", floor-1), "an old directory at the same address")
	require.NoError(t, registerNode(12, "moved", floor), "a current directory")
	require.NoError(t, registerNode(12, "moved again", floor), "a current directory whose last process saved nothing")
	require.NoError(t, registerNode(12, "empty", 0), "an empty directory")

	require.Error(t, registerNode(13, "restored", floor-1))
	f.clockMs += movePeriod.Milliseconds() + 1
	require.NoError(t, registerNode(13, "restored", floor-1))
}

func TestStorageNodesMoveInOneDomainAtATimeUnlessAllowed(t *testing.T) {
	f, incarnation := newFixture(t), uint64(1)
	f.featureLevel = release.FeatureLevel3
	currentEpoch := f.fence()
	registerNode := func(nodeID uint32, address string, directoryEpoch uint64) error {
		incarnation++
		registration := newRegistration(nodeID, incarnation)
		registration.RegisterNode.Address = address
		return f.applyEntry(&Command{Kind: registration, DirectoryEpoch: directoryEpoch})[0]
	}
	allowMove := func(nodeIDs ...uint32) {
		f.apply(&Command_UpdateNodes{&UpdateNodes{NodeIds: nodeIDs, AllowsMove: true}})
	}
	require.NoError(t, registerNode(11, "copy", currentEpoch))
	require.ErrorContains(t, registerNode(12, "copy", currentEpoch), "certkv node allow-move")
	require.ErrorContains(t, registerNode(12, "copy", 0), "copy of the cluster", "an empty directory")
	require.NoError(t, registerNode(11, "original", currentEpoch), "the same domain")
	require.NoError(t, registerNode(12, "", 0), "the same address")
	require.NoError(t, registerNode(16, "first", 0), "a new node")
	controlNode := &wire.Node{Id: 1, Role: wire.Role_ROLE_CONTROL, Domain: "1", Address: "moved", Incarnation: 1}
	f.apply(&Command_RegisterNode{controlNode})

	allowMove(12, 13, 14)
	require.NoError(t, registerNode(12, "moved", currentEpoch))
	require.NoError(t, registerNode(13, "moved", currentEpoch))
	require.Error(t, registerNode(12, "copy", currentEpoch), "a permission covers one move")
	require.Error(t, registerNode(15, "moved", currentEpoch), "a node without permission")
	require.NoError(t, registerNode(11, "moved", currentEpoch), "a permitted move excludes no other")

	f.clockMs += movePeriod.Milliseconds() + 1
	require.NoError(t, registerNode(15, "moved", currentEpoch))
	require.Error(t, registerNode(14, "copy", currentEpoch), "the permission has expired")
}

func TestMovesAreUnlimitedOnlyUntilARollbackIsAccepted(t *testing.T) {
	f := newFixture(t)
	f.branchID, f.featureLevel = 1, release.FeatureLevel3
	registerMovedNodes := func(nodeIDs ...uint32) {
		for _, nodeID := range nodeIDs {
			registration := newRegistration(nodeID, 2)
			registration.RegisterNode.Address = "moved"
			f.apply(registration)
		}
	}
	f.apply(&Command_CheckHistory{&CheckHistory{NodeId: 11, Point: &wire.HistoryPoint{Epoch: 1000, BranchId: 2}}})
	registerMovedNodes(11, 12)
	f.clockMs += movePeriod.Milliseconds() + 1
	acceptance := &Command{Kind: &Command_RecordLoss{&RecordLoss{IsRootLossAccepted: true}}}
	require.ErrorContains(t, f.applyEntry(acceptance)[0], "certkv node allow-move", "they may belong to a copy")
	f.apply(&Command_RecordLoss{&RecordLoss{NodeIds: []uint32{1}, IsRootLossAccepted: true}})
	require.Error(t, f.getState().Map.CheckHistory(), "a declared loss approves no move")
	f.apply(&Command_UpdateNodes{&UpdateNodes{NodeIds: []uint32{11, 12}, AllowsMove: true}})
	f.apply(&Command_RecordLoss{&RecordLoss{IsRootLossAccepted: true}})
	require.Equal(t, "moved", f.getState().Map.Nodes[12].Address)

	registerCopy := func(nodeID uint32) error {
		registration := newRegistration(nodeID, 3)
		registration.RegisterNode.Address = "copy"
		return f.applyEntry(&Command{Kind: registration})[0]
	}
	require.NoError(t, registerCopy(11), "the first domain")
	require.ErrorContains(t, registerCopy(12), "certkv node allow-move", "a node that moved before the acceptance")
	require.ErrorContains(t, registerCopy(13), "certkv node allow-move", "a node that has not moved")
}
