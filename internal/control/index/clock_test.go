package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/rpc"
	"github.com/corvane/certkv/internal/wire"
)

func TestDisputedTimeRefusesOnlyTheRequestsThatDependOnIt(t *testing.T) {
	h := newHarness(t)
	replica, acknowledged := h.replicas[firstGroup], h.newExpiringPut("short", 2*time.Second)
	h.commitAll([]*wire.Write{h.newExpiringPut("long", time.Hour), h.newPut("permanent", ""), acknowledged})
	replica.clockOffset, replica.clockSpread = -time.Hour, time.Hour
	h.advanceClock(4 * time.Second)

	require.Equal(t, []uint32{0}, h.startLookup(firstGroup, "short").waitForResponse().UnownedIndexes)
	list := startCall(h, h.service.ListKeys, &wire.ListKeysRequest{GroupId: firstGroup, Start: makeKey(""), Limit: 10})
	require.Equal(t, rpc.CodeUnavailable, rpc.Classify(list.waitForError()).Code)
	require.Nil(t, list.response)
	require.NotNil(t, h.getHead(firstGroup, "long"))

	newReplacement := func(name string) *wire.Write {
		write := h.newPut(name, "new")
		write.Condition = &wire.Condition{MustExist: true}
		return write
	}
	refused := h.newExpiringPut("new", time.Minute)
	h.requireStatus(deadlineExceeded, firstGroup, refused)
	h.requireStatus(deadlineExceeded, firstGroup, newReplacement("short"))
	idempotent := newReplacement("permanent")
	idempotent.RetentionMs, idempotent.DeadlineMs = 2000, h.getElapsedMs()+100
	version := h.requireStatus(committed, firstGroup, idempotent).Version
	h.requireStatus(committed, firstGroup, acknowledged)

	replica.clockOffset, replica.clockSpread = 0, maxClockSkewMs*time.Millisecond
	require.Nil(t, h.getHead(firstGroup, "short"))
	h.requireStatus(committed, firstGroup, refused)
	require.Equal(t, version, h.requireStatus(committed, firstGroup, idempotent).Version)
}
