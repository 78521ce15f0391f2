// Package admission divides a gateway among its tenants, and limits none of them while there is spare capacity.
// A request starts once its lane's window and the event loop have room, and waits in the backlog until then.
// Requests in progress and memory are held, so each is a fairshare.Pool. CPU time and bandwidth are consumed, so they
// pass a fair queue whose rate follows the congestion.
package admission

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/platform/eventloop"
	"github.com/corvane/certkv/internal/platform/fairshare"
)

const (
	// MaxUnreservedBytes is the size up to which a value needs no memory lease, because maxRequests bounds those.
	MaxUnreservedBytes = 32 << 10

	maxRequests     = 8192
	minMemoryBudget = 2 * body.MaxSize

	// Requests that wait to start or for their share are not in progress yet. From sheddingWaiterCount on they are refused,
	// but only at a bounded rate: a refusal costs over half as much as a get, so more would displace the answers.
	sheddingWaiterCount   = maxRequests
	maxWaiterCount        = 2 * maxRequests
	refusalsPerCoreSecond = 1000
)

// ErrAbandoned ends the work of a client that has reset its connection.
var ErrAbandoned = apierror.Unavailablef("the client reset its connection while the request waited")

// ErrNotStarted refuses a request that has waited in the backlog for as long as its client allows.
var ErrNotStarted = newOverloadError("the request did not take effect: the gateway or the key's index group is overloaded or stalled")

var (
	errTooManyRequests = newOverloadError("the tenant has its share of the gateway's %d requests in progress", maxRequests)
	errBacklog         = newOverloadError("the tenant has its share of the gateway's %d waiting requests", sheddingWaiterCount)
)

func newOverloadError(format string, arguments ...any) error {
	return apierror.Errorf(apierror.KindUnavailable, "overloaded", format, arguments...)
}

// Scheduler is safe for concurrent use. Without contention, small requests cost it only atomic operations.
type Scheduler struct {
	requests, memory *fairshare.Pool
	listPools        sync.Map // of *fairshare.Pool, by index group
	starts           startQueue
	refusals         *rate.Limiter
	work             workQueue
	congestion       congestionDetector
	delayCounter     prometheus.Counter
}

// NewScheduler returns a scheduler that counts each wait for CPU time or bandwidth in delayCounter.
func NewScheduler(loop *eventloop.Loop, coreCount int, budgetBytes int64, delayCounter prometheus.Counter) (*Scheduler, error) {
	if budgetBytes < minMemoryBudget {
		return nil, fmt.Errorf("memory budget is %d bytes; the minimum is %d", budgetBytes, minMemoryBudget)
	}
	s := &Scheduler{requests: fairshare.NewPool(maxRequests), memory: fairshare.NewPool(budgetBytes), delayCounter: delayCounter}
	s.congestion.leaders.Store(&map[uint32]*leaderLatency{})
	s.starts.initialize(loop, s.requests, coreCount)
	s.refusals = rate.NewLimiter(rate.Limit(refusalsPerCoreSecond*coreCount), startsPerChunkOfCore*coreCount)
	s.work.minRate = float64(minCostPerCoreSecond * max(coreCount, minCoreCount))
	s.work.timer = loop.NewTimer(func() {
		now := time.Now()
		s.finishWindowIfDue(now)
		s.work.dispatchWaiters(now)
	})
	return s, nil
}

// shouldShed reports whether a request is refused instead of joining waiterCount others.
func (s *Scheduler) shouldShed(waiterCount int) bool {
	return waiterCount >= maxWaiterCount || waiterCount >= sheddingWaiterCount && s.refusals.Allow()
}

// AdmitRequest counts a request as in progress, or refuses at once.
func (s *Scheduler) AdmitRequest(tenantID uint64) (fairshare.Lease, error) {
	lease, ok := s.requests.TryAcquire(tenantID, 1)
	if !ok {
		return lease, errTooManyRequests
	}
	return lease, nil
}

// AdmitWorkers counts up to count parts of a bulk request as in progress, while the gateway is under half full.
func (s *Scheduler) AdmitWorkers(tenantID uint64, count int) (lease fairshare.Lease) {
	if size := min(int64(count), maxRequests/2-s.requests.GetUsed()); size > 0 {
		lease, _ = s.requests.TryAcquire(tenantID, size)
	}
	return lease
}

// Client is the sender of a request.
type Client interface {
	// IsDisconnected reports whether the client has reset its connection. If not, doing so wakes waiter.
	IsDisconnected(waiter eventloop.Waker) bool
}

// HalfClosingClient is a Client that ends its input when it times out, but may also do so and still read the response.
type HalfClosingClient interface {
	// HasInputEnded reports whether the client has sent a FIN or a reset. If not, doing so wakes waiter.
	HasInputEnded(waiter eventloop.Waker) bool
}

// Request describes who waits, and for how long.
type Request struct {
	TenantID uint64
	Task     *eventloop.Task
	Client   Client // may be nil
	// Deadline is that of the response. A wait takes at most half of the time until then, which leaves as much for the work.
	Deadline time.Time
	// Age is at least the time since the request arrived. Only a Waiter needs it.
	Age time.Duration
	// IsCrowding is set if the request's stream is running out of memory, which the requests to other lanes need too.
	IsCrowding bool
	// Timeout, unless 0, is the time that remains of the caller's own timeout. No wait outlasts it.
	Timeout time.Duration
}

// IsAbandoned reports whether nobody waits for the response.
func (r Request) IsAbandoned() bool { return r.Client != nil && r.Client.IsDisconnected(r.Task) }

func (r Request) hasInputEnded(waiter eventloop.Waker) bool {
	if client, ok := r.Client.(HalfClosingClient); ok {
		return client.HasInputEnded(waiter)
	}
	return r.Client != nil && r.Client.IsDisconnected(waiter)
}

func (r Request) getWaitDeadline(now time.Time) time.Time {
	maxWait := r.Deadline.Sub(now) / 2
	return now.Add(min(maxWait, cmp.Or(r.Timeout, maxWait)))
}

func (r Request) waitUntil(isGranted func() bool) {
	r.Task.WaitUntil(r.getWaitDeadline(time.Now()), func() bool { return isGranted() || r.IsAbandoned() })
}
