package index

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
)

func TestCachedLookupRepliesInline(t *testing.T) {
	h := newHarness(t)
	require.False(t, h.startLookup(firstGroup, "k").isDone)
	h.runUntilIdle()
	absent := h.startLookup(firstGroup, "k")
	require.True(t, absent.isDone)
	require.Empty(t, absent.response.Heads[0])

	h.putKeys("k")
	var present *future[wire.LookupResponse]
	require.NoError(t, h.replicas[firstGroup].machine.Commit(func() error { // as during a stalled write
		present = h.startLookup(firstGroup, "k")
		return nil
	}))
	require.True(t, present.isDone)
	require.Equal(t, uint64(1), decodeHead(t, present.response.Heads[0]).Version)
}

func TestLookupSkipsTheBarrierOnlyIfTheCallerCanConfirmTheTerm(t *testing.T) {
	h := newHarness(t)
	replica := h.replicas[firstGroup]
	response := h.startLookup(firstGroup, "k").waitForResponse()
	require.Equal(t, uint64(1), response.Term)
	require.Equal(t, []uint64{1, 2, 3}, response.Voters)
	require.Zero(t, replica.barrierCount)

	require.Empty(t, call(h, h.service.Lookup, &wire.LookupRequest{GroupId: firstGroup, Keys: [][]byte{makeKey("k")}}).Voters)
	replica.status.Membership.Outgoing = []uint64{1, 2, 4}
	require.Empty(t, h.startLookup(firstGroup, "k").waitForResponse().Voters)
	require.Equal(t, 2, replica.barrierCount)

	replica.status.IsServingLeader, replica.status.LeaderNode = false, 3
	refusal := rpc.Classify(h.startLookup(firstGroup, "k").waitForError())
	require.Equal(t, rpc.CodeNotLeader, refusal.Code)
	require.Equal(t, uint32(3), refusal.LeaderNodeID)
}

func TestHeadReadBeforeAnOverwriteIsNotCached(t *testing.T) {
	h := newHarness(t)
	h.putKeys("k")
	m, keys, heads := h.replicas[firstGroup].machine, [][]byte{makeKey("k")}, make([][]byte, 1)
	for _, shouldRestart := range []bool{false, true} {
		read, err := m.LoadHeads(keys, heads, []int{0})
		require.NoError(t, err)
		version := h.requireStatus(committed, firstGroup, h.newPut("k", "new")).Version
		if shouldRestart {
			h.restart(firstGroup)
		}
		m.FillCache(&read, keys, heads, []int{0})
		require.Equal(t, version, h.getHead(firstGroup, "k").Version)
	}
}

func TestOlderDatabaseIsNotRead(t *testing.T) {
	h := newHarness(t)
	h.putKeys("k")
	require.NoError(t, h.replicas[firstGroup].machine.Restore(newMemoryStore(t)))
	require.Equal(t, rpc.CodeUnavailable, rpc.Classify(h.startLookup(firstGroup, "k").waitForError()).Code)
}

func TestExpiredKeyStaysAbsentUnderASlowerClock(t *testing.T) {
	for name, isPresent := range map[string]func(*harness) bool{
		"get":  func(h *harness) bool { return h.getHead(firstGroup, "k") != nil },
		"list": func(h *harness) bool { return len(h.listNames("", 10)) > 0 },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.runtime.setPaused("index maintenance", true)
			h.requireStatus(committed, firstGroup, h.newExpiringPut("k", time.Second))
			h.advanceClock(999 * time.Millisecond)
			require.True(t, isPresent(h))
			h.advanceClock(time.Millisecond)
			require.False(t, isPresent(h))

			h.replicas[firstGroup].clockOffset = -time.Hour
			h.restart(firstGroup)
			require.Nil(t, h.getHead(firstGroup, "k"))
			require.Empty(t, h.listNames("", 10))
			create := h.newPut("k", "new")
			create.Condition = &wire.Condition{MustNotExist: true}
			require.Equal(t, uint64(2), h.requireStatus(committed, firstGroup, create).Version)
		})
	}
}

func TestDeleteUnderAnEarlierClockWins(t *testing.T) {
	h := newHarness(t)
	h.putKeys("k")
	h.replicas[firstGroup].clockOffset = -time.Hour
	h.requireStatus(committed, firstGroup, h.newDelete("k"))
	require.Nil(t, h.getHead(firstGroup, "k"))

	write := h.newPut("k", "v")
	write.ExpiresAtMs = h.runtime.now.Add(-2 * time.Hour).UnixMilli()
	h.requireStatus(wire.WriteStatus_WRITE_STATUS_EXPIRY_IN_PAST, firstGroup, write)

	undecided := h.newAbsolutePut("k", -time.Minute)
	h.requireStatus(notOwned, firstGroup, undecided)
	h.advanceClock(maintenanceInterval)
	h.requireStatus(committed, firstGroup, undecided)
	h.requireUndecided("k")
}

func TestDelayedSweepKeepsAnOverwrittenKey(t *testing.T) {
	h := newHarness(t)
	h.requireStatus(committed, firstGroup, h.newExpiringPut("k", time.Second))
	g := h.service.getGroup(firstGroup)
	sweep := &wire.IndexEntry{SweepKeys: [][]byte{makeKey("k")}}
	g.attachPreviousHeads(sweep, sweep.SweepKeys, false)
	h.putKeys("k")
	h.replicas[firstGroup].clockOffset = time.Second
	g.propose(sweep, func(any, error) {})
	h.runUntilIdle()
	require.Equal(t, uint64(2), h.getHead(firstGroup, "k").Version)
}

func TestSweepRemovesExpiredHeadsAndThenLogsOnlyTheTime(t *testing.T) {
	h := newHarness(t)
	writes := []*wire.Write{h.newExpiringPut("later", time.Hour)}
	for _, name := range makeKeyNames(3*state.MaxSweepKeyCount + 1) {
		writes = append(writes, h.newExpiringPut(name, time.Second))
	}
	h.commitAll(writes)
	h.advanceClock(3 * time.Second)
	require.Equal(t, encodeReferences("later"), h.listReferences(firstGroup).References[0])
	entryCount := len(h.replicas[firstGroup].log)
	h.advanceClock(time.Minute)
	require.Len(t, h.replicas[firstGroup].log, entryCount+60_000/clocks.MaxIdleMs)
}

func TestListIsInByteOrder(t *testing.T) {
	h := newHarness(t)
	names := []string{"!", ",", "/a", "Z", "a", "a\x00", "a b", "a%2Fb", "a+b", "a.b/x", "a/", "a/../b", "a//b", "a/x", "\uFF3A", "\U0001D655"}
	reversed := slices.Clone(names)
	slices.Reverse(reversed)
	h.putKeys(reversed...)
	require.Equal(t, names, h.listNames("", 3))
}

func TestListContinuesAfterItsLastKeyIsDeletedAndTheRangeMoves(t *testing.T) {
	h := newHarness(t)
	names := makeKeyNames(25)
	h.putKeys(names...)
	page, _ := h.listPage(makeKey(""), 10)
	h.requireStatus(committed, firstGroup, h.newDelete(page[9]))
	h.beginMove(1, firstGroup, secondGroup, names[9], names[15]).finish()
	require.Equal(t, names, append(page, h.listNames(page[9]+"\x00", 10)...))
}

func TestListSkipsManyExpiredKeys(t *testing.T) {
	h := newHarness(t)
	h.runtime.setPaused("index maintenance", true)
	writes := []*wire.Write{h.newPut("a", ""), h.newPut("z", "")}
	for _, name := range makeKeyNames(state.MaxListScanCount + 100) {
		writes = append(writes, h.newExpiringPut(name, time.Second))
	}
	h.commitAll(writes)
	h.advanceClock(2 * time.Second)
	page, _ := h.listPage(makeKey(""), 1000)
	require.Equal(t, []string{"a"}, page)
	require.Equal(t, []string{"a", "z"}, h.listNames("", 1000))
}

func TestListReplyIsBoundedInBytes(t *testing.T) {
	h := newHarness(t)
	var names []string
	for _, name := range makeKeyNames(1000) {
		names = append(names, name+strings.Repeat("x", 1024-len(name)))
	}
	h.putKeys(names...)
	page, _ := h.listPage(makeKey(""), 1000)
	require.Less(t, len(page), 1000)
	require.Equal(t, names, h.listNames("", 1000))
}

func TestReferencesAreDistinctAndSplitByPrefix(t *testing.T) {
	h := newHarness(t)
	valuesByPrefix := map[uint32][]string{}
	for index := range 40 {
		value := fmt.Sprint(index)
		h.commitAll([]*wire.Write{h.newPut("a"+value, "overwritten"), h.newPut("a"+value, value), h.newPut("b"+value, value)})
		prefix := body.ComputeStorageID([]byte(value)).Prefix(2).Encode()
		valuesByPrefix[prefix] = append(valuesByPrefix[prefix], value)
	}
	h.replicas[firstGroup].status.IsServingLeader = false
	request := &wire.ListReferencesRequest{GroupId: firstGroup, Prefixes: []uint32{7, 4, 5, 6}}
	response := h.expandFingerprints(call(h, h.service.ListReferences, request))
	require.Equal(t, 1, h.replicas[firstGroup].barrierCount)
	for index, prefix := range request.Prefixes {
		require.Equal(t, encodeReferences(valuesByPrefix[prefix]...), response.References[index])
	}

	found, absent := body.Sum([]byte("3")), body.Sum([]byte("overwritten"))
	findRequest := &wire.FindKeysRequest{GroupId: firstGroup, StorageIds: [][]byte{absent[:], found[:]}, Limit: 10}
	require.Equal(t, [][]byte{makeKey("a3"), makeKey("b3")}, call(h, h.service.FindKeys, findRequest).Keys)
	findRequest.Limit = 1
	require.Equal(t, [][]byte{found[:]}, call(h, h.service.FindKeys, findRequest).StorageIds)
}

func TestReferenceScanSeeksPastTheKeysThatShareAHash(t *testing.T) {
	h := newHarness(t)
	h.runtime.setPaused("index maintenance", true)
	writes := []*wire.Write{h.newPut("a", "shared"), h.newPut("z", "moved and kept"), h.newPut("b", "single")}
	for index, name := range makeKeyNames(3000) {
		writes = append(writes, h.newPut(name, []string{"shared", "moved and kept", "moved"}[index%3]))
	}
	h.commitAll(writes)
	requireReferences := func(values ...string) {
		require.NoError(t, h.service.getGroup(firstGroup).machine.ReadSnapshot(func(s *state.Snapshot) error {
			references, err := s.AppendReferences(nil, body.Prefix{})
			require.Equal(t, encodeReferences(values...), references)
			require.Less(t, s.Iterator.Stats().ForwardStepCount[pebble.InterfaceCall], 100)
			return err
		}))
	}
	requireReferences("shared", "single", "moved and kept", "moved")

	move := h.beginMove(1, firstGroup, secondGroup, "key", "kez")
	move.freezeAndCopy()
	move.requirePhase(firstGroup, state.PhaseReleased)
	requireReferences("shared", "single", "moved and kept")
}

// A get that saw the batch could be followed by one that still finds the previous head in the cache.
func TestLookupDuringACommitWaitsOnlyForAKeyOfItsBatch(t *testing.T) {
	h := newHarness(t)
	h.putKeys("changed", "other")
	replica := h.replicas[firstGroup]
	replica.isApplyPaused = true
	h.startCommit(firstGroup, h.newDelete("changed"))
	h.runUntilIdle()
	replica.machine.ClearCache()
	batch := replica.store.DB.NewBatch()
	defer batch.Close()
	_, err := replica.machine.Apply(batch, replica.log[len(replica.log)-1])
	require.NoError(t, err)

	var changed *future[wire.LookupResponse]
	require.NoError(t, replica.machine.Commit(func() error {
		err := batch.Commit(pebble.NoSync)
		require.NotNil(t, h.getHead(firstGroup, "other"))
		// Only the first step runs here, because the second waits for this commit.
		changed = h.startLookup(firstGroup, "changed")
		first, _ := h.service.lookupWorkers.takeJob(nil)
		first.run()
		require.False(t, changed.isDone)
		return err
	}))
	require.Empty(t, changed.waitForResponse().Heads[0])
}
