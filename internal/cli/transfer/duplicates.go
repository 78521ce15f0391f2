package transfer

import (
	"context"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// findLastRecords returns the index of the last record of each key that occurs more than once. keyHashes has one
// element per record, and only keys with a repeated hash are read again and kept in memory.
func findLastRecords(ctx context.Context, input source, keyHashes []uint64) (map[string]int64, error) {
	slices.Sort(keyHashes)
	isRepeated, lastIndexes := map[uint64]bool{}, map[string]int64{}
	for index := 1; index < len(keyHashes); index++ {
		if keyHashes[index] == keyHashes[index-1] {
			isRepeated[keyHashes[index]] = true
		}
	}
	if len(isRepeated) == 0 {
		return lastIndexes, nil
	}
	var index int64
	for next, err := range input.readPairs(ctx, io.Discard, io.Discard) {
		if err != nil {
			return nil, err
		}
		if isRepeated[xxhash.Sum64String(next.key)] {
			lastIndexes[next.key] = index
		}
		index++
	}
	return lastIndexes, nil
}
