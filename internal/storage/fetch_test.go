package storage

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/storage/segment"
)

func TestBatchKeepsItsOrderWithAbsentAndLargeBodies(t *testing.T) {
	t.Parallel()
	f := startFakeControl(t)
	started := f.startServingNodes(2)[0]
	request, absent := &wire.FetchBodiesRequest{}, newBody(0, 1)
	var expectedSizes []int32
	var expected []byte
	for index, size := range []int{100, 32<<10 + 1, 200, 3 << 20, 50_000, 0, 300_000} {
		value := newBody(1+index, size)
		started.storeBody(value)
		request.StorageIds = append(append(request.StorageIds, value.StorageID[:]...), absent.StorageID[:]...)
		expectedSizes, expected = append(expectedSizes, int32(size), wire.SizeAbsent), append(expected, value.Data...)
	}
	for round := range 3 {
		response, attachment, err := wire.FetchBodies.Exchange(t.Context(), f.gateway, started.getTarget(), request, nil)
		require.NoError(t, err)
		require.Equal(t, expectedSizes, response.Sizes)
		require.True(t, bytes.Equal(expected, attachment), "attachment of %d bytes in round %d", len(attachment), round)
	}
}

func TestChecksumOfAFetchedCopyIsVerified(t *testing.T) {
	t.Parallel()
	f, value := startFakeControl(t), newBody(1, 64<<10)
	nodes := f.startServingNodes(2)
	for _, started := range nodes {
		started.storeBody(value)
	}
	nodes[0].corruptCopy(value)
	response, err := wire.FetchBodies.Call(t.Context(), f.gateway, nodes[0].getTarget(), &wire.FetchBodiesRequest{StorageIds: value.StorageID[:]})
	require.NoError(t, err)
	require.Equal(t, []int32{wire.SizeAbsent}, response.Sizes)
	f.waitForStats(nodes[0].id, func(stats *wire.StorageStats) bool { return stats.RepairedBodies == 1 })
	require.Equal(t, value.Data, nodes[0].fetchBody(value.StorageID))
}

func TestFetchChunksReturnsARangeWithItsTree(t *testing.T) {
	t.Parallel()
	f := startFakeControl(t)
	started := f.startServingNodes(2)[0]
	for _, size := range []int{300_000, 3 << 20} {
		value := newBody(size, size)
		request := &wire.FetchChunksRequest{StorageId: value.StorageID[:], Start: body.ChunkSize, End: 3 * body.ChunkSize, NeedsTree: true}
		response, err := wire.FetchChunks.Call(t.Context(), f.gateway, started.getTarget(), request)
		require.NoError(t, err)
		require.False(t, response.IsFound)

		started.storeBody(value)
		response, attachment, err := wire.FetchChunks.Exchange(t.Context(), f.gateway, started.getTarget(), request, nil)
		require.NoError(t, err)
		require.NoError(t, body.Tree(response.Tree).Verify(value.StorageID.GetExpectedHash(), size))
		require.True(t, bytes.Equal(value.Data[request.Start:request.End], attachment))

		for _, request.End = range []uint32{0, request.Start, body.MaxSize} {
			_, err = wire.FetchChunks.Call(t.Context(), f.gateway, started.getTarget(), request)
			require.Equal(t, rpc.CodeInvalid, rpc.Classify(err).Code)
		}
	}
}

// The first round opens the segment, and the second reads asynchronously.
func TestBatchOfSmallBodiesKeepsItsOrder(t *testing.T) {
	t.Parallel()
	f := startFakeControl(t)
	started := f.startServingNodes(2)[0]
	request, expectedSizes := &wire.FetchBodiesRequest{}, []int32{100, 0, 32<<10 - 1, 1 << 10}
	var expected []byte
	for index, size := range expectedSizes {
		value := newBody(index, int(size))
		started.storeBody(value)
		request.StorageIds, expected = append(request.StorageIds, value.StorageID[:]...), append(expected, value.Data...)
	}
	for round := range 2 {
		response, attachment, err := wire.FetchBodies.Exchange(t.Context(), f.gateway, started.getTarget(), request, nil)
		require.NoError(t, err)
		require.Equal(t, expectedSizes, response.Sizes)
		require.True(t, bytes.Equal(expected, attachment), "attachment of %d bytes in round %d", len(attachment), round)
	}
}

func TestUncachedBatchesKeepTheirOrder(t *testing.T) {
	t.Parallel()
	const bodyCount, batchLength = 1000, 8
	f := startFakeControl(t)
	started := f.startServingNodes(2)[0]
	var hashes, content []byte
	store := &wire.StoreBodiesRequest{}
	for index := range bodyCount {
		value := newBody(index, 10_000)
		store.Items = append(store.Items, newItem(value, f.maps.Get().Epoch))
		hashes, content = append(hashes, value.StorageID[:]...), append(content, value.Data...)
	}
	_, _, err := wire.StoreBodies.Exchange(t.Context(), f.gateway, started.getTarget(), store, [][]byte{content})
	require.NoError(t, err)
	for index := 0; index < bodyCount; index += batchLength {
		request := &wire.FetchBodiesRequest{StorageIds: hashes[index*body.StorageIDSize:][:batchLength*body.StorageIDSize]}
		_, attachment, err := wire.FetchBodies.Exchange(t.Context(), f.gateway, started.getTarget(), request, nil)
		require.NoError(t, err)
		require.True(t, bytes.Equal(content[index*10_000:][:batchLength*10_000], attachment), "batch at body %d", index)
	}
}

// The first range opens the file, and the others are read asynchronously.
func TestRangesWithoutATreeAreCorrectOnEveryReadPath(t *testing.T) {
	t.Parallel()
	f := startFakeControl(t)
	started := f.startServingNodes(2)[0]
	for _, size := range []int{700_001, 3<<20 + 1} {
		value := newBody(size, size)
		started.storeBody(value)
		for range 3 {
			for start := 0; start < size; start += 4 * body.ChunkSize {
				request := &wire.FetchChunksRequest{StorageId: value.StorageID[:], Start: uint32(start), End: uint32(min(start+4*body.ChunkSize, size))}
				_, attachment, err := wire.FetchChunks.Exchange(t.Context(), f.gateway, started.getTarget(), request, nil)
				require.NoError(t, err)
				require.True(t, bytes.Equal(value.Data[start:request.End], attachment), "size=%d start=%d", size, start)
			}
		}
		response, err := wire.FetchChunks.Call(t.Context(), f.gateway, started.getTarget(), &wire.FetchChunksRequest{StorageId: value.StorageID[:], Start: uint32(size), End: uint32(size + 1)})
		require.NoError(t, err)
		require.False(t, response.IsFound, "a range beyond the body")
	}
}

// The copy on the disk is corrupted, so only the cache can supply the body. Each body has a node of its own: a corrupt
// copy starts the compaction of its segment, which would drop the next one before its fetch.
func TestCacheServesOnlyTheTenantThatFilledIt(t *testing.T) {
	t.Parallel()
	const tenantID, otherTenantID = 1, 2
	f := startFakeControl(t)
	nodes := f.startServingNodes(3)
	written, read, reported := newBody(1, 1000), newBody(2, wire.MaxCachedValueSize), newBody(3, 1000)
	holders := map[body.StorageID]*runningNode{written.StorageID: nodes[0], read.StorageID: nodes[1], reported.StorageID: nodes[2]}
	fetchBody := func(value segment.Body, tenantID uint64) []byte {
		request := &wire.FetchBodiesRequest{StorageIds: value.StorageID[:], CacheTenantIds: []uint64{tenantID}}
		_, data, err := wire.FetchBodies.Exchange(t.Context(), f.gateway, holders[value.StorageID].getTarget(), request, nil)
		require.NoError(t, err)
		return data
	}
	item := newItem(written, f.maps.Get().Epoch)
	item.CacheTenantId = tenantID
	_, _, err := wire.StoreBodies.Exchange(t.Context(), f.gateway, holders[written.StorageID].getTarget(), &wire.StoreBodiesRequest{Items: []*wire.StoreItem{item}}, [][]byte{written.Data})
	require.NoError(t, err)
	for _, value := range []segment.Body{read, reported} {
		holders[value.StorageID].storeBody(value)
		require.Equal(t, value.Data, fetchBody(value, tenantID))
	}
	for _, value := range []segment.Body{written, read} {
		holders[value.StorageID].corruptCopy(value)
		require.Equal(t, value.Data, fetchBody(value, tenantID))
		require.Empty(t, fetchBody(value, otherTenantID))
		require.Empty(t, fetchBody(value, tenantID), "the copy was dropped")
	}

	holder := holders[reported.StorageID]
	holder.corruptCopy(reported)
	require.Equal(t, reported.Data, fetchBody(reported, tenantID))
	_, err = wire.VerifyBody.Call(t.Context(), f.gateway, holder.getTarget(), &wire.VerifyBodyRequest{StorageId: written.StorageID[:], WasCorrupt: true})
	require.NoError(t, err)
	require.Empty(t, fetchBody(reported, tenantID), "a report of corrupt bytes clears the cache")
}

func TestBatchKeepsItsOrderWhenSomeBodiesAreCached(t *testing.T) {
	t.Parallel()
	f := startFakeControl(t)
	started := f.startServingNodes(2)[0]
	for _, sizes := range [][]int{{100, 200, 300, 20 << 10, 400, 500}, {101, 201, 301, 300 << 10, 401, 501}} {
		request, expected := &wire.FetchBodiesRequest{}, []byte{}
		for index, size := range sizes {
			value := newBody(index, size)
			started.storeBody(value)
			request.StorageIds, expected = append(request.StorageIds, value.StorageID[:]...), append(expected, value.Data...)
			request.CacheTenantIds = append(request.CacheTenantIds, uint64(index%2))
		}
		for round := range 3 {
			_, data, err := wire.FetchBodies.Exchange(t.Context(), f.gateway, started.getTarget(), request, nil)
			require.NoError(t, err)
			require.Equal(t, expected, data, "round %d", round)
		}
	}
}
