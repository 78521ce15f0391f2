package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/control/index/store"
)

// A prototype of buffered and packed secondary records. It has no readers and no recovery. See journal/index-write-cost.md.

const pendingPrefix = 0xf0

// item is the length of a key, the length of its value or deletedLength, the key and the value.
type item []byte

const deletedLength = 0xff

func (i item) getKey() []byte  { return i[2 : 2+int(i[0])] }
func (i item) isDeleted() bool { return i[1] == deletedLength }

func appendItem(items []byte, kind pebble.InternalKeyKind, key, value []byte) []byte {
	valueLength := byte(len(value))
	if kind == pebble.InternalKeyKindDelete {
		valueLength = deletedLength
	}
	return append(append(append(items, byte(len(key)), valueLength), key...), value...)
}

func cutItem(items []byte) (first item, rest []byte) {
	length := 2 + int(items[0]) + int(items[1])%deletedLength
	return items[:length], items[length:]
}

// findBucket has the hints before the references, and divides each by the leading bits of their keys.
func findBucket(key []byte) int {
	return int(key[0]-store.HintPrefix)<<*bucketBits | int(binary.BigEndian.Uint16(key[1:])>>(16-*bucketBits))
}

func makePageKey(bucket int) []byte {
	return binary.BigEndian.AppendUint16([]byte{store.HintPrefix + byte(bucket>>*bucketBits)}, uint16(bucket<<(16-*bucketBits)))
}

// secondaryBuffer logs a batch's secondary writes as one record, and passes them to the database bucket by bucket.
type secondaryBuffer struct {
	buckets                  [][]byte
	logged, page             []byte
	sorted                   []item
	writeCount, drainedCount int
}

func (b *secondaryBuffer) Add(kind pebble.InternalKeyKind, key, value []byte) {
	bucket := &b.buckets[findBucket(key)]
	*bucket, b.logged = appendItem(*bucket, kind, key, value), appendItem(b.logged, kind, key, value)
	b.writeCount++
}

// moveTo drains every bucket once in -buffer writes.
func (b *secondaryBuffer) moveTo(batch *pebble.Batch) {
	checkError(batch.Set(store.AppendNumberedKey(nil, pendingPrefix, uint64(b.writeCount)), b.logged, nil))
	for b.logged = b.logged[:0]; b.drainedCount < b.writeCount*len(b.buckets) / *bufferedCount; b.drainedCount++ {
		bucket := b.drainedCount % len(b.buckets)
		if b.drainBucket(batch, bucket); bucket == 0 && b.writeCount > *bufferedCount {
			checkError(batch.DeleteRange([]byte{pendingPrefix}, store.AppendNumberedKey(nil, pendingPrefix, uint64(b.writeCount-*bufferedCount)), nil))
		}
	}
}

func (b *secondaryBuffer) drainBucket(batch *pebble.Batch, bucket int) {
	b.sorted, b.page = b.sorted[:0], b.page[:0]
	for rest := b.buckets[bucket]; len(rest) > 0; {
		var next item
		next, rest = cutItem(rest)
		b.sorted = append(b.sorted, next)
	}
	slices.SortStableFunc(b.sorted, func(x, y item) int { return bytes.Compare(x.getKey(), y.getKey()) })
	for index, next := range b.sorted {
		switch key := next.getKey(); {
		case index+1 < len(b.sorted) && bytes.Equal(key, b.sorted[index+1].getKey()):
		case *isPacked:
			b.page = append(b.page, next...)
		case next.isDeleted():
			checkError(batch.Delete(key, nil))
		default:
			checkError(batch.Set(key, next[2+len(key):], nil))
		}
	}
	if b.buckets[bucket] = b.buckets[bucket][:0]; len(b.page) > 0 {
		checkError(batch.Merge(makePageKey(bucket), b.page, nil))
	}
}

// pageMerger has the operands of a page, newest first.
type pageMerger [][]byte

var pebblePageMerger = &pebble.Merger{Name: "pages", Merge: func(_, value []byte) (pebble.ValueMerger, error) {
	return &pageMerger{bytes.Clone(value)}, nil
}}

func (m *pageMerger) MergeNewer(value []byte) error {
	*m = slices.Insert(*m, 0, bytes.Clone(value))
	return nil
}

func (m *pageMerger) MergeOlder(value []byte) error {
	*m = append(*m, bytes.Clone(value))
	return nil
}

func (m *pageMerger) Finish(includesBase bool) ([]byte, io.Closer, error) {
	merged := (*m)[0]
	for index, older := range (*m)[1:] {
		merged = mergePages(merged, older, includesBase && index == len(*m)-2)
	}
	return merged, nil, nil
}

func mergePages(newer, older []byte, isOlderBase bool) []byte {
	merged := make([]byte, 0, len(newer)+len(older))
	for len(newer) > 0 {
		var next item
		for next, newer = cutItem(newer); len(older) > 0; {
			previous, rest := cutItem(older)
			order := bytes.Compare(previous.getKey(), next.getKey())
			if order > 0 {
				break
			} else if older = rest; order < 0 {
				merged = append(merged, previous...)
			}
		}
		if !next.isDeleted() || !isOlderBase {
			merged = append(merged, next...)
		}
	}
	return append(merged, older...)
}

func buildPages(db *pebble.DB, encode recordFormat) {
	pages, getIndex := map[int][]byte{}, sortIndexes(encode)
	var key, value []byte
	for rank := range *keyCount {
		key, value = encode(key[:0], value[:0], getIndex(rank), 0)
		pages[findBucket(key)] = appendItem(pages[findBucket(key)], pebble.InternalKeyKindSet, key, value)
	}
	for bucket, page := range pages {
		checkError(db.Set(makePageKey(bucket), page, pebble.NoSync))
	}
	checkError(db.Compact(context.Background(), key[:1], []byte{key[0] + 1}, false))
}

// checkPages drains the buffer, and requires one reference and one hint for each key.
func (b *secondaryBuffer) checkPages(db *pebble.DB) {
	batch, count := db.NewBatch(), uint64(0)
	for bucket := range b.buckets {
		b.drainBucket(batch, bucket)
	}
	checkError(batch.Commit(pebble.NoSync))
	iterator := must(db.NewIter(&pebble.IterOptions{LowerBound: []byte{store.HintPrefix}, UpperBound: []byte{store.CompactReferencePrefix + 1}}))
	for iterator.First(); iterator.Valid(); iterator.Next() {
		for rest := iterator.Value(); len(rest) > 0; {
			var next item
			if next, rest = cutItem(rest); !next.isDeleted() {
				count++
			}
		}
	}
	if checkError(iterator.Close()); count != 2**keyCount {
		panic(fmt.Sprintf("the pages have %d records; expected %d", count, 2**keyCount))
	}
}
