package dispatch

import (
	"time"
)

const (
	// A request's cost is counted in gets of a small cached value.
	getCost          = 1
	otherRequestCost = 6
	// While other tenants are active, one tenant may use about half of a core's capacity per core.
	tenantCostPerCoreSecond = 15_000
	// A tenant may exceed its rate by the cost of this much time.
	burstTime      = 4 * time.Millisecond
	contentionTime = time.Second
)

// fairQueue keeps one tenant from filling the gateway's cores, which would delay every tenant. It defers
// the tenant's requests, because a refusal costs as much as a get and brings the next request sooner.
// A tenant that is alone is not limited. The connection limit bounds the queue.
type fairQueue struct {
	costTime time.Duration // the time that one unit of cost takes at a tenant's rate
	// busyUntil is, for each recent tenant, when its admitted requests would end at that rate.
	busyUntil      map[uint64]time.Time
	deferred       []*request
	lastTenantID   uint64
	contendedUntil time.Time
}

func newFairQueue(coreCount int) *fairQueue {
	return &fairQueue{costTime: time.Second / time.Duration(tenantCostPerCoreSecond*coreCount), busyUntil: map[uint64]time.Time{}}
}

// admit returns the requests, deferred or arrived, that may start now. Those without a tenant always may.
func (q *fairQueue) admit(now time.Time, arrived []*request) []*request {
	for _, next := range arrived {
		if next.tenantID != 0 && next.tenantID != q.lastTenantID {
			if q.lastTenantID != 0 {
				q.contendedUntil = now.Add(contentionTime)
			}
			q.lastTenantID = next.tenantID
		}
	}
	waiting := append(q.deferred, arrived...) //nolint:gocritic // q.deferred is replaced below.
	q.deferred = nil
	if now.After(q.contendedUntil) {
		clear(q.busyUntil)
		return waiting
	}
	for tenantID, end := range q.busyUntil {
		if end.Before(now) {
			delete(q.busyUntil, tenantID)
		}
	}
	admitted := waiting[:0]
	for _, next := range waiting {
		end, isBusy := q.busyUntil[next.tenantID]
		if !isBusy {
			end = now
		}
		if next.tenantID != 0 && end.Sub(now) > burstTime {
			q.deferred = append(q.deferred, next)
			continue
		}
		q.busyUntil[next.tenantID], admitted = end.Add(time.Duration(next.cost)*q.costTime), append(admitted, next)
	}
	delete(q.busyUntil, 0)
	return admitted
}
