// Package bodycache keeps verified bodies in a gateway's memory, within one limit for all sizes.
package bodycache

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	rebalanceInterval = 250 * time.Millisecond
	// A class's limit changes only by more than the capacity divided by limitChangeDivisor.
	limitChangeDivisor = 128
	// MaxSmallSize is the size up to which bodies are packed into chunks, and not tracked by key.
	MaxSmallSize = 8 << 10
)

// Cache holds verified bodies. They are immutable, so nothing is ever invalidated. It says nothing
// about what storage nodes hold: a put always stores its body. It is safe for concurrent use.
type Cache struct {
	capacityBytes uint64
	classes       [len(sizeClasses)]classCache
	small         *smallBodies // the first of classes
	keys          *keyBodies
	limits        [len(sizeClasses)]uint64 // used only by rebalance
}

// New returns an empty cache. The caller runs RebalanceContinually.
func New(capacityBytes int64) (*Cache, error) {
	if capacityBytes <= 0 {
		return nil, fmt.Errorf("cache size is %d bytes; expected a positive number", capacityBytes)
	}
	c := &Cache{capacityBytes: uint64(capacityBytes), keys: newKeyBodies(uint64(capacityBytes))}
	c.small = newSmallBodies(c.capacityBytes)
	c.classes = [...]classCache{c.small, newLargeBodies(), newLargeBodies()}
	c.rebalance()
	return c, nil
}

func (c *Cache) getClass(size int) classCache {
	index := 0
	for size > sizeClasses[index].maxSize {
		index++
	}
	return c.classes[index]
}

// Add caches a body of at most MaxWholeSize bytes. It may keep data, which must not be modified afterwards.
func (c *Cache) Add(hash body.Hash, data []byte) { c.getClass(len(data)).add(hash, data) }

// RebalanceContinually divides the capacity among the size classes until ctx ends.
func (c *Cache) RebalanceContinually(ctx context.Context) {
	for pace.Sleep(ctx, rebalanceInterval) {
		c.rebalance()
	}
}

func (c *Cache) rebalance() {
	var usedBytes [len(sizeClasses)]uint64
	for index, class := range c.classes {
		usedBytes[index] = class.getUsedBytes()
	}
	for index, limit := range divideCache(c.capacityBytes, usedBytes) {
		// A new limit restarts a class's own tuning, so small changes are skipped.
		if current := c.limits[index]; max(limit, current)-min(limit, current) > c.capacityBytes/limitChangeDivisor {
			c.classes[index].setLimit(limit)
			c.limits[index] = limit
		}
	}
}

// divideCache gives each class what it uses and room to grow: first within its share, and then from what
// the others leave, smallest bodies first. The limits add up to capacityBytes.
func divideCache(capacityBytes uint64, usedBytes [len(sizeClasses)]uint64) (limits [len(sizeClasses)]uint64) {
	remaining := capacityBytes
	grantUpTo := func(index int, target uint64) {
		grant := min(remaining, target-min(target, limits[index]))
		limits[index], remaining = limits[index]+grant, remaining-grant
	}
	// Small bodies grow by one chunk in every shard, and a skipped change of the limit must still leave room for that.
	growthBytes := max(capacityBytes/32, smallShardCount*smallChunkCost+capacityBytes/limitChangeDivisor)
	for index, class := range sizeClasses {
		grantUpTo(index, min(usedBytes[index]+growthBytes, capacityBytes*class.percent/100))
	}
	for index := range limits {
		grantUpTo(index, usedBytes[index]+growthBytes)
	}
	// Until the cache is full, the rest goes to the classes in proportion to their use.
	unused, total := remaining, capacityBytes-remaining
	for index := range limits {
		grantUpTo(index, limits[index]+uint64(float64(unused)*float64(limits[index])/float64(max(1, total))))
	}
	grantUpTo(len(limits)-1, capacityBytes)
	return limits
}

// ScopeHash separates the tenants' cache entries and fetches. The latency of a get would otherwise show whether
// another tenant uses the same bytes. Equal results for different bodies are as hard to find as equal hashes.
func ScopeHash(tenantID uint64, hash body.Hash) body.Hash {
	binary.LittleEndian.PutUint64(hash[8:], binary.LittleEndian.Uint64(hash[8:])^tenantID)
	return hash
}
