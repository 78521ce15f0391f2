package index

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func (h *harness) listChanges(groupID uint32, prefix string, after *wire.ChangePosition) *wire.ListChangesResponse {
	span := &wire.Span{Start: makeKey(prefix), End: makeKey(prefix + "\xff")}
	return call(h, h.service.ListChanges, &wire.ListChangesRequest{GroupId: groupID, Span: span, After: after})
}

func describeChanges(response *wire.ListChangesResponse) (descriptions []string) {
	for _, change := range response.Changes {
		descriptions = append(descriptions, fmt.Sprintf("%s %d %t", change.Key[wire.TenantIDSize:], change.Version, change.IsDeleted))
	}
	return descriptions
}

func TestChangesHavePutsDeletesAndExpiries(t *testing.T) {
	h := newHarness(t)
	h.putKeys("before")
	start := h.listChanges(firstGroup, "", nil).Position
	first := h.requireStatus(committed, firstGroup, h.newPut("a", "value")).Version
	second := h.requireStatus(committed, firstGroup, h.newExpiringPut("b", time.Second)).Version
	h.commitAll([]*wire.Write{h.newDelete("a"), h.newDelete("absent")})
	h.advanceClock(3 * time.Second)
	response := h.listChanges(firstGroup, "", start)
	require.Equal(t, []string{
		fmt.Sprintf("a %d false", first), fmt.Sprintf("b %d false", second), fmt.Sprintf("a %d true", first), fmt.Sprintf("b %d true", second),
	}, describeChanges(response))
	require.Empty(t, h.listChanges(firstGroup, "", response.Position).Changes)
}

func TestMoveIsReportedInPlaceOfChanges(t *testing.T) {
	h := newHarness(t)
	h.putKeys("key-1", "other")
	starts := map[uint32]*wire.ChangePosition{}
	for _, groupID := range []uint32{firstGroup, secondGroup} {
		starts[groupID] = h.listChanges(groupID, "", nil).Position
	}
	h.beginMove(1, firstGroup, secondGroup, "key", "kez").finish()
	h.beginMove(2, secondGroup, firstGroup, "key", "kez").finish()
	for groupID, start := range starts {
		response := h.listChanges(groupID, "", start)
		require.Empty(t, response.Changes)
		require.Len(t, response.MovedSpans, 1)
		require.Equal(t, [][]byte{makeKey("key"), makeKey("kez")}, [][]byte{response.MovedSpans[0].Start, response.MovedSpans[0].End})
		require.Empty(t, h.listChanges(groupID, "other", start).MovedSpans)
		require.Empty(t, h.listChanges(groupID, "", response.Position).MovedSpans)
	}
}

func TestPositionOfLostChangesOrAnotherHistoryIsExpired(t *testing.T) {
	h := newHarness(t)
	start := h.listChanges(firstGroup, "", nil).Position
	h.putKeys("a")
	require.True(t, h.listChanges(firstGroup, "", &wire.ChangePosition{Index: start.Index, Term: start.Term + 1}).IsExpired)
	current := h.listChanges(firstGroup, "", start).Position
	h.restart(firstGroup)
	require.True(t, h.listChanges(firstGroup, "", start).IsExpired)
	require.False(t, h.listChanges(firstGroup, "", current).IsExpired)
}

func TestChangesNeedAConfirmedTermOrABarrier(t *testing.T) {
	h := newHarness(t)
	leader := h.replicas[firstGroup]
	for request, expectedCount := range map[*wire.ListChangesRequest]int{
		{}: 1, {ConfirmedTerm: leader.Status().Term + 1}: 1, {ConfirmedTerm: leader.Status().Term}: 0, {AllowsStale: true}: 0,
	} {
		previousCount := leader.barrierCount
		request.GroupId, request.Span = firstGroup, &wire.Span{}
		call(h, h.service.ListChanges, request)
		require.Equal(t, expectedCount, leader.barrierCount-previousCount, "request=%v", request)
	}
}
