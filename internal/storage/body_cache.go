package storage

import (
	"encoding/binary"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/chunkcache"
)

// DefaultCacheBytes is the default of Options.CacheBytes.
const DefaultCacheBytes = 1 << 30

// bodyCache holds small bodies by tenant and storage id. It replaces the page cache, whose hits would show a tenant that
// another uses the same bytes.
type bodyCache struct{ entries *chunkcache.Shared }

// cacheKey names a body that is not cached if tenantID is 0.
type cacheKey struct {
	tenantID uint64
	id       body.StorageID
}

func getCacheKey(request *wire.FetchBodiesRequest, index int) cacheKey {
	key := cacheKey{id: body.StorageID(request.StorageIds[index*body.StorageIDSize:])}
	if index < len(request.CacheTenantIds) {
		key.tenantID = request.CacheTenantIds[index]
	}
	return key
}

func (k cacheKey) encodeTo(destination *[wire.ValueIDSize]byte) []byte {
	return append(binary.BigEndian.AppendUint64(destination[:0], k.tenantID), k.id[:]...)
}

// getBody returns nil for a miss.
func (c bodyCache) getBody(key cacheKey) []byte {
	if key.tenantID == 0 {
		return nil
	}
	return c.entries.Get(key.encodeTo(new([wire.ValueIDSize]byte)))
}

func (c bodyCache) addBody(key cacheKey, data []byte) {
	if key.tenantID != 0 && len(data) > 0 && len(data) <= wire.MaxCachedValueSize {
		c.entries.Put(key.encodeTo(new([wire.ValueIDSize]byte)), data)
	}
}
