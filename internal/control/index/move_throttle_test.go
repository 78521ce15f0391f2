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

func TestThrottleRefusesOnlyTheSpansWritesThatHaveWaitedTooLong(t *testing.T) {
	h := newHarness(t)
	move := h.beginMove(1, firstGroup, secondGroup, "a", "b")
	move.copyChunk()
	commitBurst := func() {
		writes := make([]*wire.Write, 4*state.MaxChunkKeyCount)
		for index := range writes {
			writes[index] = h.newPut("a", "value")
		}
		h.commitAll(writes)
	}
	commitBurst()
	require.False(t, move.copyChunk().IsCaughtUp)
	commitBurst() // It uses the allowance of the next 7 chunks.
	commit := h.startCommit(firstGroup, h.newPut("outside", "value"), h.newPut("a-late", "value"), h.newPut("other", "value"))
	for range 3 {
		h.advanceClock(maxThrottleDelay / 2)
		require.False(t, move.copyChunk().IsCaughtUp)
	}
	var statuses []wire.WriteStatus
	for _, result := range commit.waitForResponse().Results {
		statuses = append(statuses, result.Status)
	}
	const committed = wire.WriteStatus_WRITE_STATUS_COMMITTED
	require.Equal(t, []wire.WriteStatus{committed, wire.WriteStatus_WRITE_STATUS_NOT_OWNED, committed}, statuses)
	require.Nil(t, h.getHead(firstGroup, "a-late"))
}
