package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/index/state"
)

func (h *harness) setLeading(isLeading bool) {
	h.replicas[firstGroup].status.IsServingLeader = isLeading
	h.service.getGroup(firstGroup).maintainer.task.Schedule(0)
	h.runUntilIdle()
}

func TestLeaderForwardsABoundedSampleToItsNextLeader(t *testing.T) {
	h := newHarness(t)
	keyCounts := map[uint32]int{}
	h.service.options.SendWarmHeads = func(nodeID uint32, request *wire.LookupRequest) { keyCounts[nodeID] += len(request.Keys) }
	successors := h.replicas[firstGroup].ListSuccessors()
	first, second := consensus.GetReplicaNodeID(successors[0]), consensus.GetReplicaNodeID(successors[1])
	for _, name := range makeKeyNames(maxStandbyKeyCount + 1) {
		h.startLookup(firstGroup, name).waitForResponse()
	}
	h.advanceClock(2 * maintenanceInterval)
	require.Equal(t, map[uint32]int{first: maxStandbyKeyCount}, keyCounts)

	h.publishMap(func(next *clustermap.Map) {
		next.Groups = map[uint32]*wire.Group{firstGroup: {Id: firstGroup, PreferredLeader: second}}
	})
	h.startLookup(firstGroup, "k").waitForResponse()
	h.advanceClock(maintenanceInterval)
	require.Equal(t, map[uint32]int{first: maxStandbyKeyCount, second: 1}, keyCounts)
}

func TestStandbyCachesForwardedKeysAndFollowsTheirWrites(t *testing.T) {
	h := newHarness(t)
	h.putKeys("k")
	h.restart(firstGroup)
	h.setLeading(false)
	call(h, h.service.WarmHeads, &wire.LookupRequest{GroupId: firstGroup, Keys: [][]byte{makeKey("k")}})
	h.runUntilIdle()
	deletion := &wire.LoggedWrite{Key: makeKey("k"), RequestId: h.newDelete("k").RequestId, DeadlineMs: h.newDelete("k").DeadlineMs}
	h.replicas[firstGroup].Propose(state.EncodeEntry(&wire.IndexEntry{Writes: []*wire.LoggedWrite{deletion}}), func(any, error) {})
	h.setLeading(true)

	cached := h.startLookup(firstGroup, "k")
	require.True(t, cached.isDone)
	require.Empty(t, cached.response.Heads[0])
}

func TestFormerLeaderKeepsItsCacheForTheRetention(t *testing.T) {
	h := newHarness(t)
	h.putKeys("k")
	cache := &h.replicas[firstGroup].machine.Cache
	h.setLeading(false)
	h.advanceClock(cacheRetention - maintenanceInterval)
	require.Equal(t, 1, cache.Len())
	h.advanceClock(maintenanceInterval)
	require.Zero(t, cache.Len())
}
