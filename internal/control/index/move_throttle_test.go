package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
)

func TestMoveCatchesUpWithAWriterThatIsFasterThanTheCopy(t *testing.T) {
	h := newHarness(t)
	move := h.beginMove(1, firstGroup, secondGroup, "a", "b")
	commit := &future[wire.CommitResponse]{isDone: true}
	// The client could write two chunks of changes in the time in which one is copied.
	runClient := func() {
		for range 8 {
			if commit.isDone {
				require.NoError(t, commit.err)
				writes := make([]*wire.Write, state.MaxChunkKeyCount/4)
				for index := range writes {
					writes[index] = h.newPut("a", "value")
				}
				commit = h.startCommit(firstGroup, writes...)
			}
			h.advanceClock(5 * time.Millisecond)
		}
	}
	runClient()
	for chunkCount := 0; !move.copyChunk().IsCaughtUp; chunkCount++ {
		require.Less(t, chunkCount, 8)
		runClient()
		outside := h.startCommit(firstGroup, h.newPut("outside", "value"))
		h.advanceClock(maxThrottleDelay / 8)
		require.True(t, outside.isDone)
	}
	require.NoError(t, commit.waitForError())
}
