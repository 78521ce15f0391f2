package gateway

import (
	"fmt"
	"sync"

	"github.com/maypok86/otter/v2"

	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/wire"
)

// The memory that the cache needs for an entry, beyond the body.
const cacheEntryOverhead = 128

// bodyCache holds verified bodies. They are immutable, so nothing is ever invalidated. It says nothing
// about what storage nodes hold: a put always stores its body.
type bodyCache struct {
	entries *otter.Cache[body.Hash, []byte]

	mutex  sync.Mutex
	loaded map[body.Hash]*loadedBody
}

// loadedBody is a body that is being fetched or sent. Concurrent gets share one fetch and one reservation.
type loadedBody struct {
	hash        body.Hash
	userCount   int // guarded by bodyCache.mutex
	ready       chan struct{}
	data        []byte
	err         error
	reservation reservation
}

func newBodyCache(capacityBytes int64) (*bodyCache, error) {
	if capacityBytes <= 0 {
		return nil, fmt.Errorf("cache size is %d bytes; expected a positive number", capacityBytes)
	}
	entries, err := otter.New(&otter.Options[body.Hash, []byte]{
		MaximumWeight: uint64(capacityBytes),
		Weigher:       func(_ body.Hash, data []byte) uint32 { return uint32(cap(data) + cacheEntryOverhead) },
	})
	return &bodyCache{entries: entries, loaded: map[body.Hash]*loadedBody{}}, err
}

// loadBody returns the verified body of head, from the cache or a storage node.
func (o *Operation) loadBody(head *wire.Head) ([]byte, error) {
	g, hash := o.gateway, body.Hash(head.Hash)
	o.releaseBody()
	data, isCached := g.bodies.entries.GetIfPresent(hash)
	if isCached {
		g.metrics.cacheHits.Inc()
		if len(data) <= maxUnreservedBytes {
			return data, nil
		}
	} else {
		g.metrics.cacheMisses.Inc()
	}
	o.announceWait()
	// A slow download keeps its body alive after eviction, so a large cached body needs a reservation too.
	loaded, isFirst := g.bodies.join(hash)
	o.loaded = loaded
	if !isFirst {
		<-loaded.ready
		return loaded.data, loaded.err
	}
	defer close(loaded.ready)
	loaded.reservation, loaded.err = g.admission.reserveMemory(o.share, int(head.Size), o.deadline)
	if loaded.err == nil && !isCached {
		if data, loaded.err = g.fetchBody(head, o.deadline); loaded.err == nil {
			g.bodies.entries.Set(hash, data)
		}
	}
	if loaded.err != nil {
		g.bodies.forget(loaded)
		return nil, loaded.err
	}
	loaded.data = data
	return data, nil
}

func (c *bodyCache) join(hash body.Hash) (loaded *loadedBody, isFirst bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	loaded, exists := c.loaded[hash]
	if !exists {
		loaded = &loadedBody{hash: hash, ready: make(chan struct{})}
		c.loaded[hash] = loaded
	}
	loaded.userCount++
	return loaded, !exists
}

// forget makes later gets start a new fetch.
func (c *bodyCache) forget(loaded *loadedBody) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.loaded, loaded.hash)
}

func (o *Operation) releaseBody() {
	loaded, cache := o.loaded, o.gateway.bodies
	if loaded == nil {
		return
	}
	o.loaded = nil
	cache.mutex.Lock()
	loaded.userCount--
	isLast := loaded.userCount == 0
	if isLast && loaded.err == nil {
		delete(cache.loaded, loaded.hash)
	}
	cache.mutex.Unlock()
	if isLast {
		loaded.reservation.release()
	}
}
