package chunkcache

import (
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func makeIndexKey(number int) []byte {
	return fmt.Appendf(nil, "tenant-%08d/path/of/a/typical/key", number)
}

func TestGetAllAgreesWithGet(t *testing.T) {
	cache := New(2, maphash.MakeSeed())
	var keys [][]byte
	for number := range 10_000 { // The oldest are evicted.
		keys = append(keys, makeIndexKey(number))
		if number%3 != 0 {
			cache.Put(keys[number], keys[number][:number%20])
		}
	}
	values := slices.Repeat([][]byte{[]byte("stale")}, len(keys))
	missingIndexes := cache.GetAll(keys, values)
	var expectedIndexes []int
	for index, key := range keys {
		value, ok := cache.Get(key)
		require.Equal(t, value, values[index])
		if !ok {
			expectedIndexes = append(expectedIndexes, index)
		}
	}
	require.Equal(t, expectedIndexes, missingIndexes)
}

func BenchmarkGet(b *testing.B) {
	const keyCount, batchLength = 2 << 20, 64
	cache, keys, values := New(4096, maphash.MakeSeed()), make([][]byte, keyCount), make([][]byte, batchLength)
	for _, number := range rand.Perm(keyCount) {
		cache.Put(makeIndexKey(number), make([]byte, 60))
	}
	for number := range keys {
		keys[number] = makeIndexKey(number)
	}
	for name, getBatch := range map[string]func([][]byte){
		"together": func(batch [][]byte) { cache.GetAll(batch, values) },
		"singly": func(batch [][]byte) {
			for index, key := range batch {
				values[index], _ = cache.Get(key)
			}
		},
	} {
		b.Run(name, func(b *testing.B) {
			for count := 0; count < b.N; count += batchLength {
				getBatch(keys[count%keyCount:][:batchLength])
			}
		})
	}
}
