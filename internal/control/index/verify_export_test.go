package index

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
)

// Each round omits one head from an export, and writes only keys outside the span before the verification.
func TestWritesOfOtherKeysHideNoOmittedHead(t *testing.T) {
	const writeCount = 4000
	h, names := newHarness(t), makeKeyNames(state.MaxChunkKeyCount-1)
	h.putKeys(names...)
	h.beginMove(1, firstGroup, secondGroup, "", "zz")
	chunk := call(h, h.service.ExportMove, &wire.ExportMoveRequest{GroupId: firstGroup, Number: 1})
	require.Len(t, chunk.Keys, len(names))
	var outsideNames []string
	for number := range writeCount {
		outsideNames = append(outsideNames, fmt.Sprint("zzz", number))
	}
	h.putKeys(outsideNames...)

	follower, acceptedCount := h.buildFollower(), 0
	for position := range chunk.Keys {
		damaged := chunk.CloneVT()
		damaged.Keys, damaged.Heads = append(damaged.Keys[:position], damaged.Keys[position+1:]...), append(damaged.Heads[:position], damaged.Heads[position+1:]...)
		if follower.ReadSnapshot(func(read *state.Snapshot) error { return follower.VerifyChunk(read, 1, damaged) }) == nil {
			acceptedCount++
		}
	}
	require.Zero(t, acceptedCount, "of %d chunks that lack a live head", len(chunk.Keys))
}

func TestHeadThatIsSweptAfterItsExportIsNoDamage(t *testing.T) {
	for name, sweep := range map[string]func(*harness){
		"expiry":         func(h *harness) { h.advanceClock(10 * time.Second) },
		"deleted tenant": func(h *harness) { h.purgeTenant(firstGroup, testTenant); h.advanceClock(time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.requireStatus(committed, firstGroup, h.newExpiringPut("key", 5*time.Second))
			h.beginMove(1, firstGroup, secondGroup, "", "zz")
			chunk := call(h, h.service.ExportMove, &wire.ExportMoveRequest{GroupId: firstGroup, Number: 1})
			require.Len(t, chunk.Keys, 1)
			sweep(h)
			follower := h.buildFollower()
			require.Empty(t, readStoredHead(t, follower, "key"))
			require.NoError(t, follower.ReadSnapshot(func(read *state.Snapshot) error { return follower.VerifyChunk(read, 1, chunk) }))
		})
	}
}

func TestSecondReplicaFindsALostUncertainTime(t *testing.T) {
	h := newHistoryHarness(t, day)
	h.putValue("key", "good")
	h.restartWithOffset(time.Hour, 0)
	h.putValue("key", "bad")
	h.advanceClock(time.Minute)
	h.beginMove(1, firstGroup, secondGroup, "", "m")
	chunk, follower := call(h, h.service.ExportMove, &wire.ExportMoveRequest{GroupId: firstGroup, Number: 1}), h.buildFollower()
	verifyEdited := func(edit func(*wire.TenantHistory)) error {
		edited := chunk.CloneVT()
		edit(edited.Histories[0])
		return follower.ReadSnapshot(func(read *state.Snapshot) error { return follower.VerifyChunk(read, 1, edited) })
	}
	require.Len(t, chunk.Histories[0].UncertainTimes, 1)
	require.NoError(t, verifyEdited(func(*wire.TenantHistory) {}))
	require.NoError(t, verifyEdited(func(history *wire.TenantHistory) { history.UncertainTimes[0].EndMs++ }), "it was limited after the export")
	for name, edit := range map[string]func(*wire.TenantHistory){
		"absent":     func(history *wire.TenantHistory) { history.UncertainTimes = nil },
		"late start": func(history *wire.TenantHistory) { history.UncertainTimes[0].StartMs++ },
		"early end":  func(history *wire.TenantHistory) { history.UncertainTimes[0].EndMs-- },
		"other span": func(history *wire.TenantHistory) { history.UncertainTimes[0].Span = &wire.Span{Start: []byte{0xff}} },
	} {
		require.ErrorContains(t, verifyEdited(edit), "a replica is damaged", name)
	}
}
