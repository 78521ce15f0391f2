package backup

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
)

func TestChunksReproduceEveryGenerationOfHeads(t *testing.T) {
	ctx, repository, random := t.Context(), newFixture(t).repository, rand.New(rand.NewPCG(1, 2))
	generateHead := func() head {
		key := fmt.Sprint(random.Uint64())
		return head{TenantID: 1 + random.Uint64N(3), Key: key, Hash: body.Sum([]byte(key))}
	}
	var heads []head
	var chunks []chunk
	writeAndCompare := func(insertedCount int) (writtenBytes int64) {
		for range insertedCount {
			heads = append(heads, generateHead())
		}
		slices.SortFunc(heads, compareHeads)
		index, err := repository.buildIndex(ctx)
		require.NoError(t, err)
		defer index.close()
		writer := &chunkWriter{index: index, uploader: repository.newUploader(ctx), earlierChunks: chunks}
		for _, added := range heads {
			require.NoError(t, writer.addHead(ctx, added))
		}
		require.NoError(t, errors.Join(writer.finish(ctx), writer.uploader.finish()))
		chunks = writer.chunks
		for _, written := range writer.uploader.packs {
			writtenBytes += written.Size
		}

		index, err = repository.buildIndex(ctx)
		require.NoError(t, err)
		defer index.close()
		var actual []head
		for _, source := range chunks {
			read, err := index.readHeads(ctx, source)
			require.NoError(t, err)
			require.Less(t, len(read), maxChunkHeadCount)
			require.Less(t, source.StartAfter, read[0].Key)
			actual = append(actual, read...)
		}
		require.True(t, slices.Equal(heads, actual), "read %d heads; expected the %d written ones", len(actual), len(heads))
		return writtenBytes
	}
	fullBytes := writeAndCompare(5 * newChunkHeadCount)
	require.Zero(t, writeAndCompare(0))
	for index := 0; index < len(heads); index += 100 {
		heads[index].Hash = generateHead().Hash
	}
	require.Less(t, writeAndCompare(0), fullBytes/50)
	heads[7].Metadata, heads[len(heads)-1].ExpiresAt = "1", 1
	for range 3 {
		heads = slices.DeleteFunc(heads, func(head) bool { return random.IntN(14) == 0 })
		writeAndCompare(len(heads) / 14)
	}
	heads = slices.Delete(heads, 100, 3*newChunkHeadCount)
	writeAndCompare(0)
	writeAndCompare(2 * len(heads))
	heads = nil
	writeAndCompare(0)
}
