package root

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestReconciledLeaverThatIsDownStaysAPreviousMember(t *testing.T) {
	f := newFixture(t)
	prefix := f.getPlacementGroup(0).Prefix
	f.setMembers(0, 11, 12, 14)
	f.setMembers(0, 11, 12, 15)
	f.setNodeState(13, wire.NodeState_NODE_STATE_SUSPECT)
	floor := f.fence()
	state := f.getState()
	reportDone := func(nodeID uint32) []uint32 {
		report := &ReportDone{NodeId: nodeID, Incarnation: 1, Prefixes: []uint32{prefix}, Floors: []uint64{floor}}
		state, _ = state.Apply(&Entry{FeatureLevel: release.FeatureLevel2, Commands: []*Command{{Kind: &Command_ReportDone{report}}}})
		return state.Map.PlacementGroups[0].PreviousMembers
	}
	reportDone(11)
	require.ElementsMatch(t, []uint32{13, 14}, reportDone(12))
	require.Empty(t, reportDone(15))
}
