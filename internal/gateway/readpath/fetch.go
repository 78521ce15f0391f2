package readpath

import (
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/bodycache"
	"github.com/corvane/certkv/internal/gateway/inflight"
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
	ready                 eventloop.Event
	done                  chan struct{}
	result                storageclient.FetchResult
	startedAt, finishedAt time.Time
}

// A shared fetch may belong to a request with a later deadline.
var errFetchTimeout = apierror.Errorf(apierror.KindUnavailable, "body_unavailable",
	"no storage node supplied the body before the request's deadline")

// fetchBody returns the verified body of head, which is one piece. It is valid until ReleaseBodies.
func (r *Reader) fetchBody(head *wire.Head) ([]byte, error) {
	defer r.request.EndStage(inflight.StageFetch)
	loaded := r.joinFetch(bodycache.NewKey(r.getCacheHash(head), int(head.Size)), head, nil)
	r.loaded = append(r.loaded, loaded)
	if !loaded.ready.WaitUntil(r.request.Task, r.request.Deadline) {
		return nil, errFetchTimeout
	}
	return loaded.result.Data, loaded.result.Err
}

// joinFetch starts the fetch of key unless it is in progress. The caller passes the result to leave.
func (r *Reader) joinFetch(key bodycache.Key, head *wire.Head, tree body.Tree) *loadedBody {
	s := r.service
	loaded, isFirst := s.loads.join(key)
	if !isFirst {
		return loaded
	}
	request := storageclient.FetchRequest{TenantID: r.request.Tenant.ID, Head: head, Range: key.Range, Tree: tree, Deadline: r.request.Deadline}
	s.storage.StartFetch(request, func(result storageclient.FetchResult) {
		s.loads.finish(loaded, result)
		if result.Err == nil && !bodycache.IsCachedByKey(key.Size) {
			s.cache.Offer(key, result.Data)
		}
		s.loads.leave(loaded)
	})
	return loaded
}

// waitForResult leaves task on the loop or off it, as it was.
func (l *loadedBody) waitForResult(task *eventloop.Task, deadline time.Time) storageclient.FetchResult {
	if !task.IsDetached() {
		if !l.ready.WaitUntil(task, deadline) {
			return storageclient.FetchResult{Err: errFetchTimeout}
		}
		return l.result
	}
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
		loaded = &loadedBody{key: key, userCount: 1, done: make(chan struct{}), startedAt: time.Now()}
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
	loaded.result, loaded.finishedAt = result, time.Now()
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
