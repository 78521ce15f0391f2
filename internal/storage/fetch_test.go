package storage

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/storage/segment"
	"github.com/corvane/certkv/internal/wire"
)

func TestBatchKeepsItsOrderWhenSomeBodiesAreInThePageCache(t *testing.T) {
	t.Parallel()
	f := startFakeControl(t)
	started := f.startServingNodes(2)[0]
	request, absent := &wire.FetchBodiesRequest{}, newBody(0, 1)
	var expectedSizes []int32
	var expected []byte
	for index, size := range []int{100, segment.MinCachedSize + 1, 200, 3 << 20, 50_000, 0, 300_000} {
		value := newBody(1+index, size)
		started.storeBody(value)
		request.Hashes = append(append(request.Hashes, value.Hash[:]...), absent.Hash[:]...)
		expectedSizes, expected = append(expectedSizes, int32(size), wire.SizeAbsent), append(expected, value.Data...)
		if index%2 == 1 {
			started.fetchBody(value.Hash) // It enters the page cache one round before the others.
		}
	}
	for round := range 3 {
		response, attachment, err := wire.FetchBodies.Exchange(t.Context(), f.gateway, started.getTarget(), request, nil)
		require.NoError(t, err)
		require.Equal(t, expectedSizes, response.Sizes)
		require.True(t, bytes.Equal(expected, attachment), "attachment of %d bytes in round %d", len(attachment), round)
	}
}

func TestChecksumOfACachedCopyIsVerified(t *testing.T) {
	for name, prepareFetch := range map[string]func(*testing.T, *runningNode, *wire.FetchBodiesRequest){
		"for repair": func(_ *testing.T, _ *runningNode, request *wire.FetchBodiesRequest) {
			request.IsRepair = true
		},
		"after VerifyBody": func(t *testing.T, n *runningNode, request *wire.FetchBodiesRequest) {
			other := newBody(2, 1)
			_, err := wire.VerifyBody.Call(t.Context(), n.control.gateway, n.getTarget(), &wire.VerifyBodyRequest{Hash: other.Hash[:]})
			require.NoError(t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, value := startFakeControl(t), newBody(1, 2*segment.MinCachedSize)
			nodes := f.startServingNodes(2)
			for _, started := range nodes {
				started.storeBody(value)
			}
			nodes[0].corruptCopy(value) // which reads the file into the page cache
			request := &wire.FetchBodiesRequest{Hashes: value.Hash[:]}
			prepareFetch(t, nodes[0], request)
			response, err := wire.FetchBodies.Call(t.Context(), f.gateway, nodes[0].getTarget(), request)
			require.NoError(t, err)
			require.Equal(t, []int32{wire.SizeAbsent}, response.Sizes)
			f.waitForStats(nodes[0].id, func(stats *wire.StorageStats) bool { return stats.RepairedBodies == 1 })
			require.Equal(t, value.Data, nodes[0].fetchBody(value.Hash))
		})
	}
}

// The first round opens the segment, and the second can be answered from the page cache.
func TestBatchOfSmallBodiesKeepsItsOrder(t *testing.T) {
	t.Parallel()
	f := startFakeControl(t)
	started := f.startServingNodes(2)[0]
	request, expectedSizes := &wire.FetchBodiesRequest{}, []int32{100, 0, segment.MinCachedSize - 1, 1 << 10}
	var expected []byte
	for index, size := range expectedSizes {
		value := newBody(index, int(size))
		started.storeBody(value)
		request.Hashes, expected = append(request.Hashes, value.Hash[:]...), append(expected, value.Data...)
	}
	for round := range 2 {
		response, attachment, err := wire.FetchBodies.Exchange(t.Context(), f.gateway, started.getTarget(), request, nil)
		require.NoError(t, err)
		require.Equal(t, expectedSizes, response.Sizes)
		require.True(t, bytes.Equal(expected, attachment), "attachment of %d bytes in round %d", len(attachment), round)
	}
}
