package root

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
)

func TestFeatureLevelRisesOnlyWhenEveryNodeSupportsIt(t *testing.T) {
	state, incarnation := NewState(), uint64(0)
	state.Map.Settings, state.Map.Nodes = &wire.Settings{}, map[uint32]*wire.Node{}
	applyCommand := func(command *Command) error {
		var results []error
		state, results = state.Apply(&Entry{Commands: []*Command{command}})
		return results[0]
	}
	registerNode := func(nodeID, level uint32) error {
		incarnation++
		node := &wire.Node{Id: nodeID, Role: wire.Role_ROLE_GATEWAY, Incarnation: incarnation, Release: "v9", MaxFeatureLevel: level}
		return applyCommand(&Command{Kind: &Command_RegisterNode{RegisterNode: node}})
	}
	for _, step := range []struct{ nodeID, level, expectedLevel uint32 }{
		{1, 1, 1}, {2, 1, 1}, {1, 2, 1},
		{1, 1, 1}, // An upgrade can be undone until the last node has it.
		{2, 2, 1}, {1, 3, 2},
	} {
		require.NoError(t, registerNode(step.nodeID, step.level))
		require.Equal(t, step.expectedLevel, state.Map.Settings.FeatureLevel, "%+v", step)
	}
	require.ErrorContains(t, registerNode(2, 1), `the cluster has feature level 2, and release "v9" supports only 1`)
	require.ErrorContains(t, registerNode(3, 1), "feature level 2")

	dead := &SetNodeState{NodeId: 2, Incarnation: state.Map.Nodes[2].Incarnation, State: wire.NodeState_NODE_STATE_DEAD}
	require.NoError(t, applyCommand(&Command{Kind: &Command_SetNodeState{SetNodeState: dead}}))
	require.EqualValues(t, 2, state.Map.Settings.FeatureLevel)
	require.NoError(t, applyCommand(&Command{Kind: &Command_RemoveNode{RemoveNode: &RemoveNode{NodeId: 2}}}))
	require.EqualValues(t, 3, state.Map.Settings.FeatureLevel)
}

func TestOnlyAnEntrySelectsTheBehaviorOfAFeatureLevel(t *testing.T) {
	state := NewState()
	state.Map.Settings = &wire.Settings{FeatureLevel: release.FeatureLevel2}
	state, _ = state.Apply(&Entry{})
	require.False(t, state.HasFeatureLevel(release.FeatureLevel2))
	state.Map.Settings.FeatureLevel = 1 // Old data has this level until every node has registered.
	state, _ = state.Apply(&Entry{FeatureLevel: state.Map.GetEntryFeatureLevel()})
	state, _ = state.Apply(&Entry{})
	require.True(t, state.HasFeatureLevel(release.FeatureLevel2))

	_, err := decodeEntry(consensus.Entry{Data: mustMarshal(&Entry{FeatureLevel: release.MaxFeatureLevel + 1})})
	require.ErrorIs(t, err, errors.ErrUnsupported)
}
