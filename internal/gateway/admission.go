package gateway

import (
	"context"
	"fmt"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/clustermap"
)

const (
	maxRequests = 8192
	// Above half of maxRequests, a tenant that has this many requests in progress gets no more.
	guaranteedTenantRequests = 32
	// maxRequests bounds the memory of smaller values.
	maxUnreservedBytes = 32 << 10
	maxMemoryWait      = 5 * time.Second
	minMemoryBudget    = 2 * body.MaxSize
)

// admission bounds the requests in progress and the memory that their values hold, and keeps a part of
// both from any single tenant.
type admission struct {
	requestCount atomic.Int64
	memory       *semaphore.Weighted
	budgetBytes  int64
	fairShares   *fairShares
	shares       sync.Map // tenant id to *tenantShare
}

type tenantShare struct {
	requestCount atomic.Int64
	memory       *semaphore.Weighted
	limiter      atomic.Pointer[rate.Limiter]
}

func newAdmission(budgetBytes int64) (*admission, error) {
	if budgetBytes < minMemoryBudget {
		return nil, fmt.Errorf("memory budget is %d bytes; the minimum is %d", budgetBytes, minMemoryBudget)
	}
	return &admission{memory: semaphore.NewWeighted(budgetBytes), budgetBytes: budgetBytes, fairShares: newFairShares(runtime.GOMAXPROCS(0))}, nil
}

func (a *admission) getShare(tenantID uint64) *tenantShare {
	stored, ok := a.shares.Load(tenantID)
	if !ok {
		stored, _ = a.shares.LoadOrStore(tenantID, &tenantShare{memory: semaphore.NewWeighted(a.budgetBytes / 2)})
	}
	return stored.(*tenantShare)
}

// admitRequest returns the argument for finishRequest. It counts the request in its tenant's share only
// while many are in progress, because finding the share costs several cache misses.
func (a *admission) admitRequest(tenant clustermap.Account, now time.Time) (counted *tenantShare, err error) {
	if limit := tenant.RequestsPerSecond; limit > 0 && !a.getShare(tenant.ID).getLimiter(limit).AllowN(now, 1) {
		return nil, Errorf(http.StatusTooManyRequests, "rate_limited", "tenant %s is over its requests_per_second of %d", tenant.Name, limit)
	}
	total := a.requestCount.Add(1)
	if total <= maxRequests/4 {
		return nil, nil
	}
	counted = a.getShare(tenant.ID)
	if own := counted.requestCount.Add(1); total > maxRequests || total > maxRequests/2 && own > guaranteedTenantRequests {
		a.finishRequest(counted)
		return nil, Errorf(http.StatusServiceUnavailable, "overloaded", "the gateway has %d requests in progress, at least %d of them this tenant's", total-1, own-1)
	}
	return counted, nil
}

func (a *admission) finishRequest(counted *tenantShare) {
	a.requestCount.Add(-1)
	if counted != nil {
		counted.requestCount.Add(-1)
	}
}

var errTooManyRequests = Errorf(http.StatusServiceUnavailable, "overloaded", "the gateway has %d requests in progress, which is the limit", maxRequests)

// AdmitPrefetches counts prefetches as requests in progress, each until ReleasePrefetch. Those beyond the
// limit get a Refusal, before they cost a lookup, and must not be sent.
func (g *Gateway) AdmitPrefetches(prefetches []*Prefetch) (admitted, refused []*Prefetch) {
	count := int64(len(prefetches))
	excess := min(max(g.admission.requestCount.Add(count)-maxRequests, 0), count)
	g.admission.requestCount.Add(-excess)
	admitted, refused = prefetches[:count-excess], prefetches[count-excess:]
	for _, prefetch := range refused {
		prefetch.Refusal = errTooManyRequests
	}
	return admitted, refused
}

// ReleasePrefetch is called for each argument of AdmitPrefetches, before its request's Operation begins.
func (g *Gateway) ReleasePrefetch(prefetch *Prefetch) {
	if prefetch.Refusal == nil {
		g.admission.finishRequest(nil)
	}
}

// getLimiter returns a limiter that allows bursts of one second's requests.
func (s *tenantShare) getLimiter(requestsPerSecond uint32) *rate.Limiter {
	limiter := s.limiter.Load()
	if limiter == nil || limiter.Burst() != int(requestsPerSecond) {
		limiter = rate.NewLimiter(rate.Limit(requestsPerSecond), int(requestsPerSecond))
		s.limiter.Store(limiter)
	}
	return limiter
}

// reservation is a part of the memory budget. The zero value holds nothing.
type reservation struct {
	pools []*semaphore.Weighted
	size  int64
}

func (r reservation) release() {
	for _, pool := range r.pools {
		pool.Release(r.size)
	}
}

// reserveMemory waits in the tenant's own queue first, so that its backlog delays no other tenant.
func (a *admission) reserveMemory(tenantID uint64, size int, deadline time.Time) (reservation, error) {
	if size <= maxUnreservedBytes {
		return reservation{}, nil
	}
	pools := []*semaphore.Weighted{a.getShare(tenantID).memory, a.memory}
	for index, pool := range pools {
		if !pool.TryAcquire(int64(size)) && !acquireWithin(pool, int64(size), min(maxMemoryWait, time.Until(deadline))) {
			reservation{pools[:index], int64(size)}.release()
			return reservation{}, Errorf(http.StatusServiceUnavailable, "overloaded", "the gateway has no memory for a value of %d bytes", size)
		}
	}
	return reservation{pools, int64(size)}, nil
}

func acquireWithin(pool *semaphore.Weighted, size int64, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return pool.Acquire(ctx, size) == nil
}
