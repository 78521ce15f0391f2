package inflight

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/corvane/certkv/internal/gateway/apierror"
)

// rateLimit is the state of a tenant for which an operator has set requests_per_second.
type rateLimit struct {
	// limiterMutex orders the times that limiter gets. After an earlier time, it would credit an interval again.
	limiterMutex sync.Mutex
	limiter      *rate.Limiter
	// prepaidCount counts the batched operations that were charged, and have yet to be repeated outside of a batch.
	prepaidCount atomic.Int64
}

// getLimiter returns a limiter that allows bursts of one second's requests. The caller holds limiterMutex.
func (l *rateLimit) getLimiter(requestsPerSecond uint32) *rate.Limiter {
	if l.limiter == nil || l.limiter.Burst() != int(requestsPerSecond) {
		l.limiter = rate.NewLimiter(rate.Limit(requestsPerSecond), int(requestsPerSecond))
	}
	return l.limiter
}

func (l *rateLimit) allowRequest(requestsPerSecond uint32) bool {
	l.limiterMutex.Lock()
	defer l.limiterMutex.Unlock()
	return l.getLimiter(requestsPerSecond).Allow()
}

func (r *Request) checkRateLimit() error {
	limit := r.Tenant.RequestsPerSecond
	if limit == 0 {
		return nil
	}
	tenant := r.admitter.rateLimits.Get(r.Tenant.ID)
	isPrepaid := !r.Input.IsBatched() && tenant.addPrepaidCount(-1, limit)
	if !isPrepaid && !tenant.allowRequest(limit) {
		return apierror.Errorf(apierror.KindRateLimited, "rate_limited",
			"tenant %s is over its requests_per_second of %d", r.Tenant.Name, limit)
	}
	return nil
}

// addPrepaidCount keeps prepaidCount at most maxCount. It reports false if delta would make it negative.
func (l *rateLimit) addPrepaidCount(delta int64, maxCount uint32) bool {
	for count := l.prepaidCount.Load(); count+delta >= 0; count = l.prepaidCount.Load() {
		if l.prepaidCount.CompareAndSwap(count, min(count+delta, int64(maxCount))) {
			return true
		}
	}
	return false
}

// PrepayRepetition transfers a batched operation's charge to the tenant's next request outside of a batch.
// A refund would instead allow lookups at any rate.
func (r *Request) PrepayRepetition() {
	if limit := r.Tenant.RequestsPerSecond; limit > 0 {
		r.admitter.rateLimits.Get(r.Tenant.ID).addPrepaidCount(1, limit)
	}
}

// ChargeRequests counts further requests against the tenant's rate limit. The limiter goes into debt, and
// later requests get 429 until it is repaid: otherwise a bulk request above the burst could never be admitted.
func (r *Request) ChargeRequests(count int) {
	limit := r.Tenant.RequestsPerSecond
	if limit == 0 {
		return
	}
	tenant := r.admitter.rateLimits.Get(r.Tenant.ID)
	tenant.limiterMutex.Lock()
	defer tenant.limiterMutex.Unlock()
	for now := time.Now(); count > 0; count -= int(limit) {
		tenant.getLimiter(limit).ReserveN(now, min(count, int(limit)))
	}
}
