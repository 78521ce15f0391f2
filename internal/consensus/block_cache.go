package consensus

import (
	"github.com/cockroachdb/pebble/v2"
)

// maxBudgetedReplicas is the number of replicas whose memtables do not reduce the block cache.
const maxBudgetedReplicas = 32

// blockCache is the cache of all stores. Pebble subtracts each database's memtables from it, which
// would leave no room for blocks, so its capacity grows by two memtables per running replica. Pebble
// cannot resize a cache: the budgets of absent replicas are held as reservations.
type blockCache struct {
	*pebble.Cache
	replicaBytes int
	reservations []func()
}

func newBlockCache(options Options) *blockCache {
	c := &blockCache{replicaBytes: 2 * options.MemTableBytes}
	c.Cache = pebble.NewCache(options.BlockCacheBytes + maxBudgetedReplicas*int64(c.replicaBytes))
	c.setReplicaCount(0)
	return c
}

func (c *blockCache) setReplicaCount(count int) {
	absentCount := max(maxBudgetedReplicas-count, 0)
	for len(c.reservations) < absentCount {
		c.reservations = append(c.reservations, c.Reserve(c.replicaBytes))
	}
	for _, release := range c.reservations[absentCount:] {
		release()
	}
	c.reservations = c.reservations[:absentCount]
}
