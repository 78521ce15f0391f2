package index

import (
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane/certkv/internal/consensus"
	"github.com/corvane/certkv/internal/wire"
)

func (h *harness) purgeTenant(groupID uint32, tenantID uint64) {
	call(h, h.service.PurgeTenant, &wire.PurgeTenantRequest{GroupId: groupID, TenantId: tenantID})
}

func (h *harness) newTenantPut(tenantID uint64) *wire.Write {
	write := h.newPut("k", "v")
	write.Key = wire.AppendIndexKey(nil, tenantID, []byte("k"))
	return write
}

func TestTombstoneSetEqualsASetOfSerialNumbers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var set, decoded tombstoneSet
		var expected [64]bool
		for _, start := range rapid.SliceOf(rapid.Uint64Range(0, 56)).Draw(t, "starts") {
			end := start + rapid.Uint64Range(1, 6).Draw(t, "length")
			require.Equal(t, slices.Contains(expected[start:end], false), set.addInterval(start, end))
			for serial := start; serial < end; serial++ {
				expected[serial] = true
			}
		}
		for serial, isMember := range expected {
			require.Equal(t, isMember, set.containsTenant(wire.MakeTenantID(rapid.Uint64().Draw(t, "nonce"), uint64(serial))), "serial %d", serial)
		}
		require.Equal(t, len(slices.Compact(expected[:]))/2, set.countIntervals(), "adjacent intervals must merge")
		for start, end := range decodeRuns(set.encodeRuns()) {
			decoded.addInterval(start, end)
		}
		require.Equal(t, set, decoded)
	})
}

func TestChurnKeepsTombstonesBounded(t *testing.T) {
	const liveCount, lifetimeCount = 20, 2 * minJournalRowCount
	h, random := newHarness(t), rand.New(rand.NewPCG(1, 1))
	tenants := &h.replicas[firstGroup].machine.tenants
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
		require.LessOrEqual(t, tenants.tombstones.countIntervals(), liveCount+1)
	}
	h.advanceClock(10 * time.Second)
	require.LessOrEqual(t, len(tenants.rows), liveCount)
	journal := dumpRecords(t, h.replicas[firstGroup].store, journalPrefix)
	require.Less(t, len(journal), minJournalRowCount/2)

	h.restart(firstGroup)
	for _, tenantID := range purgedIDs {
		require.True(t, h.replicas[firstGroup].machine.tenants.isDeleted(tenantID), "tenant %016x", tenantID)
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
	move.requirePhase(firstGroup, phaseExporting)
	move.freezeAndCopy()
	move.requirePhase(firstGroup, phaseReleased)
	move.requirePhase(secondGroup, phaseActive)
	require.EqualValues(t, 5, h.getKeyCount(secondGroup), "the heads that the source had not removed yet")

	h.restart(secondGroup)
	h.runtime.setPaused("index maintenance", false)
	h.advanceClock(10 * maintenanceInterval)
	require.EqualValues(t, 1, h.getKeyCount(secondGroup))
	h.restart(secondGroup)
	require.Equal(t, []uint64{1, 5, 6, 8}, h.replicas[secondGroup].machine.tenants.tombstones.boundaries)
	for _, tenantID := range []uint64{1, 2, 3, 4, 6, 7} {
		h.requireStatus(tenantDeleted, secondGroup, h.newTenantPut(tenantID))
	}
	h.requireStatus(committed, secondGroup, h.newTenantPut(5))
	rapid.Check(t, func(t *rapid.T) { checkFollower(t, h.replicas[secondGroup]) })
}

// These bytes are part of format version 1, and must never change.
func TestTombstonesOfFormatVersion1AreRead(t *testing.T) {
	rows, err := hex.DecodeString("" +
		"0200000000000000" + "0500000000000000" + "0000000000000000" + "02" + // serial numbers 2 to 4
		"0700000000efcdab" + "0000000000000000" + "0000000000000000" + "01" + // 7, without heads
		"0900000000563412" + "0300000000000000" + "2c01000000000000" + "01" + // 9, with 3 heads
		"0600000000563412" + "0100000000000000" + "0a00000000000000" + "00") // 6 has 1 head and no tombstone
	require.NoError(t, err)
	var handover wire.Handover
	require.NoError(t, handover.UnmarshalVT([]byte{0x2a, 0x05, 0x01, 0x01, 0x08, 0xac, 0x02})) // 1, and 10 to 309

	var tenants tenantTable
	tenants.reset()
	require.NoError(t, tenants.loadRows(rows))
	require.Equal(t, []uint64{2, 5, 7, 8, 9, 10}, tenants.tombstones.boundaries)
	require.Equal(t, map[uint64]struct{}{0x1234560000000009: {}}, tenants.purging)
	require.Equal(t, usage{4, 310, 0}, tenants.getTotalUsage())
	tenants.mergeTombstones(handover.TombstoneRuns)
	require.Equal(t, []uint64{1, 5, 7, 8, 9, 310}, tenants.tombstones.boundaries)
}

func TestTombstonesOfAFullDirectoryFitIntoALogEntry(t *testing.T) {
	// 40 MiB of the smallest tenant records, evenly spaced among 20 billion purged tenants.
	const liveCount, spacing = 1_400_000, 15_000
	var set tombstoneSet
	for index := range uint64(liveCount) {
		set.addInterval(index*spacing+1, (index+1)*spacing)
	}
	require.Less(t, (&wire.Handover{TombstoneRuns: set.encodeRuns()}).SizeVT(), consensus.MaxEntryBytes*3/4)
}
