package index

import (
	"hash/maphash"
	"sync"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
	"github.com/corvane/certkv/internal/platform/chunkcache"
)

const (
	// The cache's map takes up to an eighth of a chunk.
	valueChunkCost = chunkcache.ChunkSize * 9 / 8
	// Beyond this size, a response would delay its other lookups for longer than a fetch takes.
	maxResponseValueBytes = 1 << 20
)

// valueCache holds the small values that gateways offer, for all groups of a node. A gateway verifies what it gets,
// and a miss costs only a fetch from a storage node. So it is neither replicated nor invalidated.
type valueCache struct {
	mutex   sync.RWMutex
	entries chunkcache.Cache
}

// newValueCache returns nil, which caches nothing, if capacityBytes is less than a chunk.
func newValueCache(capacityBytes int64) *valueCache {
	if capacityBytes < valueChunkCost {
		return nil
	}
	return &valueCache{entries: chunkcache.New(int(capacityBytes/valueChunkCost), maphash.MakeSeed())}
}

// addOffers skips an offer of an invalid size.
func (c *valueCache) addOffers(offers [][]byte) {
	if c == nil || len(offers) == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, offer := range offers {
		if size := len(offer) - wire.ValueIDSize; size > 0 && size <= wire.MaxCachedValueSize {
			c.entries.Put(offer[:wire.ValueIDSize], offer[wire.ValueIDSize:])
		}
	}
}

func (c *valueCache) getValue(indexKey, hash []byte) []byte {
	var buffer [wire.ValueIDSize]byte
	valueID := wire.AppendValueID(buffer[:0], indexKey, hash)
	c.mutex.RLock()
	value, isOld, ok := c.entries.GetWithAge(valueID)
	c.mutex.RUnlock()
	if !ok {
		return nil
	}
	if isOld {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.entries.Put(valueID, value)
	}
	return value
}

// attachValues adds the cached values that the caller lacks.
func (c *valueCache) attachValues(request *wire.LookupRequest, response *wire.LookupResponse) {
	if c == nil {
		return
	}
	byteCount := 0
	for index, prefix := range request.CachedHashPrefixes[:min(len(request.CachedHashPrefixes), len(request.Keys))] {
		head := store.ParseHeadSummary(response.Heads[index])
		if head.Size == 0 || head.Size > wire.MaxCachedValueSize || prefix == wire.GetHashPrefix(head.Hash) {
			continue
		}
		value := c.getValue(request.Keys[index], head.Hash)
		if byteCount += len(value); value == nil || byteCount > maxResponseValueBytes {
			continue
		}
		if response.Values == nil {
			response.Values = make([][]byte, len(request.Keys))
		}
		response.Values[index] = value
	}
}
