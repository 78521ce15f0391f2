package body

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyThePrefixOfASmallBodyMayDifferFromItsHash(t *testing.T) {
	for _, size := range []int{0, MaxChosenSize, MaxChosenSize + 1} {
		data := bytes.Repeat([]byte{7}, size)
		for bit := range 8 * StorageIDSize {
			id := ComputeStorageID(data)
			id[bit/8] ^= 1 << (bit % 8)
			isAccepted := bit < ChosenPrefixLength && size <= MaxChosenSize
			require.Equal(t, isAccepted, id.Verify(data) == nil, "size=%d bit=%d", size, bit)
		}
	}
}

func TestRefRestoresItsPlacement(t *testing.T) {
	hash := Hash{0x12, 0x34, 0x56}
	for _, prefix := range []uint16{0, 0x1235, 0xffff} {
		ref := NewRef(hash, 1, ChoosePlacement(prefix))
		require.Equal(t, StorageID{byte(prefix >> 8), byte(prefix), 0x56}, ref.StorageID)
		require.Equal(t, ChoosePlacement(prefix), ref.GetPlacement())
		require.True(t, ref.GetPlacement().IsValidFor(MaxChosenSize))
		require.False(t, ref.GetPlacement().IsValidFor(MaxChosenSize+1))
	}
	require.Equal(t, PlacedByHash, NewRef(hash, 1, ChoosePlacement(0x1234)).GetPlacement())
	require.False(t, (ChoosePlacement(0xffff) + 1).IsValidFor(1))
}
