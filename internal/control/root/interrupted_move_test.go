package root

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestRepeatedRouteRepairKeepsTheMoveThatItInterrupted(t *testing.T) {
	move := &wire.MoveRecord{Number: 1, Span: &wire.Span{Start: []byte("a")}, SourceGroupId: 2, TargetGroupId: 3}
	state := NewState()
	state.Map.Epoch, state.Moves = 1, &MoveState{State: mustMarshal(move)}
	for range 2 {
		var refusals []error
		state, refusals = state.Apply(&Entry{FeatureLevel: release.FeatureLevel2, Commands: []*Command{{Kind: &Command_RaiseGeneration{}}}})
		pending := &wire.MoveRecord{}
		require.NoError(t, errors.Join(errors.Join(refusals...), pending.UnmarshalVT(state.Moves.State)))
		require.True(t, pending.IsRepairPending())
		require.True(t, move.EqualVT(pending.InterruptedMove))
	}
}
