package body

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"lukechampine.com/blake3"
)

func makeRandomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func TestTreeMergesToTheLibraryHash(t *testing.T) {
	data, sizes := makeRandomBytes(MaxSize), []int{0, 1, 1024, 1025, MaxSize - 1, MaxSize}
	for size := simdSize; size <= 18*ChunkSize; size += simdSize {
		sizes = append(sizes, size-1, size, size+1, size+rand.IntN(simdSize))
	}
	for _, size := range sizes {
		hash, tree := SumTree(data[:size])
		require.Equal(t, Hash(blake3.Sum256(data[:size])), hash, "size %d", size)
		require.Len(t, tree, GetTreeSize(size))
		require.Equal(t, size > ChunkSize, tree.Verify(hash, size) == nil, "size %d", size)
	}
}

func TestTreeDetectsDamageInEveryChunkAndSubtreeHash(t *testing.T) {
	data := makeRandomBytes(10*ChunkSize + 100)
	hash, tree := SumTree(data)
	for offset := 0; offset < len(data); offset += ChunkSize {
		chunk := slices.Clone(data[offset:min(offset+ChunkSize, len(data))])
		require.NoError(t, tree.VerifyChunk(chunk, offset))
		require.ErrorIs(t, tree.VerifyChunk(chunk, (offset+ChunkSize)%(11*ChunkSize)), ErrCorrupt, "wrong offset")
		require.ErrorIs(t, tree.VerifyChunk(chunk[:len(chunk)-1], offset), ErrCorrupt, "truncated")
		chunk[rand.IntN(len(chunk))] ^= 1
		require.ErrorIs(t, tree.VerifyChunk(chunk, offset), ErrCorrupt)
	}
	for index := range tree {
		damaged := slices.Clone(tree)
		damaged[index] ^= 1
		require.ErrorIs(t, damaged.Verify(hash, len(data)), ErrCorrupt)
		require.ErrorIs(t, tree[:index].Verify(hash, len(data)), ErrCorrupt)
	}
}
