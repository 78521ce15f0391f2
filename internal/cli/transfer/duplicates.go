package transfer

import "context"

// findLastRecords returns the index of the last record of each key that occurs more than once. Only keys with a
// repeated hash are read again and kept in memory.
func (r *importRun) findLastRecords(ctx context.Context) (map[string]int64, error) {
	isRepeated, lastIndexes := map[uint64]bool{}, map[string]int64{}
	for index := 1; index < len(r.sortedHashes); index++ {
		if r.sortedHashes[index] == r.sortedHashes[index-1] {
			isRepeated[r.sortedHashes[index]] = true
		}
	}
	if len(isRepeated) == 0 {
		return lastIndexes, nil
	}
	hasRepeatedHash := func(index int64) bool { return isRepeated[r.keyHashes[index]] }
	for next, err := range r.readRecords(ctx, int64(len(r.keyHashes)), hasRepeatedHash) {
		if err != nil {
			return nil, err
		}
		lastIndexes[next.key] = next.index
	}
	return lastIndexes, nil
}
