package gateway

import (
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
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/wire"
)

const (
	maxRequests = 8192
	// Above half of maxRequests, a tenant that has this many requests in progress gets no more.
	guaranteedTenantRequests = 32
	// maxRequests bounds the memory of smaller values.
	maxUnreservedBytes = 32 << 10
	minMemoryBudget    = 2 * body.MaxSize

	tenantSweepInterval = 10 * time.Minute
)

// admission bounds the requests in progress and the memory that their values hold, and keeps a part of
// both from any single tenant.
type admission struct {
	requestCount atomic.Int64
	memory       *semaphore.Weighted
	budgetBytes  int64
	fairShares   *fairShares
	tenants      sync.Map // tenant id to *tenantAdmission
}

// tenantAdmission is one tenant's part of admission. Its rate of work is in fairShares.
type tenantAdmission struct {
	requestCount atomic.Int64
	memory       *semaphore.Weighted
	limiter      atomic.Pointer[rate.Limiter]
	quota        quotaMeter
}

func newAdmission(budgetBytes int64) (*admission, error) {
	if budgetBytes < minMemoryBudget {
		return nil, fmt.Errorf("memory budget is %d bytes; the minimum is %d", budgetBytes, minMemoryBudget)
	}
	return &admission{memory: semaphore.NewWeighted(budgetBytes), budgetBytes: budgetBytes, fairShares: newFairShares(runtime.GOMAXPROCS(0))}, nil
}

func (a *admission) getTenant(tenantID uint64) *tenantAdmission {
	stored, ok := a.tenants.Load(tenantID)
	if !ok {
		stored, _ = a.tenants.LoadOrStore(tenantID, &tenantAdmission{memory: semaphore.NewWeighted(a.budgetBytes / 2)})
	}
	return stored.(*tenantAdmission)
}

// forgetDeletedTenants drops the state of the tenants that are not active. Their requests in progress keep theirs.
func (a *admission) forgetDeletedTenants(tenants *clustermap.Tenants) {
	for tenantID := range a.tenants.Range {
		if tenant := tenants.FindByID(tenantID.(uint64)); tenant == nil || tenant.State != wire.TenantState_TENANT_STATE_ACTIVE {
			a.tenants.Delete(tenantID)
		}
	}
}

// admitRequest returns the argument for finishRequest. It counts the request for its tenant only
// while many are in progress, because finding the tenant costs several cache misses.
func (a *admission) admitRequest(tenant clustermap.Account, now time.Time) (counted *tenantAdmission, err error) {
	if limit := tenant.RequestsPerSecond; limit > 0 && !a.getTenant(tenant.ID).getLimiter(limit).AllowN(now, 1) {
		return nil, apierror.Errorf(http.StatusTooManyRequests, "rate_limited", "tenant %s is over its requests_per_second of %d", tenant.Name, limit)
	}
	total := a.requestCount.Add(1)
	if total <= maxRequests/4 {
		return nil, nil
	}
	counted = a.getTenant(tenant.ID)
	if own := counted.requestCount.Add(1); total > maxRequests || total > maxRequests/2 && own > guaranteedTenantRequests {
		a.finishRequest(counted)
		return nil, apierror.Errorf(http.StatusServiceUnavailable, "overloaded", "the gateway has %d requests in progress, at least %d of them this tenant's", total-1, own-1)
	}
	return counted, nil
}

func (a *admission) finishRequest(counted *tenantAdmission) {
	a.requestCount.Add(-1)
	if counted != nil {
		counted.requestCount.Add(-1)
	}
}

// getLimiter returns a limiter that allows bursts of one second's requests.
func (s *tenantAdmission) getLimiter(requestsPerSecond uint32) *rate.Limiter {
	limiter := s.limiter.Load()
	if limiter == nil || limiter.Burst() != int(requestsPerSecond) {
		limiter = rate.NewLimiter(rate.Limit(requestsPerSecond), int(requestsPerSecond))
		s.limiter.Store(limiter)
	}
	return limiter
}
