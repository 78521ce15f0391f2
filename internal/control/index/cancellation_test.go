package index

import (
	"testing"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func newCancellation(write *wire.Write) *wire.Write {
	return &wire.Write{Key: write.Key, RequestId: write.RequestId, CanceledDeadlineMs: write.DeadlineMs}
}

func TestCanceledAttemptIsRefusedAfterItsRangeReturns(t *testing.T) {
	h := newHarness(t)
	delayed := h.newPut("key", "value")
	h.beginMove(1, firstGroup, secondGroup, "a", "z").finish()
	h.requireStatus(wire.WriteStatus_WRITE_STATUS_CANCELED, firstGroup, newCancellation(delayed))
	h.restart(firstGroup)
	h.beginMove(2, secondGroup, firstGroup, "a", "z").finish()
	h.requireStatus(deadlineExceeded, firstGroup, delayed)
	delayed.DeadlineMs++
	h.requireStatus(committed, firstGroup, delayed)
}

func TestAttemptThatMayHaveBeenExecutedIsNotCanceled(t *testing.T) {
	h := newHarness(t)
	write := h.newPut("key", "value")
	h.requireStatus(committed, firstGroup, write)
	h.beginMove(1, firstGroup, secondGroup, "a", "z").finish()
	h.requireStatus(committed, firstGroup, newCancellation(write))
	h.advanceClock(time.Minute) // The result expires.
	h.requireStatus(deadlineExceeded, firstGroup, newCancellation(write))
}
