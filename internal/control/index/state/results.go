package state

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

// The layout of stored results.
const (
	RequestIDSize    = wire.RequestIDSize
	ResultRecordSize = RequestIDSize + 5*8 + 1
	// Results whose retention ends in the same 8.2 s share a bucket, and one range deletion.
	resultBucketShift = 13
	// maxExactRetentionMs exceeds every retention in a log of format 1.
	maxExactRetentionMs = 1 << 18
)

type requestID [RequestIDSize]byte

type storedResult struct {
	Outcome
	fingerprint uint64
	keepUntilMs int64
}

func (r storedResult) getOutcome(fingerprint uint64) Outcome {
	if fingerprint != r.fingerprint {
		return Outcome{Status: wire.WriteStatus_WRITE_STATUS_FINGERPRINT_MISMATCH}
	}
	return r.Outcome
}

// resultRecord is the stored form of a result. A range move selects records by tenantID.
type resultRecord struct {
	id       requestID
	tenantID uint64
	storedResult
}

func (r resultRecord) appendTo(destination []byte) []byte {
	destination = append(destination, r.id[:]...)
	for _, field := range [...]uint64{r.tenantID, r.Version, uint64(r.ExpiresAtMs), r.fingerprint, uint64(r.keepUntilMs)} {
		destination = binary.LittleEndian.AppendUint64(destination, field)
	}
	return append(destination, byte(r.Status))
}

// parseResultRecords requires a multiple of ResultRecordSize bytes.
func parseResultRecords(packed []byte) iter.Seq[resultRecord] {
	return func(yield func(resultRecord) bool) {
		for encoded := range slices.Chunk(packed, ResultRecordSize) {
			getField := func(index int) uint64 { return binary.LittleEndian.Uint64(encoded[RequestIDSize+8*index:]) }
			executed := Outcome{getField(1), int64(getField(2)), wire.WriteStatus(encoded[ResultRecordSize-1])}
			if !yield(resultRecord{requestID(encoded), getField(0), storedResult{executed, getField(3), int64(getField(4))}}) {
				return
			}
		}
	}
}

// resultTable keeps the results of executed writes until their retention ends. It answers from memory,
// and saves the results of a log entry as one packed record per bucket.
type resultTable struct {
	seed maphash.Seed // an Idempotency-Key lets a tenant search for ids that collide
	// buckets is sorted by number, and mirrors the database.
	buckets []*resultBucket
	// unsaved has the buckets to which the current entry has added.
	unsaved []*resultBucket
	counts  *resultCounts
	// prefetchSink keeps the compiler from removing the reads of prefetch.
	prefetchSink uint64
}

func newResultTable() *resultTable {
	return &resultTable{seed: maphash.MakeSeed(), counts: &resultCounts{byTenantID: map[uint64]int{}}}
}

func getBucketNumber(timeMs int64) uint64 { return uint64(timeMs) >> resultBucketShift }

// roundRetentionEnd extends the retention of a large put by up to a half. Each search probes every bucket, so long
// retentions must share a few.
func roundRetentionEnd(keepUntilMs, timeMs int64) int64 {
	if keepUntilMs-timeMs < maxExactRetentionMs {
		return keepUntilMs
	}
	return keepUntilMs | (1<<(bits.Len64(uint64(keepUntilMs-timeMs))-2) - 1)
}

func (t *resultTable) hashID(id requestID) uint32 { return uint32(maphash.Bytes(t.seed, id[:])) }

// prefetch starts the cache misses of find(id), which overlap with those of the next call.
func (t *resultTable) prefetch(id requestID) {
	hash := t.hashID(id)
	for _, bucket := range t.buckets {
		t.prefetchSink += bucket.slots[bucket.getFirstSlot(hash)]
	}
}

// find prefers the result with the later keepUntilMs, so the order of insertion does not matter.
func (t *resultTable) find(id requestID, timeMs int64) (storedResult, bool) {
	hash := t.hashID(id)
	for _, bucket := range slices.Backward(t.buckets) {
		if _, found := bucket.findSlot(id, hash); found != nil {
			return found.storedResult, found.keepUntilMs >= timeMs
		}
	}
	return storedResult{}, false
}

// hasCancellation reports whether id has a cancellationResult in the bucket of keepUntilMs. Unlike find, it probes only one.
func (t *resultTable) hasCancellation(id requestID, keepUntilMs int64) bool {
	index, ok := t.findBucket(getBucketNumber(keepUntilMs))
	if !ok || !t.buckets[index].hasCancellation {
		return false
	}
	_, found := t.buckets[index].findSlot(id, t.hashID(id))
	return found != nil
}

func (t *resultTable) findBucket(number uint64) (index int, ok bool) {
	return slices.BinarySearchFunc(t.buckets, number, func(bucket *resultBucket, number uint64) int {
		return cmp.Compare(bucket.number, number)
	})
}

func (t *resultTable) countResults() (count int) {
	for _, bucket := range t.buckets {
		count += bucket.count
	}
	return count
}

func (t *resultTable) add(record resultRecord) {
	bucket := t.insert(record)
	if len(bucket.packed) == 0 {
		t.unsaved = append(t.unsaved, bucket)
	}
	bucket.packed = record.appendTo(bucket.packed)
}

func (t *resultTable) insert(record resultRecord) *resultBucket {
	number := getBucketNumber(record.keepUntilMs)
	index, ok := t.findBucket(number)
	if !ok {
		t.buckets = slices.Insert(t.buckets, index, newResultBucket(number))
	}
	bucket, previousCount := t.buckets[index], t.buckets[index].count
	if bucket.insert(identifiedResult{record.id, record.storedResult}, t.hashID(record.id)); bucket.count > previousCount {
		bucket.tenantCounts[record.tenantID]++
		t.counts.addCount(record.tenantID, 1)
	}
	return bucket
}

func (t *resultTable) loadRecord(key, packed []byte) error {
	if len(packed)%ResultRecordSize != 0 {
		return fmt.Errorf("result record %x has invalid length %d", key, len(packed))
	}
	for record := range parseResultRecords(packed) {
		t.insert(record)
	}
	return nil
}

func (t *resultTable) writeRecords(batch *pebble.Batch, logIndex uint64) {
	var key [1 + 2*8]byte
	for _, bucket := range t.unsaved {
		_ = batch.Set(store.AppendNumberedKey(key[:0], store.ResultPrefix, bucket.number, logIndex), bucket.packed, nil)
		bucket.packed = bucket.packed[:0]
	}
	clear(t.unsaved)
	t.unsaved = t.unsaved[:0]
}

func (t *resultTable) removeExpired(batch *pebble.Batch, timeMs int64) {
	for len(t.buckets) > 0 && t.buckets[0].number < getBucketNumber(timeMs) {
		number := t.buckets[0].number
		_ = batch.DeleteRange(store.AppendNumberedKey(nil, store.ResultPrefix, number), store.AppendNumberedKey(nil, store.ResultPrefix, number, math.MaxUint64), nil)
		for tenantID, count := range t.buckets[0].tenantCounts {
			t.counts.addCount(tenantID, -count)
		}
		t.buckets = slices.Delete(t.buckets, 0, 1)
	}
}
