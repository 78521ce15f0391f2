package index

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
	"github.com/corvane/certkv/internal/control/index/store"
)

func TestPutStoresEveryFieldOfTheHead(t *testing.T) {
	h := newHarness(t)
	write := h.signWrite(h.newExpiringPut("k", time.Minute), testEpoch, 3, 5, 1)
	write.ContentType, write.Metadata = "text/plain", []byte(`{"a":1}`)
	expiresAtMs := h.runtime.now.Add(time.Minute).UnixMilli()
	require.Equal(t, expiresAtMs, h.requireStatus(committed, firstGroup, write).ExpiresAtMs)
	expected := &wire.Head{Version: 1, Hash: write.Hash, Size: 1, ContentType: "text/plain", Metadata: write.Metadata, ExpiresAtMs: expiresAtMs, ReceiptNodeIds: []uint32{3, 1}}
	expected.AttributeBytes = uint32(len("k") + len(write.ContentType) + len(write.Metadata))
	expected.ElapsedExpiryMs = h.getElapsedMs() + write.TtlMs
	require.Equal(t, expected, h.getHead(firstGroup, "k"))

	h.requireStatus(committed, firstGroup, h.newPut("k", ""))
	emptyHash := body.Sum(nil)
	require.Equal(t, &wire.Head{Version: 2, Hash: emptyHash[:], AttributeBytes: 1, ReceiptNodeIds: []uint32{1, 2}}, h.getHead(firstGroup, "k"))
}

func TestUncertifiedPutIsRefused(t *testing.T) {
	for name, edit := range map[string]func(*harness, *wire.Write){
		"no receipt":          func(h *harness, w *wire.Write) { h.signWrite(w, testEpoch) },
		"one receipt twice":   func(h *harness, w *wire.Write) { h.signWrite(w, testEpoch, 1, 1) },
		"one domain":          func(h *harness, w *wire.Write) { h.signWrite(w, testEpoch, 1, 4) },
		"witness not member":  func(h *harness, w *wire.Write) { h.signWrite(w, testEpoch, 1, 5) },
		"members changed":     func(h *harness, w *wire.Write) { h.signWrite(w, 4, 1, 2) },
		"unknown node":        func(_ *harness, w *wire.Write) { w.Receipts[1].NodeId = 99 },
		"other size":          func(_ *harness, w *wire.Write) { w.Size++ },
		"other hash":          func(_ *harness, w *wire.Write) { w.Hash[0]++ },
		"epoch below floor":   func(h *harness, _ *wire.Write) { h.raiseFloor(firstGroup, testEpoch+1) },
		"two receipt epochs":  func(h *harness, w *wire.Write) { w.Receipts[0] = h.signWrite(w.CloneVT(), testEpoch-1, 1).Receipts[0] },
		"witness has started": func(h *harness, _ *wire.Write) { h.publishMap(registerIncarnation) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			write := h.newPut("k", "v")
			edit(h, write)
			h.requireStatus(staleEpoch, firstGroup, write)
			require.Nil(t, h.getHead(firstGroup, "k"))

			h.publishMap(func(*clustermap.Map) {})
			h.requireStatus(committed, firstGroup, h.signWrite(write, h.maps.Get().Epoch, 1, 3))
		})
	}
}

func registerIncarnation(m *clustermap.Map) {
	m.Nodes = maps.Clone(m.Nodes)
	m.Nodes[2] = &wire.Node{Id: 2, Domain: "b", Incarnation: 1234}
}

func TestPutWaitsForTheLeadersMap(t *testing.T) {
	h := newHarness(t)
	waiting := h.startCommit(firstGroup, h.signWrite(h.newPut("a", "v"), testEpoch+1, 1, 2))
	h.putKeys("b")
	require.False(t, waiting.isDone)
	h.publishMap(func(*clustermap.Map) {})
	require.Equal(t, committed, waiting.waitForResponse().Results[0].Status)

	h.requireStatus(wire.WriteStatus_WRITE_STATUS_MAP_BEHIND, firstGroup, h.signWrite(h.newPut("c", "v"), testEpoch+2, 1, 2))
}

// A put either commits before the fence and is listed with that floor, or is refused.
func TestFenceIsOrderedWithPutsInFlight(t *testing.T) {
	h := newHarness(t)
	h.replicas[firstGroup].isApplyPaused = true
	before := h.startCommit(firstGroup, h.newPut("before", "1"))
	h.runUntilIdle()
	startCall(h, h.service.RaiseEpochFloor, &wire.RaiseEpochFloorRequest{GroupId: firstGroup, EpochFloor: testEpoch + 1})
	after := h.startCommit(firstGroup, h.newPut("after", "2"), h.newDelete("other"))
	require.Zero(t, h.listReferences(firstGroup).EpochFloor)

	h.replicas[firstGroup].isApplyPaused = false
	require.Equal(t, committed, before.waitForResponse().Results[0].Status)
	require.Equal(t, staleEpoch, after.waitForResponse().Results[0].Status)
	require.Equal(t, committed, after.response.Results[1].Status, "a delete has no epoch")
	h.raiseFloor(firstGroup, 1)
	h.restart(firstGroup)
	listed := h.listReferences(firstGroup)
	require.Equal(t, uint64(testEpoch+1), listed.EpochFloor)
	require.Equal(t, encodeReferences("1"), listed.References[0])
}

func TestRetryGetsTheStoredResultBeforeAnyOtherCheck(t *testing.T) {
	h := newHarness(t)
	first := h.newPut("k", "1")
	first.Fingerprint, first.RetentionMs = 42, 60_000
	version := h.requireStatus(committed, firstGroup, first).Version
	latest := h.requireStatus(committed, firstGroup, h.newPut("k", "2")).Version

	h.publishMap(registerIncarnation)
	h.raiseFloor(firstGroup, testEpoch+1)
	h.advanceClock(59 * time.Second)
	h.restart(firstGroup)
	require.Equal(t, version, h.requireStatus(committed, firstGroup, first).Version)
	require.Equal(t, latest, h.getHead(firstGroup, "k").Version)

	other := first.CloneVT()
	other.Fingerprint++
	h.requireStatus(wire.WriteStatus_WRITE_STATUS_FINGERPRINT_MISMATCH, firstGroup, other)

	h.advanceClock(20 * time.Second)
	h.requireStatus(deadlineExceeded, firstGroup, first)
	require.Zero(t, h.replicas[firstGroup].machine.GetSummary().ResultCount)
	require.Empty(t, dumpRecords(t, h.replicas[firstGroup].store, store.ResultPrefix))
}

func TestFailedPreconditionIsNotEvaluatedAgain(t *testing.T) {
	h := newHarness(t)
	h.putKeys("k")
	create := h.newPut("k", "2")
	create.Condition = &wire.Condition{MustNotExist: true}
	h.requireStatus(preconditionFailed, firstGroup, create)
	h.requireStatus(committed, firstGroup, h.newDelete("k"))
	h.requireStatus(preconditionFailed, firstGroup, create)
	require.Nil(t, h.getHead(firstGroup, "k"))
}

func TestConditions(t *testing.T) {
	for _, test := range []struct {
		condition                       *wire.Condition
		isMetIfAbsent, isMetForVersion5 bool
	}{
		{nil, true, true},
		{&wire.Condition{MustExist: true}, false, true},
		{&wire.Condition{MustNotExist: true}, true, false},
		{&wire.Condition{MatchVersions: []uint64{0, 5}}, false, true},
		{&wire.Condition{MatchVersions: []uint64{4}}, false, false},
		{&wire.Condition{ExcludeVersions: []uint64{0, 5}}, true, false},
		{&wire.Condition{MustExist: true, ExcludeVersions: []uint64{4}}, false, true},
	} {
		require.Equal(t, test.isMetIfAbsent, state.IsConditionMet(test.condition, 0), test.condition)
		require.Equal(t, test.isMetForVersion5, state.IsConditionMet(test.condition, 5), test.condition)
	}
}

func TestConcurrentRequestsShareOneEntry(t *testing.T) {
	h := newHarness(t)
	entryCount := len(h.replicas[firstGroup].log)
	var calls []*future[wire.CommitResponse]
	for range 100 {
		write := h.newPut("k", "v")
		write.Condition = &wire.Condition{MustNotExist: true}
		calls = append(calls, h.startCommit(firstGroup, write))
	}
	require.Equal(t, committed, calls[0].waitForResponse().Results[0].Status)
	for _, started := range calls[1:] {
		require.Equal(t, preconditionFailed, started.waitForResponse().Results[0].Status)
	}
	require.Len(t, h.replicas[firstGroup].log, entryCount+1)
}

func TestMalformedWriteChangesNothing(t *testing.T) {
	h := newHarness(t)
	for parameter, edit := range map[string]func(*wire.Write){
		"index key is 8 bytes":    func(w *wire.Write) { w.Key = makeKey("") },
		"index key is 1033 bytes": func(w *wire.Write) { w.Key = makeKey(strings.Repeat("k", 1025)) },
		"request_id":              func(w *wire.Write) { w.RequestId = nil },
		"hash":                    func(w *wire.Write) { w.Hash = w.Hash[1:] },
		"metadata":                func(w *wire.Write) { w.Metadata = make([]byte, maxMetadataSize+1) },
		"content_type":            func(w *wire.Write) { w.ContentType = strings.Repeat("t", 257) },
		"ttl_ms=1 ":               func(w *wire.Write) { w.TtlMs, w.ExpiresAtMs = 1, 1 },
		"ttl_ms=-1":               func(w *wire.Write) { w.TtlMs = -1 },
	} {
		write := h.newPut("k", "v")
		edit(write)
		err := h.startCommit(firstGroup, h.newPut("valid", "v"), write).waitForError()
		require.ErrorContains(t, err, parameter)
		require.Equal(t, rpc.CodeInvalid, rpc.Classify(err).Code)
	}
	require.Zero(t, h.getKeyCount(firstGroup))
}

func TestFullQueueRefusesCommits(t *testing.T) {
	h := newHarness(t)
	write := h.newPut("k", "v")
	write.Metadata = make([]byte, maxMetadataSize)
	var accepted *future[wire.CommitResponse]
	last := h.startCommit(firstGroup, write)
	for count := 0; !last.isDone; count++ {
		require.Less(t, count, maxPendingBytes/maxMetadataSize)
		accepted, last = last, h.startCommit(firstGroup, write)
	}
	require.Equal(t, rpc.CodeUnavailable, rpc.Classify(last.err).Code)
	accepted.waitForResponse()
	h.putKeys("k")
}

func TestDeletedTenantIsPurgedAndRefusesPutsInFlight(t *testing.T) {
	h := newHarness(t)
	names := makeKeyNames(3 * state.MaxSweepKeyCount)
	h.putKeys(names...)
	neighbor, inFlight := h.newPut("k", "other"), h.newPut("late", "v")
	neighbor.Key = wire.AppendIndexKey(nil, testTenant+1, []byte("k"))
	h.requireStatus(committed, firstGroup, neighbor)
	request := &wire.GetUsageRequest{GroupId: firstGroup, TenantIds: []uint64{testTenant, testTenant + 1}}
	before := call(h, h.service.GetUsage, request)
	require.Equal(t, []uint64{uint64(len(names)), 1}, before.KeyCounts)
	require.Equal(t, []uint64{uint64(9 * len(names)), 5}, before.ValueBytes)

	call(h, h.service.PurgeTenant, &wire.PurgeTenantRequest{GroupId: firstGroup, TenantId: testTenant})
	h.restart(firstGroup)
	h.advanceClock(2 * time.Second)
	h.requireStatus(tenantDeleted, firstGroup, inFlight)
	require.Equal(t, &wire.GetUsageResponse{KeyCounts: []uint64{0, 1}, ValueBytes: []uint64{0, 5}, AttributeBytes: []uint64{0, 1}, OwnedSpans: before.OwnedSpans}, call(h, h.service.GetUsage, request))
	require.Equal(t, encodeReferences("other"), h.listReferences(firstGroup).References[0])
}

func TestUsageSurvivesAJournalCheckpoint(t *testing.T) {
	h := newHarness(t)
	h.putKeys(makeKeyNames(state.MinJournalRowCount)...)
	h.putKeys("last")
	require.Len(t, dumpRecords(t, h.replicas[firstGroup].store, store.JournalPrefix), 2)
	h.restart(firstGroup)
	require.Equal(t, uint64(state.MinJournalRowCount+1), h.getKeyCount(firstGroup))
}

func TestNewerFormatIsRefused(t *testing.T) {
	database := newMemoryStore(t)
	encoded, err := (&wire.Ownership{FormatVersion: state.FormatVersion + 1}).MarshalVT()
	require.NoError(t, err)
	require.NoError(t, database.DB.Set([]byte{store.OwnershipPrefix}, encoded, pebble.NoSync))
	require.ErrorContains(t, state.NewMachine(0, newMetrics(nil).applyReads).Restore(database), "format_version 2")
}

func TestOnlyHighCommitRatesArePaced(t *testing.T) {
	h := newHarness(t)
	replica, start := h.replicas[firstGroup], h.runtime.now
	for range 20 {
		h.putKeys("k")
	}
	require.Equal(t, start, h.runtime.now)

	countEntries := func(writesPerSecond int) int {
		previousCount := len(replica.log)
		for range writesPerSecond {
			h.startCommit(firstGroup, h.newPut("k", "v"))
			h.advanceClock(time.Second / time.Duration(writesPerSecond))
		}
		return len(replica.log) - previousCount
	}
	require.GreaterOrEqual(t, countEntries(500), 500)
	countEntries(4000) // The controller needs one window to measure the rate.
	require.InDelta(t, float64(time.Second/entryInterval), countEntries(4000), 8)

	h.advanceClock(2 * entryInterval)
	h.startCommit(firstGroup, h.newPut("k", "v"))
	h.advanceClock(0)
	entryCount := len(replica.log)
	for range fullWriteCount - 1 {
		h.startCommit(firstGroup, h.newPut("k", "v"))
	}
	h.advanceClock(0)
	require.Zero(t, len(replica.log)-entryCount)
	h.startCommit(firstGroup, h.newPut("k", "v"))
	h.advanceClock(0)
	require.Greater(t, len(replica.log), entryCount, "a full entry must not wait for the interval")
}

func TestRequestsShareAnEntryWhileAnotherIsInFlight(t *testing.T) {
	h := newHarness(t)
	replica := h.replicas[firstGroup]
	h.putKeys("k")
	initialCount := len(replica.log)
	startCommits := func(count int) (addedEntryCount int) {
		for range count {
			h.startCommit(firstGroup, h.newPut("k", "v"))
			h.runUntilIdle()
		}
		return len(replica.log) - initialCount
	}
	replica.isApplyPaused = true
	require.Equal(t, 1, startCommits(5))
	h.advanceClock(entryInterval)
	require.Equal(t, 2, startCommits(5), "a distant quorum delays a request by at most entryInterval")
	replica.isApplyPaused = false
	h.runUntilIdle()
	require.Equal(t, 3, startCommits(0))
}
