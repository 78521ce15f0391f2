package consensus

import (
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// maxBudgetedReplicas is the number of replicas whose memtables do not reduce the block cache.
	maxBudgetedReplicas = 32
	// Filters and index blocks take about 1/64 of the tables. A lookup that misses them reads up to megabytes.
	tableBytesPerCacheByte = 64
	maxGrowthUnits         = 64
	// With more table bytes than this for each byte of the cache, data blocks displace the last level's filters.
	maxFilteredBytesPerCacheByte = 16
	// maxOpenTables is enough for 2 TiB in the tables of snapshots.
	maxOpenTables = 2 << 40 / snapshotTableBytes
)

// blockCache is the cache of all stores. Pebble subtracts each database's memtables from it, which
// would leave no room for blocks, so its capacity grows by a unit of two memtables per running replica. It may also
// grow with the tables. Pebble cannot resize a cache: the unused units are held as reservations.
type blockCache struct {
	*pebble.Cache
	// tables keeps the tables of all stores open, so that one large store can use the descriptors of all.
	tables                    *pebble.FileCache
	baseBytes                 int64
	unitBytes, maxGrowthUnits int
	// isTooSmallForFilters is about the filters of the last level.
	isTooSmallForFilters atomic.Bool

	mutex        sync.Mutex
	reservations []func()
}

func newBlockCache(options Options) *blockCache {
	c := &blockCache{baseBytes: options.BlockCacheBytes, unitBytes: 2 * options.MemTableBytes}
	c.tables = pebble.NewFileCache(runtime.GOMAXPROCS(0), getOpenTableLimit())
	if options.IsBlockCacheGrowing {
		c.maxGrowthUnits = maxGrowthUnits
	}
	c.Cache = pebble.NewCache(options.BlockCacheBytes + int64(maxBudgetedReplicas+c.maxGrowthUnits)*int64(c.unitBytes))
	c.resize(0, 0)
	return c
}

// getOpenTableLimit leaves half of the process's descriptors to connections and other files.
func getOpenTableLimit() int {
	limit := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // The usual limit remains after a failure.
	return int(min(limit.Cur/2, maxOpenTables))
}

// install makes a store use both caches.
func (c *blockCache) install(options *pebble.Options) {
	options.Cache, options.FileCache = c.Cache, c.tables
}

// Unref releases both caches, which last until their stores are closed.
func (c *blockCache) Unref() {
	c.tables.Unref()
	c.Cache.Unref()
}

// ShouldReadLastLevelFilters reports whether the block cache can keep the filters of the last level. They save a lookup
// of an absent key one block, but a lookup that misses the filter reads all of it, which can be a megabyte.
func (s *Store) ShouldReadLastLevelFilters() bool {
	return s.cache == nil || !s.cache.isTooSmallForFilters.Load()
}

// resizeBlockCache follows a change of the replicas, or a measurement of a store.
func (h *Host) resizeBlockCache() {
	h.blockCache.mutex.Lock()
	defer h.blockCache.mutex.Unlock()
	replicas, tableBytes := h.listRunning(), int64(0)
	for _, r := range replicas {
		tableBytes += r.GetStoreBytes()
	}
	h.blockCache.resize(len(replicas), tableBytes)
}

func (c *blockCache) resize(replicaCount int, tableBytes int64) {
	growthUnits := min(int(tableBytes/tableBytesPerCacheByte/int64(c.unitBytes)), c.maxGrowthUnits)
	c.isTooSmallForFilters.Store(tableBytes > maxFilteredBytesPerCacheByte*(c.baseBytes+int64(growthUnits)*int64(c.unitBytes)))
	unusedCount := max(maxBudgetedReplicas-replicaCount, 0) + c.maxGrowthUnits - growthUnits
	for len(c.reservations) < unusedCount {
		c.reservations = append(c.reservations, c.Reserve(c.unitBytes))
	}
	for _, release := range c.reservations[unusedCount:] {
		release()
	}
	c.reservations = c.reservations[:unusedCount]
}
