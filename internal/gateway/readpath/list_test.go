package readpath

import (
	"bytes"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/fakecluster"
	"github.com/corvane/certkv/internal/gateway/limits"
)

func FuzzDecodeCursor(f *testing.F) {
	f.Add([]byte(new(ListQuery).encodeCursor([]byte("a/é"))))
	f.Add([]byte("AQ"))
	f.Fuzz(func(t *testing.T, cursor []byte) {
		query := ListQuery{Cursor: cursor}
		lastKey, err := query.decodeCursor()
		if err != nil {
			require.Equal(t, "cursor_invalid", apierror.Classify(err).Code)
			return
		}
		query.Cursor = []byte(query.encodeCursor(lastKey))
		again, err := query.decodeCursor()
		require.NoError(t, err)
		require.Equal(t, lastKey, again)
	})
}

func TestListSpanHoldsExactlyTheSelectedKeys(t *testing.T) {
	drawText := func(t *rapid.T, minLength int) string {
		return rapid.StringOfN(rapid.RuneFrom([]rune("\x00ab\U0010ffff")), minLength, 3, -1).Draw(t, "text")
	}
	rapid.Check(t, func(t *rapid.T) {
		tenantIDs := rapid.SampledFrom([]uint64{0, 255, 256, 1<<64 - 1})
		tenantID, keyTenantID := tenantIDs.Draw(t, "tenantID"), tenantIDs.Draw(t, "keyTenantID")
		prefix, startAfter, lastKey, key := drawText(t, 0), drawText(t, 0), drawText(t, 0), drawText(t, 1)
		query := ListQuery{Prefix: []byte(prefix), StartAfter: []byte(startAfter), Start: []byte(drawText(t, 0)), End: []byte(drawText(t, 0)), Limit: 1}
		query.IsReverse = startAfter == "" && rapid.Bool().Draw(t, "isReverse")
		if lastKey != "" {
			query.Cursor = []byte(query.encodeCursor([]byte(lastKey)))
			require.Equal(t, string(query.Cursor), url.QueryEscape(string(query.Cursor)))
		}
		span, err := query.findSpan(tenantID)
		require.NoError(t, err)
		indexKey := wire.AppendIndexKey(nil, keyTenantID, []byte(key))
		isAfterCursor := lastKey == "" || key != lastKey && key < lastKey == query.IsReverse
		isInBounds := key > startAfter && key >= string(query.Start) && (len(query.End) == 0 || key < string(query.End))
		expected := keyTenantID == tenantID && strings.HasPrefix(key, prefix) && isInBounds && isAfterCursor
		require.Equal(t, expected, bytes.Compare(span.start, indexKey) <= 0 && bytes.Compare(indexKey, span.end) < 0)
		require.True(t, !expected || strings.HasPrefix(key, string(query.findCommonPrefix())), "the token's scope would not cover the key")
	})
}

func TestListPagesStayInsideTheMemoryBudget(t *testing.T) {
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.OnLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return &wire.Head{}, nil }
	})
	for tenantID := range uint64(2) {
		holder := c.beginOperation(t)
		holder.request.Tenant.ID += tenantID
		require.NoError(t, holder.request.ReserveMemory(holder.request.GetMaxReservation()))
	}
	operation := c.beginOperation(t)
	operation.request.SetArrivalTime(time.Now().Add(fakecluster.FailingTimeout - limits.AnswerTimeout))
	_, err := operation.List(ListQuery{Limit: limits.MaxListLimit}, nil)
	require.Equal(t, "overloaded", apierror.Classify(err).Code)
}

func TestListAcrossManyRangesEndsAtItsDeadline(t *testing.T) {
	const rangeCount, callTime = 100, 10 * time.Millisecond
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.OnLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return new(wire.Head), nil }
		c.OnList = func(request *wire.ListKeysRequest) *wire.ListKeysResponse {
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
	const keyCount, entrySize = 200, 6 * limits.MaxKeySize
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.OnLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return new(wire.Head), nil }
		c.OnList = func(request *wire.ListKeysRequest) *wire.ListKeysResponse {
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
	require.GreaterOrEqual(t, int(operation.request.Reservation.GetSize()), (keyCount-1)*entrySize)
}

func TestListHoldsNoMemoryWhileItsGroupFails(t *testing.T) {
	var hadFreeBudget []bool
	c := startFakeCluster(t, func(c *fakeCluster) {
		recordBudget := func() {
			scheduler := c.admitter.Scheduler
			first, _ := scheduler.TryReserveMemory(2, scheduler.GetMaxReservation())
			second, err := scheduler.TryReserveMemory(3, scheduler.GetMaxReservation())
			first.Release()
			second.Release()
			hadFreeBudget = append(hadFreeBudget, err == nil)
		}
		c.OnLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) {
			if recordBudget(); len(hadFreeBudget) == 1 {
				return nil, rpc.Errorf(rpc.CodeUnavailable, "no leader")
			}
			return &wire.Head{}, nil
		}
		c.OnList = func(request *wire.ListKeysRequest) *wire.ListKeysResponse {
			recordBudget()
			return &wire.ListKeysResponse{NextStart: request.End}
		}
	})
	_, err := c.beginOperation(t).List(ListQuery{Limit: limits.MaxListLimit}, nil)
	require.NoError(t, err)
	c.Mutex.Lock()
	defer c.Mutex.Unlock()
	require.Equal(t, []bool{true, true}, hadFreeBudget[:2])
	require.False(t, hadFreeBudget[len(hadFreeBudget)-1], "the page is reserved before it is requested")
}
