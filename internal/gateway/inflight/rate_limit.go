package inflight

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/ratelimit"
	"github.com/corvane/certkv/internal/gateway/apierror"
)

// rateLimit is the state of a tenant for which an operator has set requests_per_second.
type rateLimit struct {
	// mutex also orders the times that limiter gets.
	mutex         sync.Mutex
	limiter       ratelimit.Limiter
	isClusterWide bool
	isListed      bool // in the Admitter's sharedLimits
	// prepaidCount counts the batched operations that were charged, and have yet to be repeated outside of a batch.
	prepaidCount atomic.Int64
}

// lockRateLimit returns the state of the request's tenant with its mutex.
func (r *Request) lockRateLimit() *rateLimit {
	l := r.admitter.rateLimits.Get(r.Tenant.ID)
	if l.mutex.Lock(); l.isClusterWide != r.Tenant.IsRateLimitClusterWide {
		l.limiter, l.isClusterWide = ratelimit.Limiter{}, r.Tenant.IsRateLimitClusterWide
	}
	if l.isClusterWide && !l.isListed {
		l.isListed = true
		r.admitter.sharedLimits.addLimit(r.Tenant.ID, l)
	}
	return l
}

func (r *Request) checkRateLimit() error {
	limit := r.Tenant.RequestsPerSecond
	if limit == 0 {
		return nil
	}
	tenant := r.lockRateLimit()
	defer tenant.mutex.Unlock()
	isPrepaid := !r.Input.IsBatched() && tenant.addPrepaidCount(-1, limit)
	if !isPrepaid && !tenant.limiter.TryAdmit(limit, time.Now()) {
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
	if limit == 0 || count <= 0 {
		return
	}
	tenant := r.lockRateLimit()
	defer tenant.mutex.Unlock()
	tenant.limiter.Charge(limit, count, time.Now())
}
