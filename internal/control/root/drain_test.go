package root

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDrainIsCheckedAgainstEarlierDrains(t *testing.T) {
	entry := &Entry{}
	for _, nodeID := range []uint32{11, 12, 13} {
		update := &UpdateNodes{NodeIds: []uint32{nodeID}, IsDraining: new(true), IsDrainChecked: true}
		entry.Commands = append(entry.Commands, &Command{Kind: &Command_UpdateNodes{update}})
	}
	after, results := newFixture(t).getState().Apply(entry)
	require.NoError(t, results[1])
	require.ErrorContains(t, results[2], "expected 3 domains")
	require.False(t, after.Map.Nodes[13].IsDraining)
}
