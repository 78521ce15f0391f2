package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestListAcrossManyRangesEndsAtItsDeadline(t *testing.T) {
	const rangeCount, callTime = 100, 10 * time.Millisecond
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.onLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return new(wire.Head), nil }
		c.onList = func(request *wire.ListKeysRequest) *wire.ListKeysResponse {
			if time.Sleep(callTime); len(request.Start) > rangeCount {
				return &wire.ListKeysResponse{NextStart: request.End}
			}
			return &wire.ListKeysResponse{NextStart: append(slices.Clone(request.Start), 0)}
		}
	})
	_, err := setTimeout(c.beginOperation(t), 10*callTime).List(ListQuery{Limit: 1}, nil)
	require.Error(t, err)
}

func TestListReservesAPageThatEscapesHaveEnlarged(t *testing.T) {
	const keyCount, entrySize = 200, 6 * MaxKeySize
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.onLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return new(wire.Head), nil }
		c.onList = func(request *wire.ListKeysRequest) *wire.ListKeysResponse {
			var packer wire.ListPacker
			response := &wire.ListKeysResponse{NextStart: request.End}
			for index := range keyCount {
				key := wire.AppendIndexKey(nil, 1, fmt.Appendf(nil, "%03d", index))
				response.Entries = packer.AppendEntry(response.Entries, wire.AppendListEntry(nil, key, &wire.ListedHead{}))
			}
			return response
		}
	})
	var page []byte
	operation := c.beginOperation(t)
	_, err := operation.List(ListQuery{Limit: keyCount}, func(wire.ListEntry) {
		page = append(operation.GrowPage(page, keyCount), make([]byte, entrySize)...)
	})
	require.NoError(t, err)
	require.GreaterOrEqual(t, int(operation.reservation.GetSize()), (keyCount-1)*entrySize)
}
