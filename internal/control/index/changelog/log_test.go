package changelog

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func makeKey(tenantID uint64, name string) []byte {
	return wire.AppendIndexKey(nil, tenantID, []byte(name))
}

func makeSpan(tenantID uint64, prefix string) *wire.Span {
	return &wire.Span{Start: makeKey(tenantID, prefix), End: makeKey(tenantID, prefix+"\xff")}
}

func readAllPages(t *testing.T, log Log, request *wire.ListChangesRequest) (changes []*wire.Change, pageCount int) {
	for hasMore := true; hasMore; pageCount++ {
		response := log.Read(request)
		require.False(t, response.IsExpired)
		require.True(t, request.Limit == 0 || len(response.Changes) <= int(request.Limit))
		changes, request.After, hasMore = append(changes, response.Changes...), response.Position, response.HasMore
	}
	return changes, pageCount
}

func TestPagesHaveEachChangeOfTheSpanOnceAndInOrder(t *testing.T) {
	random, log := rand.New(rand.NewPCG(1, 2)), New(10)
	var all []*wire.Change
	for index := uint64(11); index < 200; index++ {
		for range random.IntN(3) * random.IntN(100) {
			// The tenants change over time, so that the filter skips chunks.
			key := makeKey(index/40+random.Uint64N(2), fmt.Sprintf("%c/%s", 'a'+random.IntN(2), strings.Repeat("x", random.IntN(400))))
			change := &wire.Change{Key: key, Version: random.Uint64(), IsDeleted: random.IntN(4) == 0}
			log.AddChange(index, key, change.Version, change.IsDeleted)
			all = append(all, change)
		}
		log.EndEntry(index, 0)
	}
	require.Greater(t, len(log.sealed), maxScannedChunkCount)
	for _, span := range []*wire.Span{{}, makeSpan(2, ""), makeSpan(4, "b/"), makeSpan(9, "")} {
		var expected []*wire.Change
		for _, change := range all {
			if keyspan.Contains(span, change.Key) {
				expected = append(expected, change)
			}
		}
		for _, limit := range []uint32{0, 7, 1000} {
			changes, _ := readAllPages(t, log, &wire.ListChangesRequest{Span: span, After: &wire.ChangePosition{Index: 10}, Limit: limit})
			require.Equal(t, expected, changes, "span=%q limit=%d", span.Start, limit)
		}
	}
	_, pageCount := readAllPages(t, log, &wire.ListChangesRequest{Span: makeSpan(9, ""), After: &wire.ChangePosition{Index: 10}})
	require.Equal(t, 1, pageCount, "a tenant without changes scans no sealed chunk")
}

// addChunks adds one entry per chunk.
func addChunks(log *Log, count int, elapsedMs int64) {
	for range count {
		log.AddChange(log.lastIndex+1, makeKey(1, strings.Repeat("x", chunkBytes)), 1, false)
		log.EndEntry(log.lastIndex+1, elapsedMs)
	}
}

func isExpired(log Log, after *wire.ChangePosition) bool {
	return log.Read(&wire.ListChangesRequest{Span: &wire.Span{}, After: after, Limit: 1}).IsExpired
}

func TestPositionExpiresOnlyOnceALaterChangeIsDropped(t *testing.T) {
	log, start := New(5), &wire.ChangePosition{Index: 5}
	require.True(t, isExpired(log, &wire.ChangePosition{Index: 4}))
	require.True(t, isExpired(log, &wire.ChangePosition{Index: 5, ChangeCount: 1}), "the rest of the entry precedes the log")
	require.True(t, isExpired(log, &wire.ChangePosition{Index: 6}), "the entry is of another history")
	require.True(t, isExpired(New(0), &wire.ChangePosition{ChangeCount: 1}))

	addChunks(&log, 100, 0)
	log.EndEntry(106, Retention.Milliseconds())
	require.False(t, isExpired(log, start))
	snapshot := log
	log.EndEntry(107, Retention.Milliseconds()+1)
	require.True(t, isExpired(log, start))
	require.False(t, isExpired(log, &wire.ChangePosition{Index: 95}), "the newest changes stay whatever their age")
	changes, _ := readAllPages(t, snapshot, &wire.ListChangesRequest{Span: &wire.Span{}, After: start})
	require.Len(t, changes, 100)
}

func TestSizeIsBounded(t *testing.T) {
	log := New(0)
	addChunks(&log, maxBytes/chunkBytes+1, 0)
	require.LessOrEqual(t, log.sealedBytes, maxBytes)
	require.True(t, isExpired(log, &wire.ChangePosition{}))
}
