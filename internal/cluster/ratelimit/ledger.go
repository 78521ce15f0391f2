package ratelimit

import (
	"maps"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	// A gateway's demand counts for demandLifetime after its report.
	demandLifetime = 3 * ReportInterval
	// sweepInterval is how often the tenants without reports are forgotten.
	sweepInterval = time.Minute
)

// Ledger has the buckets of the tenants with a cluster-wide limit, in the root leader's memory. A new leader starts with
// full ones. The zero value is ready, and safe for concurrent use.
type Ledger struct {
	mutex   sync.Mutex
	tenants map[uint64]*account
	sweptAt time.Time
}

type account struct {
	bucket
	limit   uint32
	demands map[uint32]demand // by gateway
}

type demand struct {
	requestCount uint64
	reportedAt   time.Time
}

// RecordUsage charges what a gateway has admitted, and returns its share for each tenant.
func (l *Ledger) RecordUsage(gatewayID uint32, report *wire.RateReport, now time.Time) *wire.RateShares {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.tenants == nil {
		l.tenants = map[uint64]*account{}
	} else if now.Sub(l.sweptAt) >= sweepInterval {
		l.sweptAt = now
		maps.DeleteFunc(l.tenants, func(_ uint64, a *account) bool { return now.Sub(a.updatedAt) >= sweepInterval })
	}
	answer := &wire.RateShares{}
	for _, usage := range report.Usages {
		if known := l.tenants[usage.TenantId]; known == nil || known.limit != usage.Limit {
			l.tenants[usage.TenantId] = &account{limit: usage.Limit, demands: map[uint32]demand{}}
		}
		answer.Shares = append(answer.Shares, l.tenants[usage.TenantId].recordUsage(gatewayID, usage, now))
	}
	return answer
}

// recordUsage divides the limit in proportion to the demands once half of the bucket is used. Until then any gateway may use
// all of it, so a tenant below its limit is not refused when its traffic moves.
func (a *account) recordUsage(gatewayID uint32, usage *wire.RateUsage, now time.Time) *wire.RateShare {
	// The requests arrived over the last interval, during which a full bucket was refilled too.
	limit := float64(a.limit)
	if a.updatedAt.IsZero() {
		a.bucket = bucket{limit, now.Add(-ReportInterval)}
	}
	elapsed := min(now.Sub(a.updatedAt), ReportInterval)
	a.refill(limit, now.Add(-elapsed))
	a.balance -= float64(usage.AdmittedCount)
	a.refill(limit, now)
	own, totalCount := demand{usage.AdmittedCount + usage.RefusedCount, now}, uint64(0)
	a.demands[gatewayID] = own
	for id, reported := range a.demands {
		if now.Sub(reported.reportedAt) > demandLifetime {
			delete(a.demands, id)
		} else {
			totalCount += reported.requestCount
		}
	}
	if a.balance >= limit/2 {
		return &wire.RateShare{Balance: a.balance, Fraction: 1}
	}
	return &wire.RateShare{Balance: a.balance, Fraction: float64(own.requestCount) / float64(max(totalCount, 1))}
}
