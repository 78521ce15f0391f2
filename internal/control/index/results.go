package index

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/wire"
)

const (
	requestIDSize    = 16
	resultRecordSize = requestIDSize + 5*8 + 1
	// Results whose retention ends in the same 8.2 s share a bucket, and one range deletion.
	resultBucketShift = 13
	// minResultRemovals bounds the delay that the end of a bucket adds to one entry.
	minResultRemovals = 2048
)

type requestID [requestIDSize]byte

// outcome is a wire.WriteResult without pointers.
type outcome struct {
	version     uint64
	expiresAtMs int64
	status      wire.WriteStatus
}

type storedResult struct {
	outcome
	fingerprint uint64
	keepUntilMs int64
}

func (r storedResult) getOutcome(fingerprint uint64) outcome {
	if fingerprint != r.fingerprint {
		return outcome{status: wire.WriteStatus_WRITE_STATUS_FINGERPRINT_MISMATCH}
	}
	return r.outcome
}

// resultRecord is the stored form of a result. A range move selects records by tenantID.
type resultRecord struct {
	id       requestID
	tenantID uint64
	storedResult
}

func (r resultRecord) appendTo(destination []byte) []byte {
	destination = append(destination, r.id[:]...)
	for _, field := range [...]uint64{r.tenantID, r.version, uint64(r.expiresAtMs), r.fingerprint, uint64(r.keepUntilMs)} {
		destination = binary.LittleEndian.AppendUint64(destination, field)
	}
	return append(destination, byte(r.status))
}

// parseResultRecords requires a multiple of resultRecordSize bytes.
func parseResultRecords(packed []byte) iter.Seq[resultRecord] {
	return func(yield func(resultRecord) bool) {
		for encoded := range slices.Chunk(packed, resultRecordSize) {
			getField := func(index int) uint64 { return binary.LittleEndian.Uint64(encoded[requestIDSize+8*index:]) }
			executed := outcome{getField(1), int64(getField(2)), wire.WriteStatus(encoded[resultRecordSize-1])}
			if !yield(resultRecord{requestID(encoded), getField(0), storedResult{executed, getField(3), int64(getField(4))}}) {
				return
			}
		}
	}
}

// resultTable keeps the results of executed writes until their retention ends. It answers from memory,
// and saves the results of a log entry as one packed record per bucket.
type resultTable struct {
	byID map[requestID]storedResult
	// buckets is sorted by number, and mirrors the database.
	buckets []*resultBucket
	// unsaved has the buckets to which the current entry has added.
	unsaved []*resultBucket
	// expiredIDs are still in byID, where find ignores them.
	expiredIDs []requestID
}

type resultBucket struct {
	number uint64
	ids    []requestID
	packed []byte // the current entry's records
}

func newResultTable() *resultTable { return &resultTable{byID: map[requestID]storedResult{}} }

func getBucketNumber(timeMs int64) uint64 { return uint64(timeMs) >> resultBucketShift }

func (t *resultTable) find(id requestID, timeMs int64) (storedResult, bool) {
	stored, ok := t.byID[id]
	return stored, ok && stored.keepUntilMs >= timeMs
}

func (t *resultTable) add(record resultRecord) {
	bucket := t.insert(record)
	if len(bucket.packed) == 0 {
		t.unsaved = append(t.unsaved, bucket)
	}
	bucket.packed = record.appendTo(bucket.packed)
}

// insert prefers the result with the later keepUntilMs, so the order of insertion does not matter.
func (t *resultTable) insert(record resultRecord) *resultBucket {
	if existing, ok := t.byID[record.id]; !ok || existing.keepUntilMs < record.keepUntilMs {
		t.byID[record.id] = record.storedResult
	}
	number := getBucketNumber(record.keepUntilMs)
	index, ok := slices.BinarySearchFunc(t.buckets, number, func(bucket *resultBucket, number uint64) int {
		return int(int64(bucket.number) - int64(number))
	})
	if !ok {
		t.buckets = slices.Insert(t.buckets, index, &resultBucket{number: number})
	}
	bucket := t.buckets[index]
	bucket.ids = append(bucket.ids, record.id)
	return bucket
}

func (t *resultTable) loadRecord(key, packed []byte) error {
	if len(packed)%resultRecordSize != 0 {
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
		_ = batch.Set(appendNumberedKey(key[:0], resultPrefix, bucket.number, logIndex), bucket.packed, nil)
		bucket.packed = bucket.packed[:0]
	}
	clear(t.unsaved)
	t.unsaved = t.unsaved[:0]
}

// removeExpired frees memory at least twice as fast as writeCount writes per entry fill it.
func (t *resultTable) removeExpired(batch *pebble.Batch, timeMs int64, writeCount int) {
	for len(t.buckets) > 0 && t.buckets[0].number < getBucketNumber(timeMs) {
		bucket := t.buckets[0]
		_ = batch.DeleteRange(appendNumberedKey(nil, resultPrefix, bucket.number), appendNumberedKey(nil, resultPrefix, bucket.number, math.MaxUint64), nil)
		t.expiredIDs = append(t.expiredIDs, bucket.ids...)
		t.buckets = slices.Delete(t.buckets, 0, 1)
	}
	count := min(len(t.expiredIDs), max(minResultRemovals, 2*writeCount))
	for _, id := range t.expiredIDs[:count] {
		if t.byID[id].keepUntilMs < timeMs {
			delete(t.byID, id)
		}
	}
	if t.expiredIDs = t.expiredIDs[count:]; len(t.expiredIDs) == 0 {
		t.expiredIDs = nil
	}
}
