package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func (h *harness) requireRequestsRefused(reason string) {
	require.ErrorContains(h.t, h.startLookup(firstGroup, "key").waitForError(), reason)
	require.ErrorContains(h.t, h.startCommit(firstGroup, h.newDelete("key")).waitForError(), reason)
	request := &wire.ListReferencesRequest{GroupId: firstGroup, Prefixes: []uint32{1}}
	require.ErrorContains(h.t, startCall(h, h.service.ListReferences, request).waitForError(), reason)
}

func TestGroupWithoutThePublishedFloorRefusesRequestsAndFences(t *testing.T) {
	h := newHarness(t)
	h.putKeys("key")
	h.raiseFloor(firstGroup, 2)
	publishFloor := func(historyStartEpoch uint64) {
		h.publishMap(func(next *clustermap.Map) {
			next.EpochFloor, next.Groups = 3, map[uint32]*wire.Group{firstGroup: {Id: firstGroup, HistoryStartEpoch: historyStartEpoch}}
		})
	}
	publishFloor(1)
	fence := &wire.RaiseEpochFloorRequest{GroupId: firstGroup, EpochFloor: 4, RequiredFloor: 3}
	require.Error(t, startCall(h, h.service.RaiseEpochFloor, fence).waitForError())
	h.requireRequestsRefused("has epoch floor 2, but has committed 3")
	require.True(t, call(h, h.service.GetGroupStats, &wire.GetGroupStatsRequest{GroupId: firstGroup}).IsRolledBack)

	publishFloor(4)
	require.NotNil(t, h.getHead(firstGroup, "key"))
}

func TestUnverifiedNodeRefusesRequests(t *testing.T) {
	h := newHarness(t)
	h.service.options.IsHistoryVerified = func(uint32) bool { return false }
	h.requireRequestsRefused("not yet confirmed")
}

func TestRestoredGroupRefusesRequestsUntilRouteRepair(t *testing.T) {
	h := newHarness(t)
	h.putKeys("key")
	h.raiseFloor(firstGroup, 1<<wire.RecoveryGenerationEpochShift)
	h.requireRequestsRefused("waits for a route repair")
	h.publishMap(func(next *clustermap.Map) {
		next.Epoch = 1 << wire.RecoveryGenerationEpochShift
		next.Groups = map[uint32]*wire.Group{firstGroup: {Id: firstGroup, RequiredGeneration: 1}}
	})
	repair := &wire.RepairGroupRequest{GroupId: firstGroup, Number: 1 << wire.RecoveryGenerationNumberShift}
	sealed := call(h, h.service.RepairGroup, repair)
	h.requireRequestsRefused("waits for a route repair")

	repair.Assignment = &wire.SpanAssignment{Spans: sealed.Spans}
	call(h, h.service.RepairGroup, repair)
	require.NotNil(t, h.getHead(firstGroup, "key"))
}
