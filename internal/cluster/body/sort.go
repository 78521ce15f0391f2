package body

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
)

const maxComparedBucketSize = 16

// SortByID returns items in the order of their storage ids, which must share their first prefixLength bits, at most 32.
// A counting sort by the next bits leaves buckets of a few items, except where ids share a chosen prefix: those buckets
// are sorted again. It calls onStep once per item in each pass, and for each comparison.
func SortByID[T any](items []T, prefixLength uint8, getID func(*T) *StorageID, onStep func()) []T {
	bucketBits := bits.Len(uint(len(items) / 2))
	getBucket := func(item *T) uint64 {
		onStep()
		return binary.BigEndian.Uint64(getID(item)[:]) << prefixLength >> (64 - bucketBits)
	}
	ends := make([]int32, 1<<bucketBits+1) // Each holds the start of its bucket until the items are distributed.
	for index := range items {
		ends[getBucket(&items[index])+1]++
	}
	for bucket := 1; bucket < len(ends); bucket++ {
		ends[bucket] += ends[bucket-1]
	}
	sorted := make([]T, len(items))
	for index := range items {
		end := &ends[getBucket(&items[index])]
		sorted[*end] = items[index]
		*end++
	}
	var left, right T // outside the comparison, which would otherwise allocate its arguments
	compare := func(a, b T) int {
		onStep()
		left, right = a, b
		return bytes.Compare(getID(&left)[:], getID(&right)[:])
	}
	start := int32(0)
	for _, end := range ends {
		if bucket, sharedLength := sorted[start:end], int(prefixLength)+bucketBits; len(bucket) > maxComparedBucketSize && sharedLength <= 32 {
			copy(bucket, SortByID(bucket, uint8(sharedLength), getID, onStep))
		} else {
			slices.SortFunc(bucket, compare)
		}
		start = end
	}
	return sorted
}
