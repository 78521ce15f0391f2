package state

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func makeRequestID(number int) (id requestID) {
	binary.LittleEndian.PutUint64(id[:], uint64(number))
	return id
}

func TestResultTableKeepsTheLongestRetainedResultOfEachID(t *testing.T) {
	const idCount, timeMs = 8 * resultChunkLength, 1 << resultBucketShift
	table, expected := newResultTable(), map[requestID]storedResult{}
	for version, keepUntilMs := range rand.Perm(3 << resultBucketShift) {
		record := resultRecord{id: makeRequestID(rand.IntN(idCount)), storedResult: storedResult{Outcome: Outcome{Version: uint64(version)}, keepUntilMs: int64(keepUntilMs)}}
		if table.insert(record); record.keepUntilMs >= max(timeMs, expected[record.id].keepUntilMs) {
			expected[record.id] = record.storedResult
		}
	}
	for number := range 2 * idCount {
		result, isExpected := expected[makeRequestID(number)]
		found, ok := table.find(makeRequestID(number), timeMs)
		require.Equal(t, isExpected, ok, "id %d", number)
		require.True(t, !ok || found == result, "id %d has result %v, expected %v", number, found, result)
	}
}

func TestResultBucketDistinguishesIDsWithOneHash(t *testing.T) {
	const idCount, lastSlotHash = 100, 1<<32 - 1
	bucket := newResultBucket(0)
	for number := range idCount {
		bucket.insert(identifiedResult{id: makeRequestID(number)}, lastSlotHash)
	}
	for number := range 2 * idCount {
		_, found := bucket.findSlot(makeRequestID(number), lastSlotHash)
		require.Equal(t, number < idCount, found != nil && found.id == makeRequestID(number), "id %d", number)
	}
}

func TestLongRetentionsShareFewBuckets(t *testing.T) {
	const maxRetentionMs, endMs = 1_700_000, 4_000_000
	buckets := map[uint64]bool{}
	for timeMs := int64(0); timeMs < endMs; timeMs += 100 {
		retentionMs := rand.Int64N(maxRetentionMs)
		keepUntilMs := roundRetentionEnd(timeMs+retentionMs, timeMs)
		require.True(t, timeMs+retentionMs <= keepUntilMs && keepUntilMs <= timeMs+retentionMs*3/2, "retention %d ms", retentionMs)
		if keepUntilMs >= endMs {
			buckets[getBucketNumber(keepUntilMs)] = true
		}
	}
	require.Less(t, len(buckets), 50)
}
