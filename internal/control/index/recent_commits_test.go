package index

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func (h *harness) listRecent(recentFloor uint64, prefixes ...uint32) *wire.ListReferencesResponse {
	if len(prefixes) == 0 {
		prefixes = []uint32{body.Prefix{}.Encode()}
	}
	return call(h, h.service.ListReferences, &wire.ListReferencesRequest{GroupId: firstGroup, Prefixes: prefixes, RecentFloor: recentFloor})
}

func (h *harness) putUnderFloor(floor uint64, name, value string) {
	h.publishMap(func(next *clustermap.Map) { next.Epoch = max(next.Epoch, floor) })
	h.raiseFloor(firstGroup, floor)
	h.commitAll([]*wire.Write{h.signWrite(h.newPut(name, value), floor, 1, 2)})
}

func TestRecentListHasThePutsSinceAFloorWhereverTheirKeysAre(t *testing.T) {
	h := newHarness(t)
	h.putUnderFloor(20, "a", "old")
	h.putUnderFloor(21, "b", "moved")
	h.putUnderFloor(22, "c", "new")
	h.beginMove(1, firstGroup, secondGroup, "b", "c").finish()
	response := h.listRecent(21)
	require.False(t, response.LacksRecentCommits)
	require.Equal(t, slices.Concat(encodeReferences("moved"), encodeReferences("new")), response.References[0])

	prefix := body.ComputeStorageID([]byte("new")).Prefix(8).Encode()
	require.Equal(t, [][]byte{nil, encodeReferences("new")}, h.listRecent(22, prefix^1, prefix).References)
	request := &wire.ListReferencesRequest{GroupId: firstGroup, Prefixes: []uint32{prefix, 1}, RecentFloor: 22}
	require.ErrorContains(t, startCall(h, h.service.ListReferences, request).waitForError(), "another length")
}

func TestRecentListReportsForgottenPuts(t *testing.T) {
	for name, forget := range map[string]func(*harness){
		"restart": func(h *harness) { h.restart(firstGroup) },
		"age":     func(h *harness) { h.advanceClock(3 * time.Minute) },
	} {
		h := newHarness(t)
		h.putUnderFloor(20, "a", "old")
		forget(h)
		h.putUnderFloor(21, "b", "new")
		require.True(t, h.listRecent(20).LacksRecentCommits, name)
		require.False(t, h.listRecent(21).LacksRecentCommits, name)
		require.Equal(t, encodeReferences("new"), h.listRecent(21).References[0], name)
	}
}
