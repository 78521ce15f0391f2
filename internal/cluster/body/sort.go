package body

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
)

// SortByID returns items in the order of their storage ids, which must share their first prefixLength bits, at most 32.
// Ids are uniform, so a counting sort by the next bits leaves buckets of a few items. It calls onStep once per item
// in each of its two passes, and for each comparison.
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
		slices.SortFunc(sorted[start:end], compare)
		start = end
	}
	return sorted
}
