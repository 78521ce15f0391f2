package index

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
	"github.com/corvane/certkv/internal/control/index/store"
)

func newHistoryHarness(t testingT, period time.Duration) *harness {
	h := newHarness(t)
	h.setFeatureLevel(release.FeatureLevel3)
	h.setHistory(firstGroup, period)
	return h
}

func (h *harness) sendSetting(groupID uint32, directoryVersion uint64, setting *wire.HistorySetting) *wire.SetHistoryResponse {
	defer h.advanceClock(time.Millisecond)
	return call(h, h.service.SetHistory, &wire.SetHistoryRequest{GroupId: groupID, DirectoryVersion: directoryVersion, Settings: []*wire.HistorySetting{setting}})
}

func (h *harness) setHistory(groupID uint32, period time.Duration) *wire.SetHistoryResponse {
	h.requestCount++
	return h.sendSetting(groupID, h.requestCount, &wire.HistorySetting{TenantId: testTenant, PeriodSeconds: uint32(period / time.Second)})
}

// takeTimeMs returns a time after all earlier writes, and before all later ones.
func (h *harness) takeTimeMs() int64 {
	defer h.advanceClock(time.Millisecond)
	return h.runtime.now.UnixMilli()
}

func (h *harness) putValue(name, value string) {
	h.requireStatus(committed, firstGroup, h.newPut(name, value))
}

func (h *harness) readAsOf(groupID uint32, name string, asOfMs int64) *wire.ReadHistoryResponse {
	return call(h, h.service.ReadHistory, &wire.ReadHistoryRequest{GroupId: groupID, Key: makeKey(name), AsOfMs: asOfMs})
}

// requireValueAsOf takes an empty value for an absent key.
func (h *harness) requireValueAsOf(groupID uint32, name string, asOfMs int64, value string) {
	response := h.readAsOf(groupID, name, asOfMs)
	require.Nil(h.t, response.Refusal, "key %q", name)
	if hash := body.Sum([]byte(value)); value != "" {
		require.Equal(h.t, hash[:], decodeHead(h.t, response.Head).GetHash(), "key %q: expected %.20q", name, value)
	} else {
		require.Empty(h.t, response.Head, "key %q", name)
	}
}

func (h *harness) requireGone(groupID uint32, name string, asOfMs int64) {
	refusal := h.readAsOf(groupID, name, asOfMs).Refusal
	require.NotNil(h.t, refusal)
	require.True(h.t, !refusal.IsUnowned && refusal.LatestTimeMs == 0, "refusal is %v", refusal)
}

// listAsOf asks whichever group owns each part of the tenant.
func (h *harness) listAsOf(asOfMs int64, limit uint32) (names []string, _ *wire.HistoryRefusal) {
	for start, groupID, silentCount := makeKey(""), uint32(firstGroup), 0; !slices.Equal(start, getTenantEnd()); {
		response := call(h, h.service.ListKeys, &wire.ListKeysRequest{GroupId: groupID, Start: start, End: getTenantEnd(), Limit: limit, AsOfMs: asOfMs})
		if response.HistoryRefusal != nil {
			return nil, response.HistoryRefusal
		}
		for entry, rest := wire.UnpackListEntry(nil, response.Entries); entry != nil; entry, rest = wire.UnpackListEntry(entry, rest) {
			names = append(names, string(entry.GetKey()))
		}
		if slices.Equal(start, response.NextStart) {
			groupID, silentCount = firstGroup+secondGroup-groupID, silentCount+1
			require.Less(h.t, silentCount, 2, "no group owns %q", start)
		} else {
			start, silentCount = response.NextStart, 0
		}
	}
	require.Equal(h.t, names, h.listInOrder(&wire.ListKeysRequest{Start: makeKey(""), End: getTenantEnd(), Limit: limit, AsOfMs: asOfMs, IsReverse: true}))
	return names, nil
}

func (h *harness) listVersions(groupID uint32, name string, limit uint32) (versions []*wire.KeyVersion) {
	for request := (&wire.ReadHistoryRequest{GroupId: groupID, Key: makeKey(name), Limit: limit}); ; {
		response := call(h, h.service.ReadHistory, request)
		require.Nil(h.t, response.Refusal)
		if versions = append(versions, response.Versions...); !response.HasMore {
			return versions
		}
		request.BeforeTimeMs, request.BeforeVersion = versions[len(versions)-1].WrittenAtMs, versions[len(versions)-1].Version
	}
}

func (h *harness) getUsage(groupID uint32) state.Usage {
	return h.replicas[groupID].machine.Tenants.GetUsage(testTenant)
}

func TestTenantWithoutHistoryGetsNoRecord(t *testing.T) {
	h := newHistoryHarness(t, time.Hour)
	write := h.newOtherTenantsPut(0)
	h.requireStatus(committed, firstGroup, write)
	require.Zero(t, h.countRecords(store.HistoryPrefix))
	response := call(h, h.service.ReadHistory, &wire.ReadHistoryRequest{GroupId: firstGroup, Key: write.Key, AsOfMs: h.takeTimeMs()})
	require.True(t, response.Refusal.EqualVT(&wire.HistoryRefusal{}))
}

func TestHistoryStartsWhenItIsEnabled(t *testing.T) {
	h := newCompactHarness(t)
	h.putValue("key", "first")
	beforeMs := h.takeTimeMs()
	require.True(t, keyspan.Set(h.setHistory(firstGroup, time.Hour).AppliedSpans).Covers(keyspan.ForTenant(testTenant)))
	enabledMs := h.takeTimeMs()
	h.putValue("key", "second")
	h.requireStatus(committed, firstGroup, h.newDelete("key"))
	h.requireGone(firstGroup, "key", beforeMs)
	h.requireGone(firstGroup, "never written", beforeMs)
	h.requireValueAsOf(firstGroup, "key", enabledMs, "first")

	versions := h.listVersions(firstGroup, "key", 1)
	require.Len(t, versions, 3)
	require.True(t, len(versions[0].Hash) == 0 && versions[0].WrittenAtMs > enabledMs && versions[0].Version > versions[1].Version)
	require.EqualValues(t, len("second"), versions[1].Size)
	require.Zero(t, versions[2].WrittenAtMs)

	entryCount := len(h.replicas[firstGroup].log)
	h.setHistory(firstGroup, time.Hour)
	require.Len(t, h.replicas[firstGroup].log, entryCount, "a repeated setting is not logged")
}

func TestDisabledHistoryIsDiscardedAndDoesNotReturn(t *testing.T) {
	h := newHistoryHarness(t, time.Hour)
	h.putValue("key", "first")
	timeMs := h.takeTimeMs()
	h.putValue("key", "second")
	h.sendSetting(firstGroup, 0, &wire.HistorySetting{TenantId: testTenant})
	h.requireValueAsOf(firstGroup, "key", timeMs, "first") // That setting was older.
	require.Equal(t, []uint64{testTenant}, h.sendSetting(firstGroup, 0, &wire.HistorySetting{TenantId: testTenant + 1}).UnlistedTenantIds)

	h.setHistory(firstGroup, 0)
	h.putValue("key", "third")
	h.setHistory(firstGroup, time.Hour)
	h.requireGone(firstGroup, "key", timeMs)
	require.Len(t, h.listVersions(firstGroup, "key", 10), 1)
	h.advanceClock(2 * time.Second)
	h.requireListed(firstGroup, false, "third")
}

func TestReadOfATimeCommitsGroupTimePastIt(t *testing.T) {
	h := newHistoryHarness(t, time.Hour)
	h.putValue("key", "value")
	machine := h.replicas[firstGroup].machine
	for _, read := range []func(int64){
		func(asOfMs int64) { h.requireValueAsOf(firstGroup, "key", asOfMs, "value") },
		func(asOfMs int64) { names, _ := h.listAsOf(asOfMs, 10); require.Equal(t, []string{"key"}, names) },
	} {
		h.advanceClock(10 * time.Millisecond)
		asOfMs := h.takeTimeMs()
		require.Less(t, machine.GetSummary().TimeMs, asOfMs)
		read(asOfMs)
		require.Greater(t, machine.GetSummary().TimeMs, asOfMs)
	}
	nowMs := h.runtime.now.UnixMilli()
	require.Equal(t, nowMs, h.readAsOf(firstGroup, "key", nowMs).Refusal.GetLatestTimeMs(), "a write may still get this time")
}

func TestRecordIsAReferenceUntilItsPeriodEnds(t *testing.T) {
	h, large := newHistoryHarness(t, time.Minute), strings.Repeat("x", store.MinFullReferenceSize)
	h.putValue("key", "small")
	timeMs := h.takeTimeMs()
	h.putValue("key", large)
	h.requireStatus(committed, firstGroup, h.newDelete("key"))
	h.advanceClock(50 * time.Second)
	h.requireListed(firstGroup, true, "small", large)
	require.Nil(t, h.findHash(firstGroup, testTenant, "small"), "from_hash needs a live key")
	id := body.ComputeStorageID([]byte(large))
	found := call(h, h.service.FindKeys, &wire.FindKeysRequest{GroupId: firstGroup, StorageIds: [][]byte{id[:]}})
	require.Equal(t, [][]byte{makeKey("key")}, found.Keys)
	require.Equal(t, []uint32{0}, found.HistoryIndexes)

	h.advanceClock(12 * time.Second)
	h.requireListed(firstGroup, false)
	require.Zero(t, h.getUsage(firstGroup))
	h.setHistory(firstGroup, time.Hour)
	h.requireGone(firstGroup, "key", timeMs) // The longer period does not undo the pruning.
}

func TestOldestRecordsArePrunedOverTheQuota(t *testing.T) {
	h := newHistoryHarness(t, time.Hour)
	var timesMs []int64
	for number := range 11 {
		h.putValue("key", fmt.Sprintf("%097d", number))
		timesMs = append(timesMs, h.takeTimeMs())
	}
	usage := call(h, h.service.GetUsage, &wire.GetUsageRequest{GroupId: firstGroup, TenantIds: []uint64{testTenant}})
	require.True(t, usage.HistoryUsages[0].EqualVT(&wire.HistoryUsage{TenantId: testTenant, ChargedBytes: 1003}))
	h.sendSetting(firstGroup, h.requestCount, &wire.HistorySetting{TenantId: testTenant, PeriodSeconds: 3600, ExcessShare: 0.4})
	h.advanceClock(3 * time.Second)
	require.EqualValues(t, 600, h.getUsage(firstGroup).HistoryBytes)
	h.requireGone(firstGroup, "key", timesMs[3])
	h.requireValueAsOf(firstGroup, "key", timesMs[4], fmt.Sprintf("%097d", 4))
	usage = call(h, h.service.GetUsage, &wire.GetUsageRequest{GroupId: firstGroup, TenantIds: []uint64{testTenant}})
	require.True(t, usage.HistoryUsages[0].IsBeingRead)
}

func TestReplicasBuildAndKeepHistoryWhateverTheLeaderHasRead(t *testing.T) {
	h := newHistoryHarness(t, time.Hour)
	h.putValue("key", "first")
	timeMs := h.takeTimeMs()
	h.overwriteLeaderHead("key", nil)
	h.putValue("key", "second")
	change := &wire.HistoryRecord{Key: makeKey("key"), TimeMs: timeMs + 1, Version: 2}
	require.Contains(t, dumpRecords(t, h.replicas[firstGroup].store, store.HistoryPrefix), string(store.AppendHistoryKey(nil, store.GetChangeID(change))))
	h.advanceClock(10 * time.Millisecond)
	h.service.getGroup(firstGroup).propose(&wire.IndexEntry{SweepRecords: []*wire.HistoryRecord{change}}, func(any, error) {})
	h.runUntilIdle()
	require.NoError(t, h.buildFollower().ReadSnapshot(func(read *state.Snapshot) error {
		response, err := read.ReadHistory(&wire.ReadHistoryRequest{Key: makeKey("key"), AsOfMs: timeMs}, clocks.Reading{})
		require.EqualValues(t, len("first"), decodeHead(t, response.Head).GetSize())
		return err
	}))
}

func TestAuditAndRebuildCoverHistory(t *testing.T) {
	h := newHistoryHarness(t, time.Hour)
	for _, value := range []string{"first", "second", "third"} {
		h.putValue("key\x00", value)
	}
	replica, usage := h.replicas[firstGroup], h.getUsage(firstGroup)
	expected := dumpRecords(t, replica.store, store.SecondaryPrefixes...)
	damages := []func() error{func() error {
		return replica.store.DB.Set(store.AppendAgeKey(nil, store.ChangeID{Key: makeKey("absent"), TimeMs: 1}), []byte{1}, pebble.NoSync)
	}}
	for databaseKey := range expected {
		damages = append(damages, func() error { return replica.store.DB.Delete([]byte(databaseKey), pebble.NoSync) })
	}
	for _, damage := range damages {
		_, _, isConsistent := auditStore(t, replica.machine, replica.store)
		require.True(t, isConsistent)
		require.NoError(t, damage())
		_, _, isConsistent = auditStore(t, replica.machine, replica.store)
		require.False(t, isConsistent)
		batch := replica.store.DB.NewBatch()
		require.NoError(t, errors.Join(replica.machine.RebuildDerived(batch, replica.machine.GetSummary().AppliedIndex), batch.Close()))
		require.Equal(t, expected, dumpRecords(t, replica.store, store.SecondaryPrefixes...))
		require.Equal(t, usage, h.getUsage(firstGroup))
	}
}

func TestPurgeOfATenantRemovesItsHistory(t *testing.T) {
	h := newHistoryHarness(t, time.Hour)
	h.putKeys(makeKeyNames(600)...)
	h.putValue("only in history", "value")
	h.requireStatus(committed, firstGroup, h.newDelete("only in history"))
	h.purgeTenant(firstGroup, testTenant)
	h.advanceClock(2 * time.Second)
	require.Empty(t, dumpRecords(t, h.replicas[firstGroup].store, append([]byte{store.HeadPrefix, store.HistoryPrefix}, store.SecondaryPrefixes...)...))
	require.Zero(t, h.getUsage(firstGroup))
}

func TestLossAndRewindResetTheHistory(t *testing.T) {
	for name, reset := range map[string]func(*harness){
		"suspension": func(h *harness) { h.suspendGroup(firstGroup); h.endSuspension(firstGroup) },
		"route repair": func(h *harness) {
			for _, assignment := range []*wire.SpanAssignment{nil, {Spans: []*wire.Span{{}}}} {
				call(h, h.service.RepairGroup, &wire.RepairGroupRequest{GroupId: firstGroup, Number: 1, Assignment: assignment})
			}
		},
		"rewind": func(h *harness) {
			h.acceptJump(firstGroup, day)
			h.putValue("key", "in the future")
			h.runtime.setPaused("index maintenance", true)
			h.setClocks(firstGroup, 0)
			timeMs := h.replicas[firstGroup].machine.GetSummary().TimeMs
			h.service.getGroup(firstGroup).propose(&wire.IndexEntry{RewindFromMs: timeMs}, func(any, error) {})
			h.runUntilIdle()
			h.restart(firstGroup)
			require.Empty(h.t, h.setHistory(firstGroup, 7*day).AppliedSpans, "records from the future remain")
			h.runtime.setPaused("index maintenance", false)
			h.advanceClock(2 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHistoryHarness(t, 7*day)
			h.putValue("key", "first")
			beforeMs := h.takeTimeMs()
			reset(h)
			h.requireGone(firstGroup, "key", beforeMs)
			require.NotEmpty(t, h.setHistory(firstGroup, 7*day).AppliedSpans)
			h.requireGone(firstGroup, "key", beforeMs)
			h.putValue("key", "second")
			afterMs := h.takeTimeMs()
			h.requireValueAsOf(firstGroup, "key", afterMs, "second")
		})
	}
}

func TestHistoryDoesNotStartAtAnUncertainTime(t *testing.T) {
	h := newCompactHarness(t)
	h.putValue("key", "value")
	h.restartWithOffset(time.Hour, 0)
	require.Empty(t, h.setHistory(firstGroup, day).AppliedSpans)
	h.advanceClock(time.Minute)
	require.NotEmpty(t, h.setHistory(firstGroup, day).AppliedSpans)
}

func TestChangeAtAnUncertainTimeHidesOnlyThatTime(t *testing.T) {
	h := newHistoryHarness(t, day)
	h.putValue("key", "good")
	beforeMs := h.takeTimeMs()
	h.advanceClock(time.Second)
	h.putValue("other", "value")
	h.restartWithOffset(time.Hour, 0)
	h.putValue("key", "bad")
	h.advanceClock(time.Minute)
	afterMs := h.takeTimeMs()
	require.Greater(t, afterMs, beforeMs+time.Hour.Milliseconds())
	requireAnswers := func(groupID uint32) {
		h.requireValueAsOf(groupID, "key", beforeMs, "good")
		require.NotZero(t, h.readAsOf(groupID, "key", beforeMs+(30*time.Minute).Milliseconds()).Refusal.GetUncertainSinceMs())
		h.requireValueAsOf(groupID, "key", afterMs, "bad")
		versions := h.listVersions(groupID, "key", 1)
		require.Less(t, versions[0].WrittenAtMs, beforeMs+time.Minute.Milliseconds())
		require.Greater(t, versions[0].LatestWrittenAtMs, beforeMs+time.Hour.Milliseconds())
		require.Zero(t, versions[1].LatestWrittenAtMs)
	}
	requireAnswers(firstGroup)
	h.beginMove(1, firstGroup, secondGroup, "", "m").finish()
	requireAnswers(secondGroup)
}

func TestEachRangeKeepsItsOwnStartAfterAMove(t *testing.T) {
	h := newCompactHarness(t)
	h.putKeys("a", "z")
	h.beginMove(1, firstGroup, secondGroup, "m", "zz").finish()
	beforeMs := h.replicas[firstGroup].machine.GetSummary().TimeMs - 1
	h.setHistory(firstGroup, time.Hour)
	timeMs := h.takeTimeMs()
	h.requireStatus(committed, firstGroup, h.newDelete("a"))
	h.setHistory(secondGroup, time.Hour)
	h.beginMove(2, firstGroup, secondGroup, "", "m").finish()
	h.requireValueAsOf(secondGroup, "a", timeMs, "a")
	h.requireGone(secondGroup, "a", beforeMs)
	h.requireGone(secondGroup, "z", timeMs)
	_, refusal := h.listAsOf(timeMs, 10)
	require.Greater(t, refusal.GetCompleteSinceMs(), timeMs)
	require.True(t, h.readAsOf(firstGroup, "a", timeMs).Refusal.IsUnowned)
	h.requireListed(firstGroup, false)
	h.requireListed(secondGroup, true, "a", "z")
}

func TestStartOrEndOfAHistoryCancelsItsMove(t *testing.T) {
	h := newCompactHarness(t)
	for number, period := range []time.Duration{time.Hour, 0} {
		move := h.beginMove(uint64(number+1), firstGroup, secondGroup, "", "m")
		h.setHistory(firstGroup, period)
		require.Equal(t, state.PhaseCanceled, h.getMove(firstGroup).Phase)
		move.sendStep(secondGroup, state.PhaseDiscarding, nil)
		move.waitUntilSettled()
	}
}

func TestSecondReplicaFindsEachOmissionFromAnExportedHistory(t *testing.T) {
	h := newHistoryHarness(t, time.Hour)
	h.putKeys("a", "b")
	h.beginMove(1, firstGroup, secondGroup, "", "m")
	h.putValue("a", "during the move")
	chunk := call(h, h.service.ExportMove, &wire.ExportMoveRequest{GroupId: firstGroup, Number: 1})
	h.putValue("b", "after the export")
	verify := func(damage func(*wire.MoveChunk)) error {
		damaged := chunk.CloneVT()
		damage(damaged)
		return startCall(h, h.service.VerifyExport, &wire.VerifyExportRequest{GroupId: firstGroup, Number: 1, Chunk: damaged}).waitForError()
	}
	require.NoError(t, verify(func(*wire.MoveChunk) {}))
	require.Error(t, verify(func(chunk *wire.MoveChunk) { chunk.Histories[0].Ranges[0].CompleteSinceMs-- }))
	require.Len(t, chunk.HistoryRecords, 4)
	for index := range chunk.HistoryRecords {
		require.Error(t, verify(func(chunk *wire.MoveChunk) {
			chunk.HistoryRecords = slices.Delete(chunk.HistoryRecords, index, index+1)
		}))
	}
}

func TestListOfThePastCrossesManyLaterKeys(t *testing.T) {
	h := newHistoryHarness(t, time.Hour)
	h.putKeys("a", "z")
	timeMs := h.takeTimeMs()
	h.putKeys(makeKeyNames(state.MaxListScanCount + 2000)...)
	names, _ := h.listAsOf(timeMs, 10)
	require.Equal(t, []string{"a", "z"}, names)
}
