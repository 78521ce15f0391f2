package index

import (
	"testing"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestSupersededRetryIsRefusedAfterAMove(t *testing.T) {
	h := newHarness(t)
	newAttempt := func(isRetry bool) *wire.Write {
		write := h.newPut("key", "first")
		write.ContentId, write.IsClientRetry = []byte("0123456789abcdef"), isRetry
		return write
	}
	move := h.beginMove(1, firstGroup, secondGroup, "a", "z")
	move.copyChunk()
	h.commitAll([]*wire.Write{newAttempt(false), newAttempt(true), newAttempt(true)})
	move.finish()
	h.advanceClock(2 * time.Minute)
	h.requireStatus(committed, secondGroup, h.newDelete("key"))
	h.requireStatus(wire.WriteStatus_WRITE_STATUS_SUPERSEDED, secondGroup, newAttempt(true))
	for range 2 { // Each committed retry may have a delayed first attempt.
		delayed := newAttempt(false)
		h.requireStatus(wire.WriteStatus_WRITE_STATUS_SUPERSEDED, secondGroup, delayed)
		h.requireStatus(wire.WriteStatus_WRITE_STATUS_SUPERSEDED, secondGroup, delayed) // as its gateway may send it again
	}
	h.requireStatus(committed, secondGroup, newAttempt(false))
}

func TestRetriesRefuseFewLaterCallsAndOnlyForALimitedTime(t *testing.T) {
	h := newHarness(t)
	newAttempt := func(isRetry bool) *wire.Write {
		write := h.newDelete("key")
		write.ContentId, write.IsClientRetry = []byte("0123456789abcdef"), isRetry
		return write
	}
	requireRefusals := func(count int) {
		h.commitAll([]*wire.Write{h.newPut("key", "later")})
		for range count {
			h.requireStatus(wire.WriteStatus_WRITE_STATUS_SUPERSEDED, firstGroup, newAttempt(false))
		}
		h.requireStatus(committed, firstGroup, newAttempt(false))
	}
	for range 5 {
		h.requireStatus(committed, firstGroup, newAttempt(true))
	}
	requireRefusals(2)

	h.requireStatus(committed, firstGroup, newAttempt(true))
	for range 2 {
		h.advanceClock(80 * time.Second)
		h.requireStatus(committed, firstGroup, newAttempt(false))
	}
	requireRefusals(0)
}

func TestPendingAttemptIsRefusedAfterItsRangeReturnsToAGroupThatHadNoLeader(t *testing.T) {
	h := newHarness(t)
	newAttempt := func(isRetry bool) *wire.Write {
		write := h.newDelete("key")
		write.ContentId, write.IsClientRetry = []byte("0123456789abcdef"), isRetry
		return write
	}
	h.commitAll([]*wire.Write{newAttempt(true), h.newPut("key", "later")})
	h.requireStatus(wire.WriteStatus_WRITE_STATUS_SUPERSEDED, firstGroup, newAttempt(false))
	h.beginMove(1, firstGroup, secondGroup, "a", "z").finish()
	h.requireStatus(committed, secondGroup, h.newDelete("key"))
	h.requireStatus(committed, secondGroup, newAttempt(true))
	h.requireStatus(committed, secondGroup, h.newPut("key", "later"))
	h.stopLeader(20 * time.Second)
	h.beginMove(2, secondGroup, firstGroup, "a", "z").finish()
	for range 2 { // The first move also brought back the count that was used before it.
		h.requireStatus(wire.WriteStatus_WRITE_STATUS_SUPERSEDED, firstGroup, newAttempt(false))
	}
	h.requireStatus(committed, firstGroup, newAttempt(false))
}
