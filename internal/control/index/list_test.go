package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func makeListRequest(start string, limit uint32) *wire.ListKeysRequest {
	return &wire.ListKeysRequest{GroupId: firstGroup, Start: makeKey(start), End: getTenantEnd(), Limit: limit}
}

func TestCachedListFollowsWritesWithoutAWorker(t *testing.T) {
	h := newHarness(t)
	h.putKeys("a", "b", "c")
	require.Equal(t, []string{"a", "b", "c"}, h.listNames("", 10))
	h.runtime.setPaused("index list", true)
	h.commitAll([]*wire.Write{h.newDelete("b"), h.newPut("bb", "value"), h.newExpiringPut("d", time.Second)})
	require.Equal(t, []string{"a", "bb", "c", "d"}, h.listNames("", 2))
	h.runtime.setPaused("index maintenance", true)
	h.advanceClock(2 * time.Second)
	require.Equal(t, []string{"bb", "c"}, h.listNames("b", 10))
}

func TestListEntryHasTheFieldsOfTheHead(t *testing.T) {
	h := newHarness(t)
	for _, source := range []string{"scan", "update of the cache"} {
		write := h.newExpiringPut("key", time.Hour)
		write.ContentType, write.Metadata = source, []byte(`{"a":1}`)
		h.commitAll([]*wire.Write{write})
		entry, rest := wire.UnpackListEntry(nil, call(h, h.service.ListKeys, makeListRequest("", 10)).Entries)
		require.Empty(t, rest)
		head := h.getHead(firstGroup, "key")
		require.Equal(t,
			[]any{makeKey("key"), head.Version, head.Hash, head.Size, head.ExpiresAtMs, head.ElapsedExpiryMs, source, write.Metadata},
			[]any{
				entry.GetIndexKey(), entry.GetVersion(), entry.GetHash(), entry.GetSize(), entry.GetExpiresAtMs(), entry.GetElapsedExpiryMs(),
				string(entry.GetContentType()), entry.GetMetadata(),
			})
	}
}

func TestListSkipsTheBarrierOnlyInTheConfirmedTerm(t *testing.T) {
	h := newHarness(t)
	leader := h.service.getGroup(firstGroup).replica.(*testReplica)
	term := leader.Status().Term
	for confirmedTerm, expectedCount := range map[uint64]int{0: 1, term: 0, term + 1: 1} {
		request, previousCount := makeListRequest("", 1), leader.barrierCount
		request.ConfirmedTerm = confirmedTerm
		call(h, h.service.ListKeys, request)
		require.Equal(t, expectedCount, leader.barrierCount-previousCount, "confirmed_term=%d", confirmedTerm)
	}
}

func TestShortListOvertakesLongScansOfItsTenant(t *testing.T) {
	h := newHarness(t)
	h.putKeys(append(makeKeyNames(5000), "z")...)
	h.runtime.setPaused("index list", true)
	var servedLimits []uint32
	for _, request := range []*wire.ListKeysRequest{makeListRequest("", 5000), makeListRequest("z", 1)} {
		h.service.ListKeys(request, func(_ *wire.ListKeysResponse, err error) {
			require.NoError(t, err)
			servedLimits = append(servedLimits, request.Limit)
		})
	}
	h.runUntilIdle()
	h.runtime.setPaused("index list", false)
	h.runUntilIdle()
	require.Equal(t, []uint32{1, 5000}, servedLimits)
}

func TestListIsDroppedAfterItsCallersTimeout(t *testing.T) {
	h := newHarness(t)
	h.runtime.setPaused("index list", true)
	request := makeListRequest("", 1)
	request.TimeoutMs = 100
	list := startCall(h, h.service.ListKeys, request)
	h.advanceClock(time.Second)
	h.runtime.setPaused("index list", false)
	require.Equal(t, rpc.CodeBusy, rpc.Classify(list.waitForError()).Code)
}
