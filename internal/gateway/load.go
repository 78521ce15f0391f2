package gateway

import (
	"encoding/binary"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/bodycache"
	"github.com/corvane/certkv/internal/gateway/storageclient"
	"github.com/corvane/certkv/internal/platform/buffer"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

// loadedBodies holds the bodies, and ranges of them, that are being fetched or sent.
type loadedBodies struct {
	mutex  sync.Mutex
	loaded map[bodycache.Key]*loadedBody
}

// loadedBody lets a tenant's concurrent gets share one fetch. Its last user recycles the data.
type loadedBody struct {
	key       bodycache.Key
	userCount int // guarded by loadedBodies.mutex
	// Once result is valid, ready is set for the tasks on the event loop, and done is closed for those that have left it.
	ready  eventloop.Event
	done   chan struct{}
	result storageclient.FetchResult
}

// A shared fetch may belong to a request with a later deadline.
var errFetchTimeout = apierror.Errorf(http.StatusServiceUnavailable, "body_unavailable",
	"no storage node supplied the body before the request's deadline")

// getCacheKey separates the tenants' cache entries and fetches. The latency of a get would otherwise show whether
// another tenant uses the same bytes. Equal keys for different bodies are as hard to find as equal hashes.
func (o *Operation) getCacheKey(hash body.Hash) body.Hash {
	binary.LittleEndian.PutUint64(hash[8:], binary.LittleEndian.Uint64(hash[8:])^o.tenant.ID)
	return hash
}

// loadBody returns the verified body of head, which is one piece. It is valid until releaseBodies.
func (o *Operation) loadBody(head *wire.Head, isReserved bool) ([]byte, error) {
	size := int(head.Size)
	key := bodycache.NewKey(o.getCacheKey(body.Hash(head.Hash)), size)
	if !isReserved && size > admission.MaxUnreservedBytes {
		// A slow download keeps its body alive after eviction, so a cached body needs a reservation too.
		if err := o.waitForBandwidth(size, admission.GetDownloadCost); err != nil {
			return nil, err
		}
		if err := o.ReserveMemory(size); err != nil {
			return nil, err
		}
	}
	data, isCached := o.gateway.cache.Get(key)
	if o.gateway.metrics.countCacheLookup(isCached); isCached {
		return data, nil
	}
	return o.fetchBody(head)
}

func (o *Operation) fetchBody(head *wire.Head) ([]byte, error) {
	defer o.timing.endStage(stageFetch)
	loaded := o.joinFetch(bodycache.NewKey(o.getCacheKey(body.Hash(head.Hash)), int(head.Size)), head, nil)
	if o.loaded = append(o.loaded, loaded); !loaded.ready.WaitUntil(o.task, o.deadline) {
		return nil, errFetchTimeout
	}
	return loaded.result.Data, loaded.result.Err
}

// joinFetch starts the fetch of key unless it is in progress. The caller passes the result to leave.
func (o *Operation) joinFetch(key bodycache.Key, head *wire.Head, tree body.Tree) *loadedBody {
	g := o.gateway
	loaded, isFirst := g.loads.join(key)
	if !isFirst {
		return loaded
	}
	request := storageclient.FetchRequest{TenantID: o.tenant.ID, Head: head, Range: key.Range, Tree: tree, Deadline: o.deadline}
	g.storage.StartFetch(request, func(result storageclient.FetchResult) {
		if g.loads.finish(loaded, result); result.Err == nil && !isSmallValue(key.Size) {
			g.cache.Offer(key, result.Data)
		}
		g.loads.leave(loaded)
	})
	return loaded
}

// blockUntil is for a detached task.
func (l *loadedBody) blockUntil(deadline time.Time) storageclient.FetchResult {
	select {
	case <-l.done:
		return l.result
	case <-time.After(time.Until(deadline)):
		return storageclient.FetchResult{Err: errFetchTimeout}
	}
}

// join counts the caller as a user. If isFirst, it counts the fetch as another.
func (c *loadedBodies) join(key bodycache.Key) (loaded *loadedBody, isFirst bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	loaded, exists := c.loaded[key]
	if !exists {
		loaded = &loadedBody{key: key, userCount: 1, done: make(chan struct{})}
		c.loaded[key] = loaded
	}
	loaded.userCount++
	return loaded, !exists
}

// finish wakes the users. After an error, later gets start a new fetch.
func (c *loadedBodies) finish(loaded *loadedBody, result storageclient.FetchResult) {
	if result.Err != nil {
		c.mutex.Lock()
		delete(c.loaded, loaded.key)
		c.mutex.Unlock()
	}
	loaded.result = result
	loaded.ready.Set()
	close(loaded.done)
}

func (c *loadedBodies) leave(loaded *loadedBody) {
	c.mutex.Lock()
	loaded.userCount--
	isLast := loaded.userCount == 0
	if isLast && loaded.result.Err == nil {
		delete(c.loaded, loaded.key)
	}
	c.mutex.Unlock()
	if isLast {
		buffer.Put(loaded.result.Data)
	}
}

func (o *Operation) releaseBodies() {
	for _, loaded := range o.loaded {
		o.gateway.loads.leave(loaded)
	}
	o.loaded = slices.Delete(o.loaded, 0, len(o.loaded))
	if o.page != nil {
		buffer.Put(o.page)
		o.page = nil
	}
	if o.download != nil {
		o.download.close()
		o.download = nil
	}
}
