package body

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"lukechampine.com/blake3"
	"pgregory.net/rapid"
)

func TestSumMatchesBLAKE3AtEveryWriteBoundary(t *testing.T) {
	require.Equal(t, "af1349b9f5f9a1a6a0404dea36dcc9499bcb25c9adc112b7cc9a93cae41f3262", Sum(nil).String())
	data := make([]byte, 3*ChunkSize+1)
	for index := range data {
		data[index] = byte(index % 251)
	}
	for _, size := range []int{1, 64, 65, 1024, 1025, 2048, 3000, 4096, 8193, 16384, 16385, ChunkSize, ChunkSize + 1, 2 * ChunkSize, len(data)} {
		require.Equal(t, Hash(blake3.Sum256(data[:size])), Sum(data[:size]), "size %d", size)
	}
	require.ErrorIs(t, Verify(data[1:], Sum(data)), ErrCorrupt)
}

func TestPrefixContainsItsHashesAndSurvivesEncoding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		id := ComputeStorageID(rapid.SliceOf(rapid.Byte()).Draw(t, "data"))
		prefix := id.Prefix(rapid.Uint8Range(0, MaxPrefixLength).Draw(t, "length"))
		decoded, err := DecodePrefix(prefix.Encode())
		require.NoError(t, err)
		require.Equal(t, prefix, decoded)
		require.True(t, prefix.Contains(id) && prefix.Contains(prefix.GetFirstID()))
		require.LessOrEqual(t, prefix.GetFirstID().String(), id.String())
	})
}

func BenchmarkSum(b *testing.B) {
	for _, size := range []int{256, 1 << 10, 2 << 10, 4 << 10, 16 << 10, 64 << 10, 4 << 20} {
		data := make([]byte, size)
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			b.SetBytes(int64(size))
			for b.Loop() {
				Sum(data)
			}
		})
	}
}
