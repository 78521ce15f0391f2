package gateway

import (
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
)

const tenantSweepInterval = 10 * time.Minute

// tenantLimits has the state of the tenants for which an operator has set a rate limit or a quota, or that put large values.
type tenantLimits struct {
	tenants sync.Map // tenant id to *tenantLimit
}

type tenantLimit struct {
	// limiterMutex orders the times that limiter gets. After an earlier time, it would credit an interval again.
	limiterMutex sync.Mutex
	limiter      *rate.Limiter
	quota        quotaMeter
	// prepaidCount counts the batched operations that were charged, and have yet to be repeated outside of a batch.
	prepaidCount atomic.Int64
	searchCredit searchCredit
}

func (l *tenantLimits) getTenant(tenantID uint64) *tenantLimit {
	stored, ok := l.tenants.Load(tenantID)
	if !ok {
		stored, _ = l.tenants.LoadOrStore(tenantID, &tenantLimit{})
	}
	return stored.(*tenantLimit)
}

// forgetDeletedTenants drops the state of the tenants that are not active. Their requests in progress keep theirs.
func (l *tenantLimits) forgetDeletedTenants(tenants *clustermap.Tenants) {
	for tenantID := range l.tenants.Range {
		if tenant := tenants.FindByID(tenantID.(uint64)); tenant == nil || tenant.State != wire.TenantState_TENANT_STATE_ACTIVE {
			l.tenants.Delete(tenantID)
		}
	}
}

// getLimiter returns a limiter that allows bursts of one second's requests. The caller holds limiterMutex.
func (l *tenantLimit) getLimiter(requestsPerSecond uint32) *rate.Limiter {
	if l.limiter == nil || l.limiter.Burst() != int(requestsPerSecond) {
		l.limiter = rate.NewLimiter(rate.Limit(requestsPerSecond), int(requestsPerSecond))
	}
	return l.limiter
}

func (l *tenantLimit) allowRequest(requestsPerSecond uint32) bool {
	l.limiterMutex.Lock()
	defer l.limiterMutex.Unlock()
	return l.getLimiter(requestsPerSecond).Allow()
}

func (o *Operation) checkRateLimit() error {
	limit := o.tenant.RequestsPerSecond
	if limit == 0 {
		return nil
	}
	tenant := o.gateway.limits.getTenant(o.tenant.ID)
	isPrepaid := !o.input.IsBatched() && tenant.addPrepaidCount(-1, limit)
	if !isPrepaid && !tenant.allowRequest(limit) {
		return apierror.Errorf(http.StatusTooManyRequests, "rate_limited",
			"tenant %s is over its requests_per_second of %d", o.tenant.Name, limit)
	}
	return nil
}

// addPrepaidCount keeps prepaidCount at most maxCount. It reports false if delta would make it negative.
func (l *tenantLimit) addPrepaidCount(delta int64, maxCount uint32) bool {
	for count := l.prepaidCount.Load(); count+delta >= 0; count = l.prepaidCount.Load() {
		if l.prepaidCount.CompareAndSwap(count, min(count+delta, int64(maxCount))) {
			return true
		}
	}
	return false
}

// PrepayRepetition transfers a batched operation's charge to the tenant's next request outside of a batch.
// A refund would instead allow lookups at any rate.
func (o *Operation) PrepayRepetition() {
	if limit := o.tenant.RequestsPerSecond; limit > 0 {
		o.gateway.limits.getTenant(o.tenant.ID).addPrepaidCount(1, limit)
	}
}

// chargeRequests counts further requests against the tenant's rate limit. The limiter goes into debt, and
// later requests get 429 until it is repaid: otherwise a bulk request above the burst could never be admitted.
func (o *Operation) chargeRequests(count int) {
	limit := o.tenant.RequestsPerSecond
	if limit == 0 {
		return
	}
	tenant := o.gateway.limits.getTenant(o.tenant.ID)
	tenant.limiterMutex.Lock()
	defer tenant.limiterMutex.Unlock()
	for now := time.Now(); count > 0; count -= int(limit) {
		tenant.getLimiter(limit).ReserveN(now, min(count, int(limit)))
	}
}
