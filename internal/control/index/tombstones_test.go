package index

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
	"github.com/corvane/certkv/internal/control/index/store"
)

func (h *harness) purgeTenant(groupID uint32, tenantID uint64) {
	call(h, h.service.PurgeTenant, &wire.PurgeTenantRequest{GroupId: groupID, TenantId: tenantID})
}

func (h *harness) newTenantPut(tenantID uint64) *wire.Write {
	write := h.newPut("k", "v")
	write.Key = wire.AppendIndexKey(nil, tenantID, []byte("k"))
	return write
}

func TestChurnKeepsTombstonesBounded(t *testing.T) {
	const liveCount, lifetimeCount = 20, 2 * state.MinJournalRowCount
	h, random := newHarness(t), rand.New(rand.NewPCG(1, 1))
	tenants := &h.replicas[firstGroup].machine.Tenants
	var liveIDs, purgedIDs []uint64
	for serial := uint64(1); serial <= lifetimeCount; serial++ {
		liveIDs = append(liveIDs, wire.MakeTenantID(random.Uint64(), serial))
		if serial%100 == 0 {
			h.requireStatus(committed, firstGroup, h.newTenantPut(liveIDs[len(liveIDs)-1]))
		}
		if len(liveIDs) > liveCount {
			index := 1 + random.IntN(liveCount) // The first tenant stays.
			h.purgeTenant(firstGroup, liveIDs[index])
			purgedIDs = append(purgedIDs, liveIDs[index])
			liveIDs = slices.Delete(liveIDs, index, index+1)
		}
		require.LessOrEqual(t, tenants.Tombstones.CountIntervals(), liveCount+1)
	}
	h.advanceClock(10 * time.Second)
	require.LessOrEqual(t, len(tenants.Rows), liveCount)
	journal := dumpRecords(t, h.replicas[firstGroup].store, store.JournalPrefix)
	require.Less(t, len(journal), state.MinJournalRowCount/2)

	h.restart(firstGroup)
	for _, tenantID := range purgedIDs {
		require.True(t, h.replicas[firstGroup].machine.Tenants.IsDeleted(tenantID), "tenant %016x", tenantID)
	}
	h.requireStatus(tenantDeleted, firstGroup, h.newTenantPut(purgedIDs[0]))
	for _, tenantID := range liveIDs {
		h.requireStatus(committed, firstGroup, h.newTenantPut(tenantID))
	}
}

// The target has only some of the tombstones, like a group that was added after the other purges.
func TestMoveAcrossPurgedTenantsMergesTombstones(t *testing.T) {
	h := newHarness(t)
	h.runtime.setPaused("index maintenance", true)
	for tenantID := uint64(1); tenantID <= 6; tenantID++ {
		h.requireStatus(committed, firstGroup, h.newTenantPut(tenantID))
	}
	for _, tenantID := range []uint64{1, 2, 4, 6, 7} { // The last has no heads.
		h.purgeTenant(firstGroup, tenantID)
	}
	h.purgeTenant(secondGroup, 3)
	move := &testMove{h: h, number: 1, span: &wire.Span{End: getTenantEnd()}, source: firstGroup, target: secondGroup}
	move.requirePhase(firstGroup, state.PhaseExporting)
	move.freezeAndCopy()
	move.requirePhase(firstGroup, state.PhaseReleased)
	move.requirePhase(secondGroup, state.PhaseActive)
	require.EqualValues(t, 5, h.getKeyCount(secondGroup), "the heads that the source had not removed yet")

	h.restart(secondGroup)
	h.runtime.setPaused("index maintenance", false)
	h.advanceClock(10 * maintenanceInterval)
	require.EqualValues(t, 1, h.getKeyCount(secondGroup))
	h.restart(secondGroup)
	require.Equal(t, []uint64{1, 5, 6, 8}, h.replicas[secondGroup].machine.Tenants.Tombstones.Boundaries)
	for _, tenantID := range []uint64{1, 2, 3, 4, 6, 7} {
		h.requireStatus(tenantDeleted, secondGroup, h.newTenantPut(tenantID))
	}
	h.requireStatus(committed, secondGroup, h.newTenantPut(5))
	rapid.Check(t, func(t *rapid.T) { checkFollower(t, h.replicas[secondGroup]) })
}
