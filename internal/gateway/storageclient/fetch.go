package storageclient

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/platform/buffer"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

var errNoCopy = errors.New("the node has no intact copy")

// FetchRequest selects at most 1 MiB of a body.
type FetchRequest struct {
	TenantID uint64
	Head     *wire.Head
	// Range is the whole body, or whole chunks of it.
	Range body.Range
	// Tree, unless nil, is that of an earlier FetchResult for the body.
	Tree     body.Tree
	Deadline time.Time
}

// FetchResult holds verified bytes, or an error.
type FetchResult struct {
	Data []byte // from buffer.Get
	Tree body.Tree
	Err  error
}

// bodyFetch is the state of the requests for one range. Responses and its timer drive it, so it waits for no client.
type bodyFetch struct {
	client     *Client
	tenantID   uint64
	ref        body.Ref
	selected   body.Range
	tree       body.Tree
	lane       rpc.Lane
	sources    []uint32
	deadline   time.Time
	hedgeDelay time.Duration
	timer      *eventloop.Timer
	done       func(FetchResult)
	isFinished atomic.Bool

	mutex sync.Mutex
	// The first startedCount sources were asked, and failedCount of them have failed.
	startedCount, failedCount int
	postponementCount         int
}

// StartFetch asks one node after another, without waiting longer than the hedge delay for any. It calls done once,
// by the deadline and possibly before it returns. done must not block.
func (c *Client) StartFetch(request FetchRequest, done func(FetchResult)) {
	f := &bodyFetch{
		client: c, tenantID: request.TenantID, ref: request.Head.GetBodyRef(), selected: request.Range,
		tree: request.Tree, deadline: request.Deadline, done: done,
	}
	f.lane, f.timer = selectFetchLane(request), c.Loop.NewTimer(f.handleTimeout)
	f.hedgeDelay = c.fetchLatencies.getHedgeDelay(f.lane, f.selected.Len())
	f.sources = c.listSources(c.Maps.Get(), request.Head, f.lane, c.fetchLatencies.getHedgeDelay(f.lane, 0))
	c.fetchLatencies[f.lane].recordFetch()
	if len(f.sources) == 0 {
		f.fail(errNoCopy)
	}
	f.askNextSource()
}

// selectFetchLane keeps the later ranges of long downloads from delaying the first byte of others.
func selectFetchLane(request FetchRequest) rpc.Lane {
	switch {
	case request.Head.Size <= maxBatchedFetchSize:
		return rpc.LaneData
	case request.Tree == nil:
		return rpc.LaneBulk
	}
	return rpc.LaneLong
}

func (f *bodyFetch) askNextSource() {
	f.mutex.Lock()
	index := f.startedCount
	if index == len(f.sources) || f.isFinished.Load() {
		f.mutex.Unlock()
		return
	}
	f.startedCount, f.postponementCount = index+1, 0
	f.setTimerLocked()
	f.mutex.Unlock()
	f.client.sendFetch(fetchTask{f, f.sources[index]})
}

func (f *bodyFetch) setTimerLocked() {
	if hedgeAt := time.Now().Add(f.hedgeDelay); f.startedCount < len(f.sources) && hedgeAt.Before(f.deadline) {
		f.timer.Set(hedgeAt)
	} else {
		f.timer.Set(f.deadline)
	}
}

func (f *bodyFetch) handleTimeout() {
	if f.isFinished.Load() {
		return
	} else if !time.Now().Before(f.deadline) {
		f.fail(errors.New("the request's deadline has passed"))
		return
	}
	c := f.client
	f.mutex.Lock()
	lastSource := f.sources[f.startedCount-1]
	isPostponed := f.postponeHedge(c.hasUnreadInput(c.Maps.Get().GetTarget(lastSource), f.lane))
	f.setTimerLocked()
	f.mutex.Unlock()
	now := time.Now()
	// A fetch needs no hedge budget to leave a silent connection.
	if !isPostponed && (c.health.IsSilent(lastSource, f.lane, now) || c.fetchLatencies[f.lane].tryTakeHedge()) {
		c.hedges.Inc()
		c.health.RecordCall(lastSource, false, now)
		f.askNextSource()
	}
}

// recordResult takes the answer of one source.
func (f *bodyFetch) recordResult(result FetchResult) {
	if result.Err == nil {
		f.finish(result)
		return
	}
	f.mutex.Lock()
	f.failedCount++
	isLast := f.failedCount == len(f.sources)
	f.mutex.Unlock()
	if isLast {
		f.fail(result.Err)
	}
	f.askNextSource()
}

func (f *bodyFetch) fail(cause error) {
	f.finish(FetchResult{Err: apierror.Errorf(apierror.KindUnavailable, "body_unavailable",
		"none of %d storage nodes supplied body %s: %v", len(f.sources), f.ref.Hash, cause)})
}

func (f *bodyFetch) finish(result FetchResult) {
	if f.isFinished.Swap(true) {
		buffer.Put(result.Data)
		return
	}
	f.timer.Stop()
	f.done(result)
}
