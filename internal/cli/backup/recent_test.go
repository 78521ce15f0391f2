package backup

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
)

func TestHashesLeaveMemoryOneGenerationAfterTheyReachTheIndex(t *testing.T) {
	index, err := newFixture(t).repository.buildIndex(t.Context())
	require.NoError(t, err)
	defer index.close()
	recent, first := newRecentHashes(index), body.Hash{}
	for generation, expectedInMemory := range []bool{true, false} {
		for number := range generationHashCount {
			var hash body.Hash
			binary.BigEndian.PutUint64(hash[:], uint64(generation*generationHashCount+number))
			require.NoError(t, recent.addHash(hash))
		}
		isStored, err := index.isStored(first)
		require.NoError(t, err)
		require.True(t, isStored)
		require.Equal(t, expectedInMemory, recent.contains(first))
	}
}
