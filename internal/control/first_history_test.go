package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

func TestEntryThatStartsTheHistoryOfStoredDataPausesCollection(t *testing.T) {
	state := root.NewState()
	p := &proposer{getClockMs: func() int64 { return 0 }, getState: func() *root.State { return state }}
	require.Empty(t, p.buildEntry(nil).Commands, "a new cluster has no bodies")
	state.Map.PlacementGroups = []*wire.PlacementGroup{{}}
	commands := p.buildEntry(nil).Commands
	require.Len(t, commands, 1)
	require.True(t, commands[0].GetUpdateSettings().GetIsCollectionPaused())
	state.Map.History = &wire.History{}
	require.Empty(t, p.buildEntry(nil).Commands)
}
