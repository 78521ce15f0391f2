package dispatch

import (
	"slices"
	"sync"
	"time"
)

// The requests that are over their tenants' shares start together at multiples of deferralInterval. It is
// short, because other tenants' requests may wait for a whole batch.
const deferralInterval = 250 * time.Microsecond

// deferredRequests holds requests outside the polling loop, so that their number does not lengthen its
// pacing for other tenants. The connection limit bounds them.
type deferredRequests struct {
	mutex sync.Mutex
	// byTick has the requests that start at each multiple of deferralInterval since the Unix epoch.
	byTick map[int64][]*request
}

// deferOverShare charges requests to their tenants, and returns those that may start now. It starts the others later.
func (d *Dispatcher) deferOverShare(requests []*request, now time.Time) []*request {
	return slices.DeleteFunc(requests, func(next *request) bool {
		if next.tenantID == 0 {
			return false
		}
		var delay time.Duration
		delay, next.isCharged = d.gateway.ReserveRequest(next.tenantID, next.cost, now)
		if delay > 0 {
			d.deferred.add(next, now.Add(delay), d.startRequests)
		}
		return delay > 0
	})
}

// add passes next to start, with the other requests of the first tick after startTime.
func (q *deferredRequests) add(next *request, startTime time.Time, start func([]*request)) {
	tick := startTime.UnixNano()/int64(deferralInterval) + 1
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.byTick == nil {
		q.byTick = map[int64][]*request{}
	}
	q.byTick[tick] = append(q.byTick[tick], next)
	if len(q.byTick[tick]) == 1 {
		untilTick := time.Duration(tick*int64(deferralInterval) - startTime.UnixNano())
		time.AfterFunc(time.Until(startTime)+untilTick, func() { start(q.take(tick)) })
	}
}

func (q *deferredRequests) take(tick int64) []*request {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	requests := q.byTick[tick]
	delete(q.byTick, tick)
	return requests
}
