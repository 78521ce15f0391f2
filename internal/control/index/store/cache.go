package store

import (
	"hash/maphash"
	"unsafe"

	"github.com/corvane/certkv/internal/platform/chunkcache"
)

// The cache's map takes about a fifth of the memory with typical keys.
const cacheChunkCost = chunkcache.ChunkSize * 5 / 4

// HeadCache maps keys to stored heads, which are empty for absent keys. The caller synchronizes access.
type HeadCache struct{ chunkcache.Cache }

// NewHeadCache returns a cache that uses at most capacityBytes.
func NewHeadCache(capacityBytes int64, seed maphash.Seed) HeadCache {
	return HeadCache{chunkcache.New(int(capacityBytes/cacheChunkCost), seed)}
}

// DivideCapacity limits the cache to its initial capacity divided by divisor.
func (c *HeadCache) DivideCapacity(divisor int) { c.SetLimit(c.GetCapacity() / divisor) }

// ReplaceAll updates those of heads that are cached.
func (c *HeadCache) ReplaceAll(heads map[string][]byte) {
	if c.Len() == 0 {
		return
	}
	for name, head := range heads {
		if key := unsafe.Slice(unsafe.StringData(name), len(name)); c.MayContain(key) { //nolint:gosec // The cache only reads the key.
			c.Put(key, head)
		}
	}
}
