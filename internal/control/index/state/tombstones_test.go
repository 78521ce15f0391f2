package state

import (
	"encoding/hex"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
)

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
		require.Equal(t, len(slices.Compact(expected[:]))/2, set.CountIntervals(), "adjacent intervals must merge")
		for start, end := range decodeRuns(set.EncodeRuns()) {
			decoded.addInterval(start, end)
		}
		require.Equal(t, set, decoded)
	})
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
	require.Equal(t, []uint64{2, 5, 7, 8, 9, 10}, tenants.Tombstones.Boundaries)
	require.Equal(t, map[uint64]struct{}{0x1234560000000009: {}}, tenants.purging)
	require.Equal(t, Usage{KeyCount: 4, ValueBytes: 310}, tenants.GetTotalUsage())
	tenants.mergeTombstones(handover.TombstoneRuns)
	require.Equal(t, []uint64{1, 5, 7, 8, 9, 310}, tenants.Tombstones.Boundaries)
}

func TestTombstonesOfAFullDirectoryFitIntoALogEntry(t *testing.T) {
	// 40 MiB of the smallest tenant records, evenly spaced among 20 billion purged tenants.
	const liveCount, spacing = 1_400_000, 15_000
	var set tombstoneSet
	for index := range uint64(liveCount) {
		set.addInterval(index*spacing+1, (index+1)*spacing)
	}
	require.Less(t, (&wire.Handover{TombstoneRuns: set.EncodeRuns()}).SizeVT(), consensus.MaxEntryBytes*3/4)
}
