package gateway

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/routing"
)

const (
	cacheRebalanceInterval = 250 * time.Millisecond
	maxSmallBodySize       = 8 << 10
)

// A miss has a fixed cost besides its bytes, so a byte of a small body saves more than a byte of a large
// one. Eviction by frequency alone ignores that: it lets one large body displace hundreds of small ones.
// So each size class is guaranteed a share of the cache. See journal/body-cache.md.
var cacheClasses = [...]struct {
	maxSize int
	percent uint64
}{{maxSmallBodySize, 40}, {64 << 10, 40}, {math.MaxInt, 20}}

// bodyCache holds verified bodies. They are immutable, so nothing is ever invalidated. It says nothing
// about what storage nodes hold: a put always stores its body.
type bodyCache struct {
	capacityBytes uint64
	classes       [len(cacheClasses)]cacheClass
	keys          *keyBodies
	limits        [len(cacheClasses)]uint64 // used only by rebalance
}

func newBodyCache(capacityBytes int64) (*bodyCache, error) {
	if capacityBytes <= 0 {
		return nil, fmt.Errorf("cache size is %d bytes; expected a positive number", capacityBytes)
	}
	c := &bodyCache{capacityBytes: uint64(capacityBytes), keys: newKeyBodies(uint64(capacityBytes))}
	c.classes = [...]cacheClass{newSmallBodies(c.capacityBytes), newLargeBodies(), newLargeBodies()}
	c.rebalance()
	return c, nil
}

func (c *bodyCache) getClass(size int) cacheClass {
	index := 0
	for size > cacheClasses[index].maxSize {
		index++
	}
	return c.classes[index]
}

func (c *bodyCache) get(hash body.Hash, size int) ([]byte, bool) {
	return c.getClass(size).get(hash)
}

func (c *bodyCache) add(hash body.Hash, data []byte) { c.getClass(len(data)).add(hash, data) }

// offer caches a copy of a fetched body, if it is likely to be read again.
func (c *bodyCache) offer(hash body.Hash, data []byte) { c.getClass(len(data)).offer(hash, data) }

func (c *bodyCache) rebalanceContinually(ctx context.Context) {
	for routing.Sleep(ctx, cacheRebalanceInterval) {
		c.rebalance()
	}
}

func (c *bodyCache) rebalance() {
	var usedBytes [len(cacheClasses)]uint64
	for index, class := range c.classes {
		usedBytes[index] = class.getUsedBytes()
	}
	for index, limit := range divideCache(c.capacityBytes, usedBytes) {
		// A new limit restarts a class's own tuning, so small changes are skipped.
		if current := c.limits[index]; max(limit, current)-min(limit, current) > c.capacityBytes/128 {
			c.classes[index].setLimit(limit)
			c.limits[index] = limit
		}
	}
}

// divideCache gives each class what it uses and room to grow: first within its share, and then from what
// the others leave, smallest bodies first. The limits add up to capacityBytes.
func divideCache(capacityBytes uint64, usedBytes [len(cacheClasses)]uint64) (limits [len(cacheClasses)]uint64) {
	remaining := capacityBytes
	grantUpTo := func(index int, target uint64) {
		grant := min(remaining, target-min(target, limits[index]))
		limits[index], remaining = limits[index]+grant, remaining-grant
	}
	growthBytes := capacityBytes / 32
	for index, class := range cacheClasses {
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
