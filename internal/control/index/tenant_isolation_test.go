package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
	"github.com/corvane/certkv/internal/control/index/store"
	"github.com/corvane/certkv/internal/platform/budget"
)

const otherTenant = testTenant + 1

func (h *harness) newOtherTenantsPut(ttl time.Duration) *wire.Write {
	write := h.newExpiringPut("key", ttl)
	write.Key = wire.AppendIndexKey(nil, otherTenant, []byte("key"))
	return write
}

func TestFullShareOfResultsRefusesOnlyItsTenant(t *testing.T) {
	const tooManyResults = wire.WriteStatus_WRITE_STATUS_TOO_MANY_RESULTS
	h := newHarness(t)
	h.service.getGroup(firstGroup).committer.maxResultCount = 100
	h.putKeys(makeKeyNames(80)...)
	for range 2 {
		results := h.startCommit(firstGroup, h.newPut("refused", ""), h.newOtherTenantsPut(0)).waitForResponse().Results
		require.Equal(t, []wire.WriteStatus{tooManyResults, committed}, []wire.WriteStatus{results[0].Status, results[1].Status})
		require.NotZero(t, results[1].Version)
		h.requireStatus(tooManyResults, firstGroup, h.newPut("refused", ""))
		require.Nil(t, h.getHead(firstGroup, "refused"))
		h.restart(firstGroup)
	}

	h.advanceClock(time.Minute)
	for range 80 {
		h.requireStatus(committed, firstGroup, h.newOtherTenantsPut(0))
	}
	h.requireStatus(tooManyResults, firstGroup, h.newOtherTenantsPut(0))
	h.putKeys("accepted")
}

func TestBacklogOfExpiredKeysDelaysNoOtherTenant(t *testing.T) {
	const keyCount = state.MaxPassKeyCount + 4*state.MaxSweepKeyCount
	h := newHarness(t)
	writes := []*wire.Write{h.newOtherTenantsPut(2 * time.Hour)}
	for index, name := range makeKeyNames(keyCount) {
		writes = append(writes, h.newExpiringPut(name, time.Hour+time.Duration(index/100)*time.Millisecond))
	}
	h.commitAll(writes)
	h.acceptJump(firstGroup, day)
	for h.getKeyCount(firstGroup) > 2*state.MaxSweepKeyCount {
		h.advanceClock(sweepInterval)
	}
	require.Zero(t, h.replicas[firstGroup].machine.Tenants.GetUsage(otherTenant))

	h.setClocks(firstGroup, 0)
	require.Zero(t, h.getKeyCount(firstGroup), "the skipped keys are removed before group time goes back")
}

// loadBudget gives the service the budget of a node with requests, which is the smallest.
func (h *harness) loadBudget() {
	loaded := &budget.Budget{}
	for range 100 {
		loaded.RecordWrite(time.Millisecond)
	}
	require.InDelta(h.t, budget.MinShare, loaded.ObserveShare(h.runtime.now), 0)
	h.service.options.Budget = loaded
}

func TestSweepOfABacklogFollowsTheBudget(t *testing.T) {
	const keyCount = 8 * state.MaxSweepKeyCount
	h := newHarness(t)
	var writes []*wire.Write
	for _, name := range makeKeyNames(keyCount) {
		writes = append(writes, h.newExpiringPut(name, time.Minute))
	}
	h.commitAll(writes)
	h.advanceClock(time.Minute - time.Second)
	h.loadBudget()
	for h.getKeyCount(firstGroup) == keyCount {
		h.advanceClock(sweepInterval)
	}
	h.advanceClock(10 * sweepInterval)
	require.EqualValues(t, keyCount-state.MaxSweepKeyCount, h.getKeyCount(firstGroup))
	h.advanceClock(5 * time.Second)
	require.Zero(t, h.getKeyCount(firstGroup))
}

func TestSweepsKeepTwiceTheRateOfWrites(t *testing.T) {
	h := newHarness(t)
	h.loadBudget()
	g := h.service.getGroup(firstGroup)
	g.load.writesPerSecond = 10_000
	require.Equal(t, 25*time.Millisecond, 500*sweepDurationPerKey+g.computePause(budget.Normal, 500, sweepDurationPerKey, sweptKeysPerWrite))
}

func TestBudgetDelaysTheHeadsOfAMoveButNotItsChanges(t *testing.T) {
	h := newHarness(t)
	h.loadBudget()
	g, keys := h.service.getGroup(firstGroup), make([][]byte, 100)
	heads := &wire.MoveChunk{Keys: keys, NextCursor: []byte{store.HeadPrefix}}
	require.Positive(t, g.computeExportPause(heads))
	require.Zero(t, g.computeExportPause(&wire.MoveChunk{Keys: keys, NextCursor: []byte{store.ChangePrefix}}))
	g.load.writesPerSecond = 25_000
	require.Zero(t, g.computeExportPause(heads), "the copy must outrun a tenant that appends keys")
}

func TestSearchByHashPassesKeysThatAwaitTheSweeper(t *testing.T) {
	h, hash := newHarness(t), body.Sum([]byte("value"))
	h.runtime.setPaused("index maintenance", true)
	writes := []*wire.Write{h.newPut("live", "value")}
	for _, name := range makeKeyNames(1000) {
		write := h.newPut(name, "value")
		write.TtlMs, writes = 1000, append(writes, write)
	}
	h.commitAll(writes)
	h.acceptJump(firstGroup, day)
	request := &wire.ListKeysRequest{GroupId: firstGroup, Start: makeKey(""), End: getTenantEnd(), Limit: 1, Hash: hash[:]}
	require.Equal(t, h.getHead(firstGroup, "live"), decodeHead(t, call(h, h.service.ListKeys, request).MatchingHead))

	g := h.service.getGroup(firstGroup)
	search := &list{group: g, request: request, page: state.NewListPage(request, clocks.Reading{})}
	duringRename := startCall(h, func(_ *wire.ListKeysRequest, reply func(*wire.ListKeysResponse, error)) { search.reply = reply }, request)
	require.NoError(t, search.scan())
	h.commitAll([]*wire.Write{h.newPut("earlier", "value"), h.newDelete("live")})
	search.scanRest(nil)
	require.NotEmpty(t, duringRename.waitForResponse().MatchingHead)

	h.commitAll([]*wire.Write{h.newDelete("earlier")})
	response := call(h, h.service.ListKeys, request)
	require.Empty(t, response.MatchingHead)
	require.True(t, keyspan.Set(response.SearchedSpans).Covers(keyspan.ForTenant(testTenant)))
}

func TestRequestForUsageOvertakesTheBacklogOfManyTenants(t *testing.T) {
	h := newHarness(t)
	writes := []*wire.Write{h.newOtherTenantsPut(2 * time.Hour)}
	for index, name := range makeKeyNames(8 * state.MaxSweepKeyCount) {
		write := h.newExpiringPut(name, time.Hour)
		write.Key, writes = wire.AppendIndexKey(nil, uint64(1+index%100), []byte(name)), append(writes, write)
	}
	h.commitAll(writes)
	h.acceptJump(firstGroup, day)
	call(h, h.service.GetUsage, &wire.GetUsageRequest{GroupId: firstGroup, TenantIds: []uint64{otherTenant}})
	for h.getKeyCount(firstGroup) > 4*state.MaxSweepKeyCount {
		h.advanceClock(sweepInterval)
	}
	require.Zero(t, h.replicas[firstGroup].machine.Tenants.GetUsage(otherTenant))
	h.advanceClock(time.Second)
	require.Zero(t, h.getKeyCount(firstGroup))
	checkDerivedState(t, h.replicas[firstGroup])
}
