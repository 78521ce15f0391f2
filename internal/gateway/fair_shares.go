package gateway

import (
	"maps"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/body"
)

const (
	// tenantCostPerCoreSecond is a tenant's share of a gateway, which counts as having at least minCoreCount cores.
	tenantCostPerCoreSecond = 10_000
	minCoreCount            = 4
	// contentionTime is how long the shares apply after two tenants were active together.
	contentionTime = time.Second
	// sweepInterval is how often the tenants that have no work left are forgotten.
	sweepInterval = 10 * time.Millisecond
)

// A tenant has a separate share for each workClass, so that its own large requests do not delay its small ones.
type workClass int

const (
	requestWork workClass = iota // the fixed cost of each request
	sizedWork                    // values, list pages and the keys of bulk requests
	workClassCount
)

// burstCosts is the work by which a tenant may exceed its share. A few uploads of the largest size delay nothing.
var burstCosts = [workClassCount]Cost{requestWork: 2000, sizedWork: 3 * getTransferCost(body.MaxSize, uploadWeight)}

// fairShares keeps one tenant from saturating the store, which would delay every tenant. Work beyond the
// tenant's share is delayed, because a refusal costs as much as a get and brings the next request sooner.
// A tenant that is alone is not limited. The connection limit bounds the work that waits.
type fairShares struct {
	costTime time.Duration // the time that one unit of cost takes at the rate of a share
	origin   time.Time     // the times below are offsets from it

	mutex sync.Mutex
	// busyUntil is, for each recent tenant, when the work that it has reserved ends at that rate.
	busyUntil      map[uint64][workClassCount]time.Duration
	nextSweepAt    time.Duration
	lastTenantID   uint64
	lastActiveAt   time.Duration
	contendedUntil time.Duration
}

func newFairShares(coreCount int) *fairShares {
	return &fairShares{
		costTime:  time.Second / time.Duration(tenantCostPerCoreSecond*max(coreCount, minCoreCount)),
		origin:    time.Now(),
		busyUntil: map[uint64][workClassCount]time.Duration{},
	}
}

// schedule is the interval over which reserved work runs at the rate of its tenant's share, relative to
// the time of the reservation. It starts in the past by the part of the burst that was unused.
type schedule struct{ start, end time.Duration }

// reserve charges cost to the tenant, unless the work would start later than maxDelay. A negative cost is a refund.
func (s *fairShares) reserve(tenantID uint64, class workClass, cost Cost, now time.Time, maxDelay time.Duration) schedule {
	offset, duration := now.Sub(s.origin), time.Duration(cost)*s.costTime
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.recordActivity(tenantID, offset) {
		return schedule{}
	}
	ends := s.busyUntil[tenantID]
	backlog := max(ends[class]-offset, 0)
	start := backlog - time.Duration(burstCosts[class])*s.costTime
	if start <= maxDelay || cost < 0 {
		ends[class] = offset + backlog + duration
		s.busyUntil[tenantID] = ends
	}
	return schedule{start, start + duration}
}

// recordActivity reports whether other tenants are active too.
func (s *fairShares) recordActivity(tenantID uint64, now time.Duration) (isContended bool) {
	if tenantID != s.lastTenantID && s.lastTenantID != 0 && now-s.lastActiveAt < contentionTime {
		s.contendedUntil = now + contentionTime
	}
	s.lastTenantID, s.lastActiveAt = tenantID, now
	if now >= s.nextSweepAt {
		s.nextSweepAt = now + sweepInterval
		maps.DeleteFunc(s.busyUntil, func(_ uint64, ends [workClassCount]time.Duration) bool {
			return max(ends[requestWork], ends[sizedWork]) < now
		})
	}
	return now < s.contendedUntil
}
