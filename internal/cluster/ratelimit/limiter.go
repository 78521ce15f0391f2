// Package ratelimit limits a tenant's requests on one gateway, or on all of them together. It performs no I/O.
//
// For a cluster-wide limit, each gateway reports what it has admitted to the root leader's Ledger, which has the tenant's
// true bucket, and gets its share of that. No request waits for a report. So each gateway may admit one second's
// requests before it learns of the others, and the tenant repays the excess.
package ratelimit

import (
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// ReportInterval is how often a gateway reports a tenant that has a cluster-wide limit and is in use.
const ReportInterval = 250 * time.Millisecond

// bucket is a token bucket that holds one second's tokens. Unlike that of x/time/rate, its balance can be set.
type bucket struct {
	balance   float64 // negative for a debt
	updatedAt time.Time
}

// refill starts a new bucket full.
func (b *bucket) refill(rate float64, now time.Time) {
	b.balance, b.updatedAt = min(b.balance+rate*now.Sub(b.updatedAt).Seconds(), max(rate, 1)), now
}

// Limiter is a tenant's limit on one gateway. The zero value allows the whole limit. It is not safe for concurrent use,
// and its times must not decrease.
type Limiter struct {
	bucket
	limit uint32
	// withheldShare is the fraction of the limit that other gateways use.
	withheldShare float64
	// These count the requests since the last report.
	admittedCount, refusedCount uint64
}

func (l *Limiter) update(limit uint32, now time.Time) {
	if limit != l.limit {
		*l = Limiter{limit: limit}
	}
	l.refill(float64(limit)*(1-l.withheldShare), now)
}

// TryAdmit charges one request, unless it is over the limit.
func (l *Limiter) TryAdmit(limit uint32, now time.Time) bool {
	if l.update(limit, now); l.balance < 1 {
		l.refusedCount++
		return false
	}
	l.balance, l.admittedCount = l.balance-1, l.admittedCount+1
	return true
}

// Charge may leave a debt, which later requests wait for.
func (l *Limiter) Charge(limit uint32, count int, now time.Time) {
	l.update(limit, now)
	l.balance, l.admittedCount = l.balance-float64(count), l.admittedCount+uint64(count)
}

// TakeUsage returns nil if the limiter has had no request and has the whole limit. It then needs no report until its next one.
func (l *Limiter) TakeUsage(tenantID uint64) *wire.RateUsage {
	if l.admittedCount+l.refusedCount == 0 && l.withheldShare == 0 {
		return nil
	}
	usage := &wire.RateUsage{TenantId: tenantID, Limit: l.limit, AdmittedCount: l.admittedCount, RefusedCount: l.refusedCount}
	l.admittedCount, l.refusedCount = 0, 0
	return usage
}

// ApplyShare takes the answer to a report. Without one, share is nil, and the whole limit applies to this gateway.
func (l *Limiter) ApplyShare(share *wire.RateShare, now time.Time) {
	if l.update(l.limit, now); share == nil {
		l.withheldShare = 0
		return
	}
	l.withheldShare, l.balance = 1-share.Fraction, share.Balance*share.Fraction-float64(l.admittedCount)
}
