package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
)

// A head that stayed would be served again once its span moves back, even after a delete of its key.
func TestPurgeRemovesTheHeadsThatItsLeaderHasLost(t *testing.T) {
	h := newHarness(t)
	h.putKeys("kept", "lost", "zzz")
	span := h.beginMove(1, firstGroup, secondGroup, "l", "zz").span
	for _, phase := range []wire.MovePhase{state.PhaseFrozen, state.PhaseReleased} {
		h.overwriteLeaderHead("lost", nil)
		call(h, h.service.StepMove, &wire.StepMoveRequest{GroupId: firstGroup, Number: 1, Span: span, Phase: phase})
	}
	h.advanceClock(time.Second)
	require.Equal(t, state.PhasePurged, h.getMove(firstGroup).Phase)

	follower := h.buildFollower()
	require.Empty(t, readStoredHead(t, follower, "lost"))
	require.NotEmpty(t, readStoredHead(t, follower, "kept"))
	require.NotEmpty(t, readStoredHead(t, follower, "zzz"))
	require.EqualValues(t, 2, follower.GetSummary().KeyCount)
}
