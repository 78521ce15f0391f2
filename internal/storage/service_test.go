package storage

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/receipt"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/storage/segment"
)

const (
	statusStored = wire.StoreStatus_STORE_STATUS_STORED
	statusStale  = wire.StoreStatus_STORE_STATUS_STALE_EPOCH
	statusAbsent = wire.StoreStatus_STORE_STATUS_ABSENT
	statusFailed = wire.StoreStatus_STORE_STATUS_FAILED
)

func TestStoreBodiesJudgesEachItem(t *testing.T) {
	c := newTestCluster(t, 3)
	existing, added, empty, corrupt, absent := newBody(1, 10), newBody(2, 20), newBody(3, 0), newBody(4, 30), newBody(5, 40)
	c.storeCopies(existing, 1, 1)
	c.fence()
	epoch := c.current.Epoch
	corrupt.Data[0] ^= 1
	items := []*wire.StoreItem{
		newItem(existing, epoch), newItem(corrupt, epoch), newItem(absent, 1), newItem(added, epoch-1),
		newItem(absent, epoch), newItem(empty, epoch), newItem(existing, epoch),
	}
	items[0].IsReverification, items[4].IsReverification, items[6].IsReverification, items[6].Size = true, true, true, 11
	response, err := c.nodes[1].serveStore(t.Context(), &wire.StoreBodiesRequest{Items: items}, slices.Concat(corrupt.Data, absent.Data, added.Data))
	require.NoError(t, err)
	require.Equal(t, epoch, response.MapEpoch)
	for index, expected := range []wire.StoreStatus{statusStored, statusFailed, statusStale, statusStored, statusAbsent, statusStored, statusAbsent} {
		result, item := response.Results[index], items[index]
		require.Equal(t, expected, result.Status, "item %d", index)
		signature := receipt.NewSigner([]byte{1}).Sign(receipt.Claim{Incarnation: 1, StorageID: body.StorageID(item.StorageId), Size: item.Size, Epoch: item.Epoch})
		if expected == statusStored {
			require.Equal(t, signature[:], result.Signature, "item %d", index)
		} else {
			require.Empty(t, result.Signature, "item %d", index)
		}
	}
	require.Equal(t, map[body.StorageID][]byte{existing.StorageID: existing.Data, added.StorageID: added.Data, empty.StorageID: {}}, c.nodes[1].store.bodies)
}

func TestStoreBodiesRequiresMembershipAtTheItemsEpoch(t *testing.T) {
	c, value := newTestCluster(t, 4), newBody(1, 10)
	require.Equal(t, statusStale, c.nodes[4].storeBody(value, 1))
	c.setPlacement([]uint32{4, 2, 3}, []uint32{1})
	require.Equal(t, statusStale, c.nodes[1].storeBody(value, 2))
	require.Equal(t, statusStale, c.nodes[4].storeBody(value, 1))
	c.publishMap(nil)
	require.Equal(t, statusStored, c.nodes[4].storeBody(value, 2))
}

func TestMemberKeepsALargeUploadThatAFenceOvertook(t *testing.T) {
	c, large, small := newTestCluster(t, 4), newBody(1, wire.MinKeptStaleUploadSize), newBody(2, 10)
	c.publishMap(nil)
	c.fence()
	for _, nodeID := range []uint32{1, 4} {
		require.Equal(t, statusStale, c.nodes[nodeID].storeBody(large, 1))
		require.Equal(t, statusStale, c.nodes[nodeID].storeBody(small, 1))
	}
	require.Len(t, c.nodes[1].store.bodies, 1)
	require.Empty(t, c.nodes[4].store.bodies, "the node is no member")
	require.Equal(t, statusStored, c.nodes[1].renewReceipt(large, c.current.Epoch))
}

func TestStoreBodiesWaitsBrieflyForANewerMap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, value := newTestCluster(t, 3), newBody(1, 10)
		require.Equal(t, statusStale, c.nodes[1].storeBody(value, 2))
		status := make(chan wire.StoreStatus)
		go func() { status <- c.nodes[1].storeBody(value, 2) }()
		synctest.Wait()
		c.publishMap(nil)
		require.Equal(t, statusStored, <-status)
	})
}

func TestStoreBodiesFetchesAMapThatIsOverdue(t *testing.T) {
	c := newTestCluster(t, 3)
	node := c.nodes[1]
	node.isLagging = true
	c.publishMap(nil)
	node.config.FetchOverdueMap = func(_ context.Context, epoch uint64) {
		require.Equal(t, c.current.Epoch, epoch)
		node.maps.Publish(c.current)
	}
	require.Equal(t, statusStored, node.storeBody(newBody(1, 10), c.current.Epoch))
}

func TestFullDiskRenewsAndFailedDiskIssuesNoReceipt(t *testing.T) {
	c, existing := newTestCluster(t, 3), newBody(1, 10)
	node := c.nodes[1]
	c.storeCopies(existing, 1, 1)
	node.store.putErr = segment.ErrFull
	require.Equal(t, wire.StoreStatus_STORE_STATUS_FULL, node.storeBody(newBody(2, 10), 1))
	require.Equal(t, statusStored, node.renewReceipt(existing, 1))
	node.store.putErr = segment.ErrFailed
	require.Equal(t, statusFailed, node.renewReceipt(existing, 1))
}

func TestMalformedRequestsAreInvalid(t *testing.T) {
	node, value := newTestCluster(t, 3).nodes[1], newBody(1, 10)
	storeItem := func(item *wire.StoreItem, attachment []byte) error {
		_, err := node.serveStore(t.Context(), &wire.StoreBodiesRequest{Items: []*wire.StoreItem{item}}, attachment)
		return err
	}
	_, _, fetchErr := node.FetchBodies(t.Context(), &wire.FetchBodiesRequest{StorageIds: value.StorageID[1:]})
	_, verifyErr := node.VerifyBody(t.Context(), &wire.VerifyBodyRequest{})
	for _, err := range []error{
		storeItem(newItem(value, 1), value.Data[1:]),
		storeItem(newItem(value, 1), make([]byte, 11)),
		storeItem(&wire.StoreItem{StorageId: value.StorageID[1:]}, nil),
		storeItem(&wire.StoreItem{StorageId: value.StorageID[:], Size: body.MaxSize + 1, IsReverification: true}, nil),
		fetchErr, verifyErr,
	} {
		require.Error(t, err)
		require.Equal(t, rpc.CodeInvalid, rpc.Classify(err).Code)
	}
	require.Empty(t, node.store.bodies)
}

func TestFetchBodiesBoundsResponseAndMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newTestCluster(t, 3).nodes[1]
		large, small, absent := body.StorageID{1}, body.StorageID{2}, body.StorageID{3}
		node.store.bodies[large], node.store.bodies[small] = make([]byte, 20<<20), []byte("small")
		fetchBodies := func(hashes ...[]byte) (*wire.FetchBodiesResponse, Attachments, error) {
			return node.FetchBodies(t.Context(), &wire.FetchBodiesRequest{StorageIds: slices.Concat(hashes...)})
		}
		require.True(t, node.largeResponseMemory.TryAcquire(largeResponseMemory-maxResponseBytes))
		response, attachments, err := fetchBodies(large[:], absent[:], large[:], small[:])
		require.NoError(t, err)
		require.Equal(t, []int32{20 << 20, wire.SizeAbsent, wire.SizeDeferred, 5}, response.Sizes)
		require.Len(t, attachments.Bodies, 2)

		_, _, err = fetchBodies(large[:])
		require.Equal(t, rpc.CodeUnavailable, rpc.Classify(err).Code)
		_, _, err = fetchBodies(small[:])
		require.NoError(t, err)
		attachments.Release()
		_, _, err = fetchBodies(large[:])
		require.NoError(t, err)
	})
}

// discardingStore isolates the Service's own cost.
type discardingStore struct{ *memoryStore }

func (discardingStore) Put([]segment.Body) error { return nil }

func BenchmarkStoreBodies(b *testing.B) {
	const batchLength, bodyCount = 16, 1 << 16
	c := newTestCluster(b, 3)
	node := c.nodes[1]
	node.config.Store = discardingStore{node.store}
	var items []*wire.StoreItem
	var attachment []byte
	for seed := range bodyCount {
		value := newBody(seed, 1024)
		items, attachment = append(items, newItem(value, 1)), append(attachment, value.Data...)
	}
	b.ReportAllocs()
	for first := 0; b.Loop(); first = (first + batchLength) % bodyCount {
		if first == 0 {
			c.fence()
		}
		request := wire.StoreBodiesRequest{Items: items[first : first+batchLength]}
		for _, item := range request.Items {
			item.Epoch = c.current.Epoch
		}
		if _, err := node.serveStore(context.Background(), &request, attachment[first*1024:][:batchLength*1024]); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*batchLength), "ns/body")
}
