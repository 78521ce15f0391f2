package consensus

import (
	"crypto/rand"
	"encoding/binary"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestBlockCacheGrowsWithTheTablesOnlyIfAllowed(t *testing.T) {
	const valueBytes, valueCount, memTableBytes = 4 << 10, 2 << 10, 1 << 20
	for _, isGrowing := range []bool{false, true} {
		cache := newBlockCache(Options{BlockCacheBytes: 2 << 20, MemTableBytes: memTableBytes, IsBlockCacheGrowing: isGrowing})
		cache.resize(1, tableBytesPerCacheByte*16<<20)
		options := makePebbleOptions(vfs.NewMem(), slog.Default(), memTableBytes)
		options.Cache = cache.Cache
		database, err := pebble.Open("store", options)
		require.NoError(t, err)
		value := make([]byte, valueBytes)
		for index := range uint32(valueCount) {
			_, _ = rand.Read(value)
			require.NoError(t, database.Set(binary.BigEndian.AppendUint32(nil, index), value, pebble.NoSync))
		}
		require.NoError(t, database.Flush())
		iterator, err := database.NewIter(nil)
		require.NoError(t, err)
		for iterator.First(); iterator.Valid(); {
			iterator.Next()
		}
		require.NoError(t, iterator.Close())
		require.Equal(t, isGrowing, cache.Size() >= valueBytes*valueCount, "cached_bytes=%d", cache.Size())
		require.NoError(t, database.Close())
		cache.Unref()
	}
}
