package index

import (
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
	"github.com/corvane/certkv/internal/platform/chunkcache"
)

// Beyond this size, a response would delay its other lookups for longer than a fetch takes.
const maxResponseValueBytes = 1 << 20

// valueCache holds the small values that gateways offer, for all groups of a node. A gateway verifies what it gets,
// and a miss costs only a fetch from a storage node. So it is neither replicated nor invalidated.
type valueCache struct{ entries *chunkcache.Shared }

// newValueCache returns nil, which caches nothing, if capacityBytes is less than a chunk.
func newValueCache(capacityBytes int64) *valueCache {
	if capacityBytes < chunkcache.ChunkSize {
		return nil
	}
	return &valueCache{entries: chunkcache.NewShared(capacityBytes)}
}

// addOffers skips an offer of an invalid size.
func (c *valueCache) addOffers(offers [][]byte) {
	if c == nil {
		return
	}
	for _, offer := range offers {
		if size := len(offer) - wire.ValueIDSize; size > 0 && size <= wire.MaxCachedValueSize {
			c.entries.Put(offer[:wire.ValueIDSize], offer[wire.ValueIDSize:])
		}
	}
}

func (c *valueCache) getValue(indexKey, hash []byte) []byte {
	var buffer [wire.ValueIDSize]byte
	return c.entries.Get(wire.AppendValueID(buffer[:0], indexKey, hash))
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
