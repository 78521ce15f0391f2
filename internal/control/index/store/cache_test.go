package store

import (
	"fmt"
	"hash/maphash"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/platform/chunkcache"
)

func TestCacheEvictsTheOldestHeads(t *testing.T) {
	cache := NewHeadCache(3*cacheChunkCost, maphash.MakeSeed())
	names := make([]string, 50_000)
	for index := range names {
		names[index] = fmt.Sprintf("key-%05d", index)
	}
	for _, name := range names {
		cache.Put([]byte(name), []byte("head of "+name))
		cache.ReplaceAll(map[string][]byte{names[0]: []byte(name), "uncached": nil})
	}
	require.Less(t, cache.Len(), 3*chunkcache.ChunkSize/30)
	for name, expected := range map[string]string{names[0]: names[49_999], names[49_000]: "head of " + names[49_000], names[1]: "", "uncached": ""} {
		head, ok := cache.Get([]byte(name))
		require.Equal(t, expected != "", ok, name)
		require.Equal(t, expected, string(head))
	}
}

func TestHeadCacheShrinksToItsShareAndGrowsAgain(t *testing.T) {
	cache, head, keyCount := NewHeadCache(8*cacheChunkCost, maphash.MakeSeed()), make([]byte, chunkcache.ChunkSize/4-chunkcache.HeaderSize-1), 0
	for _, divisor := range []int{1, 4, 2, 1} {
		cache.DivideCapacity(divisor)
		for range 40 {
			cache.Put([]byte{byte(keyCount)}, head)
			keyCount++
		}
		expectedCount := 4 * 8 / divisor
		require.Equal(t, expectedCount, cache.Len())
		for number := range keyCount {
			_, ok := cache.Get([]byte{byte(number)})
			require.Equal(t, number >= keyCount-expectedCount, ok, "divisor=%d, number=%d", divisor, number)
		}
	}
}
