package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
	"github.com/corvane/certkv/internal/control/index/store"
)

func (h *harness) setFeatureLevel(level uint32) {
	h.publishMap(func(m *clustermap.Map) { m.Settings = &wire.Settings{FeatureLevel: level} })
}

func newExecuteRequest(groupID uint32, writes ...*wire.Write) *wire.ExecuteRequest {
	return (&wire.CommitRequest{GroupId: groupID, Writes: writes}).ConvertToExecuteRequest()
}

func (h *harness) queryResult(groupID uint32, write *wire.Write) *wire.WriteResult {
	var query wire.CommandBuffer
	query.SetWrite(write)
	query.Mutations, query.ResultQuery = nil, &wire.ResultQuery{Key: write.Key}
	submission := &wire.Submission{}
	submission.Seal(&query.Command)
	return call(h, h.service.Execute, &wire.ExecuteRequest{GroupId: groupID, Submissions: []*wire.Submission{submission}}).Results[0]
}

func TestLeaderRefusesACommandThatArrivesDamaged(t *testing.T) {
	h := newHarness(t)
	request := newExecuteRequest(firstGroup, h.newPut("key", "value"))
	entryCount := len(h.replicas[firstGroup].log)
	encoded := request.Submissions[0].Command
	for bit := range 8 * len(encoded) {
		encoded[bit/8] ^= 1 << (bit % 8)
		err := startCall(h, h.service.Execute, request).waitForError()
		require.Equal(t, rpc.CodeUnavailable, rpc.Classify(err).Code, "bit %d", bit)
		encoded[bit/8] ^= 1 << (bit % 8)
	}
	require.Len(t, h.replicas[firstGroup].log, entryCount)
}

func TestNoReplicaAppliesACommandThatWasDamagedInTheLeader(t *testing.T) {
	h := newHarness(t)
	h.setFeatureLevel(release.FeatureLevel3)
	h.putKeys("key")
	original, write := h.getHead(firstGroup, "key"), h.newPut("key", "value")
	write.ContentType, write.Metadata, write.TtlMs, write.Fingerprint = "text/plain", []byte("[1]"), 3_600_000, 1
	write.Condition, write.DeadlineMs = &wire.Condition{MatchVersions: []uint64{original.Version}}, 1<<30
	for bit := range 8 * len(newExecuteRequest(firstGroup, write).Submissions[0].Command) {
		request := newExecuteRequest(firstGroup, write, h.newPut("neighbor", "value"))
		started := startCall(h, h.service.Execute, request)
		request.Submissions[0].Command[bit/8] ^= 1 << (bit % 8)
		results := started.waitForResponse().Results
		require.Equal(t, wire.WriteStatus_WRITE_STATUS_CHECKSUM_MISMATCH, results[0].Status, "bit %d", bit)
		require.Equal(t, results[1].Version, h.getHead(firstGroup, "neighbor").Version, "bit %d", bit)
		require.Equal(t, original, h.getHead(firstGroup, "key"), "bit %d", bit)
	}
	h.requireStatus(committed, firstGroup, write)

	leader, database, follower := h.replicas[firstGroup], newMemoryStore(t), state.NewMachine(0, newMetrics(nil).applyReads)
	require.NoError(t, follower.Restore(database))
	applyEntries(t, follower, database, leader.log)
	prefixes := []byte{store.JournalPrefix, store.HeadPrefix, store.ReferencePrefix, store.ResultPrefix}
	require.Equal(t, dumpRecords(t, leader.store, prefixes...), dumpRecords(t, database, prefixes...))
	require.EqualValues(t, 2, h.getKeyCount(firstGroup))
	checkDerivedState(t, leader)
}

func TestResultQueryChangesNothing(t *testing.T) {
	// Below level 3 a query is logged as a put without receipts.
	for level, noResult := range map[uint32]wire.WriteStatus{release.FeatureLevel2: staleEpoch, release.FeatureLevel3: wire.WriteStatus_WRITE_STATUS_NO_RESULT} {
		h := newHarness(t)
		h.setFeatureLevel(level)
		write := h.newPut("key", "value")
		require.Equal(t, noResult, h.queryResult(firstGroup, write).Status)
		require.Equal(t, notOwned, h.queryResult(secondGroup, write).Status)
		require.Nil(t, h.getHead(firstGroup, "key"))
		result := h.requireStatus(committed, firstGroup, write)
		require.Equal(t, result, h.queryResult(firstGroup, write))
		h.advanceClock(time.Minute)
		require.Equal(t, deadlineExceeded, h.queryResult(firstGroup, write).Status)
	}
}

func TestDeleteHasAVersionFromLevel3(t *testing.T) {
	h := newHarness(t)
	require.Zero(t, h.requireStatus(committed, firstGroup, h.newDelete("key")).Version)
	h.setFeatureLevel(release.FeatureLevel3)
	for index, write := range []*wire.Write{h.newPut("key", "1"), h.newDelete("key"), h.newPut("key", "2")} {
		require.EqualValues(t, index+1, h.requireStatus(committed, firstGroup, write).Version)
	}
}

func TestEveryKindOfResultOutlastsARaisedLevelAndAMove(t *testing.T) {
	h := newHarness(t)
	h.setFeatureLevel(release.FeatureLevel2)
	newAttempt := func(isRetry bool) *wire.Write {
		write := h.newDelete("retried")
		write.ContentId, write.IsClientRetry = []byte("0123456789abcdef"), isRetry
		return write
	}
	put, copied, canceled := h.newPut("put", "value"), h.newPut("copied", "value"), h.newPut("outside", "value")
	canceled.Key, copied.IsCopy, copied.Fingerprint = makeKey("z"), true, 1
	withoutSource := copied.CloneVT()
	withoutSource.Hash = nil
	result := h.requireStatus(committed, firstGroup, put)
	h.requireStatus(wire.WriteStatus_WRITE_STATUS_SOURCE_ABSENT, firstGroup, withoutSource)
	h.requireStatus(wire.WriteStatus_WRITE_STATUS_CANCELED, firstGroup, newCancellation(canceled))
	h.requireStatus(committed, firstGroup, newAttempt(true))

	h.setFeatureLevel(release.FeatureLevel3)
	h.beginMove(1, firstGroup, secondGroup, "a", "z").finish()
	h.restart(secondGroup)
	require.Equal(t, result, h.requireStatus(committed, secondGroup, put))
	h.requireStatus(wire.WriteStatus_WRITE_STATUS_SOURCE_ABSENT, secondGroup, copied)
	h.requireStatus(deadlineExceeded, firstGroup, canceled)
	for range 2 { // The key is as each delete left it, whether that had a version or not.
		h.requireStatus(committed, secondGroup, newAttempt(true))
	}
	h.requireStatus(committed, secondGroup, h.newPut("retried", "later"))
	h.requireStatus(wire.WriteStatus_WRITE_STATUS_SUPERSEDED, secondGroup, newAttempt(false))
}

func TestUncertainTimeDiffersFromAMovingRange(t *testing.T) {
	h := newHarness(t)
	h.setFeatureLevel(release.FeatureLevel2)
	h.commitAll([]*wire.Write{h.newExpiringPut("key", time.Minute)})
	h.replicas[firstGroup].clockSpread = time.Hour
	write := h.newDelete("key")
	write.Condition = &wire.Condition{MustExist: true}
	for groupID, expected := range map[uint32]wire.WriteStatus{firstGroup: wire.WriteStatus_WRITE_STATUS_TIME_UNCERTAIN, secondGroup: notOwned} {
		require.Equal(t, expected, call(h, h.service.Execute, newExecuteRequest(groupID, write)).Results[0].Status)
		h.requireStatus(notOwned, groupID, write)
		response := h.startLookup(groupID, "key").waitForResponse()
		require.Equal(t, []uint32{0}, response.UnownedIndexes)
		require.Equal(t, groupID == firstGroup, len(response.UncertainIndexes) == 1)
	}
}
