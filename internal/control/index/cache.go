package index

import (
	"hash/maphash"
	"unsafe"

	"github.com/corvane/certkv/internal/chunkcache"
)

// The cache's map takes about a fifth of the memory with typical keys.
const cacheChunkCost = chunkcache.ChunkSize * 5 / 4

// headCache maps keys to stored heads, which are empty for absent keys. The caller synchronizes access.
type headCache struct{ chunkcache.Cache }

func newHeadCache(capacityBytes int64, seed maphash.Seed) headCache {
	return headCache{chunkcache.New(int(capacityBytes/cacheChunkCost), seed)}
}

// divideCapacity limits the cache to its initial capacity divided by divisor.
func (c *headCache) divideCapacity(divisor int) { c.SetLimit(c.GetCapacity() / divisor) }

// replaceAll updates those of heads that are cached.
func (c *headCache) replaceAll(heads map[string][]byte) {
	if c.Len() == 0 {
		return
	}
	for name, head := range heads {
		if key := unsafe.Slice(unsafe.StringData(name), len(name)); c.MayContain(key) { //nolint:gosec // The cache only reads the key.
			c.Put(key, head)
		}
	}
}
