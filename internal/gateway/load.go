package gateway

import (
	"encoding/binary"
	"net/http"
	"slices"
	"sync"

	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/buffer"
	"github.com/corvane/certkv/internal/eventloop"
	"github.com/corvane/certkv/internal/fairshare"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/wire"
)

// loadedBodies holds the bodies that are being fetched or sent.
type loadedBodies struct {
	mutex  sync.Mutex
	loaded map[body.Hash]*loadedBody
}

// loadedBody lets a tenant's concurrent gets share one fetch and one reservation.
type loadedBody struct {
	cacheKey    body.Hash
	userCount   int // guarded by loadedBodies.mutex
	ready       eventloop.Event
	data        []byte
	pooled      []byte // data if it was fetched, which the last user recycles
	err         error
	reservation fairshare.Lease
}

// getCacheKey separates the tenants' cache entries and fetches. The latency of a get would otherwise show whether
// another tenant uses the same bytes. Equal keys for different bodies are as hard to find as equal hashes.
func (o *Operation) getCacheKey(hash body.Hash) body.Hash {
	binary.LittleEndian.PutUint64(hash[8:], binary.LittleEndian.Uint64(hash[8:])^o.tenant.ID)
	return hash
}

// loadBody returns the verified body of head, from the cache or a storage node. It is valid until releaseBodies.
func (o *Operation) loadBody(head *wire.Head, isReserved bool) ([]byte, error) {
	g, cacheKey, size := o.gateway, o.getCacheKey(body.Hash(head.Hash)), int(head.Size)
	data, isCached := g.cache.Get(cacheKey, size)
	if !isCached {
		g.metrics.cacheMisses.Inc()
	} else if g.metrics.cacheHits.Inc(); isReserved || size <= admission.MaxUnreservedBytes {
		return data, nil
	}
	if !isReserved {
		if err := o.waitForBandwidth(size, admission.GetDownloadCost); err != nil {
			return nil, err
		}
	}
	defer o.timing.endStage(stageFetch)
	// A slow download keeps its body alive after eviction, so a large cached body needs a reservation too.
	loaded, isFirst := g.loads.join(cacheKey)
	o.loaded = append(o.loaded, loaded)
	if isFirst {
		if !isReserved {
			loaded.reservation, loaded.err = o.waitForMemory(size)
		}
		if loaded.data = data; loaded.err == nil && !isCached {
			o.fetchBody(loaded, head)
		}
		if loaded.err != nil {
			g.loads.forget(loaded)
		}
		loaded.ready.Set()
	} else if !loaded.ready.WaitUntil(o.task, o.deadline) { // The fetch may belong to a request with a later deadline.
		return nil, apierror.Errorf(http.StatusServiceUnavailable, "body_unavailable",
			"no storage node supplied body %x before the request's deadline", head.Hash)
	}
	return loaded.data, loaded.err
}

func (o *Operation) fetchBody(loaded *loadedBody, head *wire.Head) {
	loaded.pooled, loaded.err = o.gateway.storage.Fetch(o.task, head, o.deadline)
	if loaded.data = loaded.pooled; loaded.err == nil {
		o.PrepareToProcess(len(loaded.data))
		o.gateway.cache.Offer(loaded.cacheKey, loaded.data)
	}
}

func (c *loadedBodies) join(cacheKey body.Hash) (loaded *loadedBody, isFirst bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	loaded, exists := c.loaded[cacheKey]
	if !exists {
		loaded = &loadedBody{cacheKey: cacheKey}
		c.loaded[cacheKey] = loaded
	}
	loaded.userCount++
	return loaded, !exists
}

// forget makes later gets start a new fetch.
func (c *loadedBodies) forget(loaded *loadedBody) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.loaded, loaded.cacheKey)
}

func (c *loadedBodies) leave(loaded *loadedBody) {
	c.mutex.Lock()
	loaded.userCount--
	isLast := loaded.userCount == 0
	if isLast && loaded.err == nil {
		delete(c.loaded, loaded.cacheKey)
	}
	c.mutex.Unlock()
	if isLast {
		buffer.Put(loaded.pooled)
		loaded.reservation.Release()
	}
}

func (o *Operation) releaseBodies() {
	for _, loaded := range o.loaded {
		o.gateway.loads.leave(loaded)
	}
	o.loaded = slices.Delete(o.loaded, 0, len(o.loaded))
}
