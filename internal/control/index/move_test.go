package index

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
)

func TestMoveCarriesWritesMadeDuringTheCopy(t *testing.T) {
	h := newHarness(t)
	names := makeKeyNames(3 * state.MaxChunkKeyCount)
	h.putKeys(names...)
	early := h.newPut(names[2], "early")
	earlyVersion := h.requireStatus(committed, firstGroup, early).Version

	move := h.beginMove(1, firstGroup, secondGroup, "key", "kez")
	require.False(t, move.copyChunk().IsCaughtUp)
	late := h.newPut(names[1], "late")
	lateVersion := h.requireStatus(committed, firstGroup, late).Version
	h.requireStatus(committed, firstGroup, h.newDelete(names[0]))
	h.restart(firstGroup)
	h.restart(secondGroup)
	move.finish()

	require.Equal(t, names[1:], h.listNames("", 1000))
	require.Equal(t, lateVersion, h.getHead(secondGroup, names[1]).Version)
	require.Greater(t, h.requireStatus(committed, secondGroup, h.newPut(names[1], "newest")).Version, lateVersion)
	require.Equal(t, earlyVersion, h.requireStatus(committed, secondGroup, early).Version)
	require.Equal(t, lateVersion, h.requireStatus(committed, secondGroup, late).Version)
	require.Zero(t, h.getKeyCount(firstGroup))
	require.Equal(t, uint64(len(names)-1), h.getKeyCount(secondGroup))
}

// Between release and activation no group lists the references, and no group claims the span.
func TestSpanIsOwnedOnlyFromActivationToRelease(t *testing.T) {
	h := newHarness(t)
	h.runtime.setPaused("index maintenance", true)
	h.putKeys("k")
	requireOwner := func(expectedGroupID uint32) {
		for groupID := range h.replicas {
			isOwner, listed := groupID == expectedGroupID, h.listReferences(groupID)
			require.Equal(t, isOwner, keyspan.Set(listed.OwnedSpans).Find(makeKey("k")) != nil)
			require.Equal(t, isOwner, len(listed.References[0]) > 0)
			response := h.startLookup(groupID, "k").waitForResponse()
			require.Equal(t, isOwner, len(response.UnownedIndexes) == 0)
			require.Equal(t, isOwner, len(response.Heads[0]) > 0)
		}
	}
	move := h.beginMove(1, firstGroup, secondGroup, "a", "m")
	move.freezeAndCopy()
	requireOwner(firstGroup)
	h.requireStatus(notOwned, firstGroup, h.newPut("k", "frozen"))
	h.requireStatus(notOwned, secondGroup, h.newPut("k", "imported"))
	h.putKeys("m")
	h.requireStatus(committed, firstGroup, h.newDelete("m"))
	move.requirePhase(firstGroup, state.PhaseReleased)
	requireOwner(0)
	move.requirePhase(secondGroup, state.PhaseActive)
	requireOwner(secondGroup)
}

func TestActivationCarriesTheFloorAndTheTime(t *testing.T) {
	h := newHarness(t)
	h.runtime.setPaused("index maintenance", true)
	h.replicas[secondGroup].clockOffset = -time.Hour
	h.requireStatus(committed, firstGroup, h.newExpiringPut("k", time.Second))
	stale := h.newPut("b", "v")
	h.publishMap(func(*clustermap.Map) {})
	move := h.beginMove(1, firstGroup, secondGroup, "a", "m")
	move.freezeAndCopy()
	h.raiseFloor(firstGroup, testEpoch+1)
	h.advanceClock(time.Second)
	require.Nil(t, h.getHead(firstGroup, "k"))
	move.requirePhase(firstGroup, state.PhaseReleased)
	move.requirePhase(secondGroup, state.PhaseActive)

	require.Nil(t, h.getHead(secondGroup, "k"))
	h.requireStatus(staleEpoch, secondGroup, stale)
}

func TestDelayedStepsOfEarlierMovesChangeNothing(t *testing.T) {
	h := newHarness(t)
	h.putKeys("deleted", "k")
	first := h.beginMove(1, firstGroup, secondGroup, "a", "m")
	first.finish()
	deliverAgain := func(move *testMove) {
		for _, step := range move.steps {
			call(h, h.service.StepMove, step)
		}
	}
	version := h.requireStatus(committed, secondGroup, h.newPut("k", "new")).Version
	h.requireStatus(committed, secondGroup, h.newDelete("deleted"))
	deliverAgain(first)
	second := h.beginMove(2, secondGroup, firstGroup, "a", "m")
	second.finish()
	deliverAgain(first)
	third := h.beginMove(3, firstGroup, secondGroup, "a", "m")
	deliverAgain(first)
	deliverAgain(second)
	third.finish()

	require.Equal(t, version, h.getHead(secondGroup, "k").Version)
	require.Equal(t, encodeReferences("new"), h.listReferences(secondGroup).References[0])
}

func TestIncompleteImportIsNotActivated(t *testing.T) {
	h := newHarness(t)
	move := h.beginMove(1, firstGroup, secondGroup, "a", "m")
	move.copyChunk()
	require.Equal(t, state.PhaseExporting, move.sendStep(firstGroup, state.PhaseReleased, nil).Phase)
	move.handover = &wire.Handover{}
	require.Equal(t, state.PhaseImporting, move.sendStep(secondGroup, state.PhaseActive, nil).Phase)
}

func TestSourceCancelsAMoveWithoutADriver(t *testing.T) {
	h := newHarness(t)
	h.putKeys("k")
	move := h.beginMove(1, firstGroup, secondGroup, "a", "m")
	move.freezeAndCopy()
	h.advanceClock(frozenTimeout + maintenanceInterval)
	h.requireStatus(committed, firstGroup, h.newDelete("k"))
	require.Equal(t, state.PhaseCanceled, move.sendStep(firstGroup, state.PhaseReleased, nil).Phase)

	move.requirePhase(secondGroup, state.PhaseDiscarding)
	move.waitUntilSettled()
	h.beginMove(2, firstGroup, secondGroup, "a", "m").finish()
	require.Nil(t, h.getHead(secondGroup, "k"))
}

func TestMoveCarriesATenantsTombstone(t *testing.T) {
	for _, deletingGroupID := range []uint32{firstGroup, secondGroup} {
		h := newHarness(t)
		h.putKeys("k")
		move := h.beginMove(1, firstGroup, secondGroup, "a", "m")
		call(h, h.service.PurgeTenant, &wire.PurgeTenantRequest{GroupId: deletingGroupID, TenantId: testTenant})
		move.finish()
		h.requireStatus(tenantDeleted, secondGroup, h.newPut("k", "v"))
		h.advanceClock(2 * maintenanceInterval)
		require.Zero(t, h.getKeyCount(secondGroup))
	}
}

func TestSuggestedSpanHasTheRequestedSize(t *testing.T) {
	h := newHarness(t)
	names := makeKeyNames(100)
	h.putKeys(names...)
	response := call(h, h.service.SuggestSpan, &wire.SuggestSpanRequest{GroupId: firstGroup, MaxKeyCount: 30})
	require.Equal(t, uint64(30), response.KeyCount)
	require.Equal(t, makeKey(names[30]), response.Span.End)
	require.Nil(t, call(h, h.service.SuggestSpan, &wire.SuggestSpanRequest{GroupId: secondGroup, MaxKeyCount: 30}).Span)
}

func TestSuggestedSpanCarriesTheRequestedLoad(t *testing.T) {
	names, random := makeKeyNames(1000), rand.New(rand.NewPCG(1, 1))
	suggest := func(share float64, samples func(index int) loadSample) *wire.SuggestSpanResponse {
		h := newHarness(t)
		for index := range names {
			h.service.getGroup(firstGroup).load.samples = append(h.service.getGroup(firstGroup).load.samples, samples(index))
		}
		return call(h, h.service.SuggestSpan, &wire.SuggestSpanRequest{GroupId: firstGroup, MaxKeyCount: 1000, LoadShare: share})
	}
	writeRandomKey := func(int) loadSample { return loadSample{makeKey(names[random.IntN(len(names))]), true} }
	require.InDelta(t, 0.3, suggest(0.3, writeRandomKey).LoadShare, 0.01)
	require.Nil(t, suggest(0.5, func(int) loadSample { return loadSample{key: makeKey("hot")} }).Span, "one key cannot be split")
	require.Nil(t, suggest(0.5, func(index int) loadSample { return loadSample{makeKey(names[index]), true} }).Span, "appends cannot be split")

	appending := suggest(0.5, func(index int) loadSample {
		if index%5 < 2 {
			return loadSample{makeKey(names[index]), true}
		}
		return loadSample{key: wire.AppendIndexKey(nil, testTenant+1, []byte("hot"))}
	})
	require.InDelta(t, 0.4, appending.LoadShare, 0.01)
	require.True(t, keyspan.Contains(appending.Span, makeKey("key-99999")), "the span includes future appends")
}

func TestLoadIsMeasured(t *testing.T) {
	h := newHarness(t)
	for range 600 {
		h.startLookup(firstGroup, "k")
		h.startLookup(firstGroup, "k")
		h.startCommit(firstGroup, h.newPut("k", "v"))
		h.advanceClock(100 * time.Millisecond)
	}
	stats := call(h, h.service.GetGroupStats, &wire.GetGroupStatsRequest{GroupId: firstGroup})
	require.InDelta(t, 20, stats.ReadsPerSecond, 1)
	require.InDelta(t, 10, stats.WritesPerSecond, 1)
	require.Len(t, h.service.getGroup(firstGroup).load.listSamples(), 1200/sampledLoad+600*WriteCost/sampledLoad)
}

func TestDelayedChunkOfTheSameMoveIsIgnored(t *testing.T) {
	h := newHarness(t)
	h.putKeys("k")
	move := h.beginMove(1, firstGroup, secondGroup, "a", "m")
	first := move.copyChunk()
	h.requireStatus(committed, firstGroup, h.newDelete("k"))
	cursor := move.copyChunk().NextCursor
	move.requirePhase(firstGroup, state.PhaseFrozen)
	final := call(h, h.service.ExportMove, &wire.ExportMoveRequest{GroupId: firstGroup, Number: 1, Cursor: cursor})

	move.sendStep(secondGroup, state.PhaseImporting, first)
	require.Equal(t, state.PhaseImported, move.sendStep(secondGroup, state.PhaseImporting, final).Phase)
	move.requirePhase(firstGroup, state.PhaseReleased)
	move.requirePhase(secondGroup, state.PhaseActive)
	require.Nil(t, h.getHead(secondGroup, "k"))
}

func TestHeadsAndChangesAreCopiedInFullChunks(t *testing.T) {
	h := newHarness(t)
	names := makeKeyNames(2*state.MaxChunkKeyCount + 1)
	move := h.beginMove(1, firstGroup, secondGroup, "key", "kez")
	h.putKeys(names...)
	for range len(names) / state.MaxChunkKeyCount {
		chunk := move.copyChunk()
		require.Len(t, chunk.Keys, state.MaxChunkKeyCount)
		require.True(t, HasMoreHeads(chunk))
	}
	chunk := move.copyChunk()
	require.Len(t, chunk.Keys, state.MaxChunkKeyCount)
	require.False(t, chunk.IsCaughtUp || HasMoreHeads(chunk))
}
