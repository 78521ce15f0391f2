package consensus

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
)

func TestBlockCacheGrowsWithTheTablesOnlyIfAllowed(t *testing.T) {
	const valueBytes, valueCount, memTableBytes = 4 << 10, 2 << 10, 1 << 20
	for _, isGrowing := range []bool{false, true} {
		cache := newBlockCache(Options{BlockCacheBytes: 2 << 20, MemTableBytes: memTableBytes, IsBlockCacheGrowing: isGrowing})
		cache.resize(1, tableBytesPerCacheByte*16<<20)
		options := makePebbleOptions(vfs.NewMem(), slog.Default(), memTableBytes)
		cache.install(options)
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

func TestLastLevelFiltersAreReadOnlyWhileTheCacheCanKeepThem(t *testing.T) {
	const baseBytes = 256 << 20
	cache := newBlockCache(Options{BlockCacheBytes: baseBytes, MemTableBytes: 32 << 20, IsBlockCacheGrowing: true})
	defer cache.Unref()
	store := &Store{cache: cache}
	for tableBytes, expected := range map[int64]bool{0: true, 1 << 30: true, 5 << 30: true, 6 << 30: false, 1 << 40: false} {
		cache.resize(3, tableBytes)
		require.Equal(t, expected, store.ShouldReadLastLevelFilters(), "table_bytes=%d", tableBytes)
	}
}

func TestStoreKeepsMoreThanAThousandTablesOpen(t *testing.T) {
	t.Parallel()
	const tableCount = 1200
	if getOpenTableLimit() < 2*tableCount {
		t.Skipf("RLIMIT_NOFILE allows only %d open tables", getOpenTableLimit())
	}
	var openCount atomic.Int64
	filesystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, tableSuffix) {
			openCount.Add(1)
		}
		return nil
	}))
	host, err := openHost(Options{Directory: "data", ClusterID: "test", NodeID: 1, FS: filesystem, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer func() { require.NoError(t, host.Close(t.Context())) }()
	store, err := host.createStore(clustermap.RootGroupID)
	require.NoError(t, err)
	defer store.Release()

	var paths []string
	for index := range uint32(tableCount) {
		paths = append(paths, fmt.Sprint("input-", index))
		file, err := filesystem.Create(paths[index], vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), store.options.MakeWriterOptions(0, store.DB.TableFormat()))
		require.NoError(t, writer.Set(binary.BigEndian.AppendUint32(nil, index), nil))
		require.NoError(t, writer.Close())
	}
	require.NoError(t, store.DB.Ingest(t.Context(), paths))
	for range 2 {
		openCount.Store(0)
		for index := range uint32(tableCount) {
			_, closer, err := store.DB.Get(binary.BigEndian.AppendUint32(nil, index))
			require.NoError(t, err)
			require.NoError(t, closer.Close())
		}
	}
	require.Zero(t, openCount.Load())
}
