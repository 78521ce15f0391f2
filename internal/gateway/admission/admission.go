// Package admission divides a gateway among its tenants, and limits none of them while there is spare capacity.
// Requests in progress and memory are held, so each is a fairshare.Pool. CPU time and bandwidth are consumed, so they
// pass a fair queue whose rate follows the congestion.
package admission

import (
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
	s.starts = startQueue{loop: loop, timer: loop.NewTimer(s.starts.startChunk), coreCount: coreCount, tenants: map[uint64]*tenantQueue{}}
	s.refusals = rate.NewLimiter(rate.Limit(refusalsPerCoreSecond*coreCount), startsPerChunkOfCore*coreCount)
	s.work.minRate = float64(minCostPerCoreSecond * max(coreCount, minCoreCount))
	s.work.flows = map[flowKey]flow{}
	s.work.timer = loop.NewTimer(func() {
		now := time.Now()
		s.finishWindowIfDue(now)
		s.work.dispatchWaiters(now)
	})
	s.congestion.baseline.Store(int64(time.Hour))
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
	// IsDisconnected reports whether the client has reset its connection. If not, doing so wakes task.
	IsDisconnected(task *eventloop.Task) bool
}

// Request describes who waits, and for how long.
type Request struct {
	TenantID uint64
	Task     *eventloop.Task
	Client   Client // may be nil
	// Deadline is that of the response. A wait takes at most half of the time until then, which leaves as much for the work.
	Deadline time.Time
}

// IsAbandoned reports whether nobody waits for the response.
func (r Request) IsAbandoned() bool { return r.Client != nil && r.Client.IsDisconnected(r.Task) }

func (r Request) waitUntil(isGranted func() bool) {
	deadline := r.Deadline.Add(-time.Until(r.Deadline) / 2)
	r.Task.WaitUntil(deadline, func() bool { return isGranted() || r.IsAbandoned() })
}
