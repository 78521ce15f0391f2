package gateway

import (
	"net/http"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/buffer"
	"github.com/corvane/certkv/internal/gateway/bodycache"
	"github.com/corvane/certkv/internal/wire"
)

// loadedBodies holds the bodies that are being fetched or sent.
type loadedBodies struct {
	mutex  sync.Mutex
	loaded map[body.Hash]*loadedBody
}

// loadedBody lets concurrent gets share one fetch and one reservation.
type loadedBody struct {
	hash        body.Hash
	userCount   int // guarded by loadedBodies.mutex
	ready       chan struct{}
	data        []byte
	pooled      []byte // data if it was fetched, which the last user recycles
	err         error
	reservation reservation
}

// loadBody returns the verified body of head, from the cache or a storage node.
func (o *Operation) loadBody(head *wire.Head) ([]byte, error) {
	g, hash := o.gateway, body.Hash(head.Hash)
	o.releaseBody()
	if head.Size > bodycache.MaxSmallSize {
		g.cache.RecordCurrentBody(o.lookup.indexKey, hash, int(head.Size))
	}
	data, isCached := g.getCachedBody(head)
	if isCached && len(data) <= maxUnreservedBytes {
		return data, nil
	}
	fetch := o.takeEarlyFetch(hash)
	if fetch == nil {
		o.announceWait()
	}
	if err := o.waitForBandwidth(int(head.Size), downloadWeight); err != nil {
		return nil, err
	}
	// A slow download keeps its body alive after eviction, so a large cached body needs a reservation too.
	loaded, isFirst := g.loads.join(hash)
	o.loaded = loaded
	if !isFirst {
		if fetch != nil {
			fetch.reservation.takeAll().release() // The first get may be waiting for it.
		}
		o.announceWait()
		return loaded.waitForData(o.deadline)
	}
	defer close(loaded.ready)
	if fetch != nil {
		loaded.reservation = fetch.reservation.takeAll()
	} else {
		loaded.reservation, loaded.err = o.waitForMemory(int(head.Size))
	}
	if loaded.err == nil && !isCached {
		data, loaded.err = o.fetchAndOffer(head, fetch)
		loaded.pooled = data
	}
	if loaded.err != nil {
		g.loads.forget(loaded)
		return nil, loaded.err
	}
	loaded.data = data
	return data, nil
}

// fetchAndOffer continues fetch, or starts one if that is nil, and offers the body to the cache.
func (o *Operation) fetchAndOffer(head *wire.Head, fetch *bodyFetch) ([]byte, error) {
	g := o.gateway
	if fetch == nil {
		fetch = g.newFetch(head)
	}
	data, err := g.fetchBody(fetch, o.deadline, o.announceWait)
	if err == nil {
		g.cache.Offer(fetch.hash, data)
	}
	return data, err
}

// waitForData ends at deadline, because the fetch may belong to a request with a later one.
func (l *loadedBody) waitForData(deadline time.Time) ([]byte, error) {
	select {
	case <-l.ready:
	default:
		select {
		case <-l.ready:
		case <-time.After(time.Until(deadline)):
			return nil, Errorf(http.StatusServiceUnavailable, "body_unavailable", "no storage node supplied body %s before the request's deadline", l.hash)
		}
	}
	return l.data, l.err
}

func (g *Gateway) getCachedBody(head *wire.Head) (data []byte, isCached bool) {
	data, isCached = g.cache.Get(body.Hash(head.Hash), int(head.Size))
	if isCached {
		g.metrics.cacheHits.Inc()
	} else {
		g.metrics.cacheMisses.Inc()
	}
	return data, isCached
}

func (c *loadedBodies) join(hash body.Hash) (loaded *loadedBody, isFirst bool) {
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
func (c *loadedBodies) forget(loaded *loadedBody) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.loaded, loaded.hash)
}

// HoldsBody reports whether Close would invalidate the value that Get returned.
func (o *Operation) HoldsBody() bool { return o.loaded != nil }

func (o *Operation) releaseBody() {
	loaded, loads := o.loaded, &o.gateway.loads
	if loaded == nil {
		return
	}
	o.loaded = nil
	loads.mutex.Lock()
	loaded.userCount--
	isLast := loaded.userCount == 0
	if isLast && loaded.err == nil {
		delete(loads.loaded, loaded.hash)
	}
	loads.mutex.Unlock()
	if isLast {
		buffer.Put(loaded.pooled)
		loaded.reservation.release()
	}
}
