package consensus

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// maxBudgetedReplicas is the number of replicas whose memtables do not reduce the block cache.
	maxBudgetedReplicas = 32
	// Filters and index blocks take about 1/64 of the tables. A lookup that misses them reads up to megabytes.
	// See journal/large-index.md.
	tableBytesPerCacheByte = 64
	maxGrowthUnits         = 64
)

// blockCache is the cache of all stores. Pebble subtracts each database's memtables from it, which
// would leave no room for blocks, so its capacity grows by a unit of two memtables per running replica. It may also
// grow with the tables. Pebble cannot resize a cache: the unused units are held as reservations.
type blockCache struct {
	*pebble.Cache
	unitBytes, maxGrowthUnits int

	mutex        sync.Mutex
	reservations []func()
}

func newBlockCache(options Options) *blockCache {
	c := &blockCache{unitBytes: 2 * options.MemTableBytes}
	if options.IsBlockCacheGrowing {
		c.maxGrowthUnits = maxGrowthUnits
	}
	c.Cache = pebble.NewCache(options.BlockCacheBytes + int64(maxBudgetedReplicas+c.maxGrowthUnits)*int64(c.unitBytes))
	c.resize(0, 0)
	return c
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
	growthUnits := int(tableBytes / tableBytesPerCacheByte / int64(c.unitBytes))
	unusedCount := max(maxBudgetedReplicas-replicaCount, 0) + max(c.maxGrowthUnits-growthUnits, 0)
	for len(c.reservations) < unusedCount {
		c.reservations = append(c.reservations, c.Reserve(c.unitBytes))
	}
	for _, release := range c.reservations[unusedCount:] {
		release()
	}
	c.reservations = c.reservations[:unusedCount]
}
