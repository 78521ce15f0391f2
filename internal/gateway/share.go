package gateway

import (
	"maps"
	"net/http"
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
	// maxRequestDelay bounds a wait that precedes an operation, and so is not a part of its answerTimeout.
	maxRequestDelay = 500 * time.Millisecond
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

// ReserveRequest charges a request that has no Operation yet, and returns how long after now it may
// start. If that would exceed maxRequestDelay, it charges nothing, and the caller uses WaitForRequestShare.
func (g *Gateway) ReserveRequest(tenantID uint64, cost Cost, now time.Time) (delay time.Duration, isCharged bool) {
	if delay = g.admission.fairShares.reserve(tenantID, requestWork, cost, now, maxRequestDelay).start; delay > maxRequestDelay {
		return 0, false
	}
	if delay > 0 {
		g.metrics.shareDelays.Inc()
	}
	return max(delay, 0), true
}

// WaitForRequestShare charges a request that ReserveRequest has not charged, and waits until it may start.
func (o *Operation) WaitForRequestShare(cost Cost) error { return o.waitForShare(requestWork, cost) }

// waitForBandwidth charges the transfer of a value, and waits until it may start.
func (o *Operation) waitForBandwidth(size int, weight transferWeight) error {
	if size <= maxUnreservedBytes {
		return nil
	}
	return o.waitForShare(sizedWork, getTransferCost(size, weight))
}

func (o *Operation) waitForShare(class workClass, cost Cost) error {
	reserved, err := o.reserveShare(class, cost, time.Now())
	if reserved.start > 0 {
		o.announceWait()
		time.Sleep(reserved.start)
	}
	return err
}

// reserveBatch charges itemCount items together, so that a refusal precedes all of them. waitForItem
// spreads their starts over the reserved time.
func (o *Operation) reserveBatch(cost Cost, itemCount int) (waitForItem func(index int), err error) {
	now := time.Now()
	reserved, err := o.reserveShare(sizedWork, cost, now)
	return func(index int) {
		if delay := reserved.start + (reserved.end-reserved.start)*time.Duration(index)/time.Duration(itemCount); delay > 0 {
			time.Sleep(time.Until(now.Add(delay)))
		}
	}, err
}

// reserveShare returns a schedule that leaves the operation at least half of its remaining time. It delays a
// refusal by as much, because a client that retried at once would cost more than the work that it is refused.
func (o *Operation) reserveShare(class workClass, cost Cost, now time.Time) (schedule, error) {
	maxDelay := max(o.deadline.Sub(now)/2, 0)
	reserved := o.gateway.admission.fairShares.reserve(o.tenant.ID, class, cost, now, maxDelay)
	if reserved.start > 0 {
		o.gateway.metrics.shareDelays.Inc()
	}
	if reserved.start > maxDelay {
		o.announceWait()
		time.Sleep(maxDelay)
		return schedule{}, Errorf(http.StatusServiceUnavailable, "overloaded", "tenant %s is over its share of the gateway: its earlier requests would delay this one by %s; the limit is %s",
			o.tenant.Name, reserved.start.Round(time.Millisecond), maxDelay.Round(time.Millisecond))
	}
	return schedule{reserved.start, min(reserved.end, maxDelay)}, nil
}

// refundShare returns sized work that was charged and not done.
func (o *Operation) refundShare(cost Cost) {
	if cost > 0 {
		o.gateway.admission.fairShares.reserve(o.tenant.ID, sizedWork, -cost, time.Now(), 0)
	}
}
