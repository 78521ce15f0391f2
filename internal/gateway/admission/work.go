package admission

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/platform/eventloop"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	// A flow gets at least this rate, because congestion may have a cause that no tenant can relieve.
	minCostPerCoreSecond = 10_000
	minCoreCount         = 4

	// The factors by which a window changes the rate.
	congestedRateFactor   = 0.85 // less the fraction of slow lookups
	minRateFactor         = 0.5
	uncongestedRateFactor = 1.02
	unsharedRateFactor    = 1.5
	// The peak outlasts a window, because large transfers start in few of them.
	peakDecayFactor = 0.9
	// One large upload is not a rate: beyond this cost, work counts for the peak as if it were spread over a second.
	maxInstantCost = 2000
	// Until a flow is limited, congestion must also show in the mean of this many windows. So a short stall limits nobody.
	meanWindowCount = 20
	// The queue is bypassed after this time without congestion or a flow near the rate.
	deactivationDelay = time.Second
)

// Class separates a tenant's flows, so that its large requests do not delay its small ones.
type Class int

// The classes of work.
const (
	RequestWork Class = iota // the fixed cost of each request
	SizedWork                // values, list pages and the keys of bulk requests
	classCount
)

// burstCosts is the work that an idle flow can start at once.
var burstCosts = [classCount]Cost{RequestWork: 2000, SizedWork: 3 * GetUploadCost(body.MaxSize)}

var errOverShare = newOverloadError("the gateway is congested, and the tenant is over its share of it")

// workQueue is start-time fair queueing. A flow's work has consecutive tags, and starts when the virtual time reaches
// them. The virtual time advances at the rate that each flow may have: the highest that causes no congestion.
type workQueue struct {
	isActive atomic.Bool
	minRate  float64
	timer    *eventloop.Timer

	mutex       sync.Mutex
	rate        float64 // cost per second, or 0 while flows are only measured
	peakRate    float64 // of the busiest flow
	virtualTime float64
	advancedAt  time.Time
	contendedAt time.Time
	flows       flowTable
	waiters     []*workWaiter // by startTag

	meanSlowFraction float64
}

type workWaiter struct {
	key       flowKey
	cost      Cost
	startTag  float64
	index     int // in the queue, at its arrival
	task      *eventloop.Task
	isGranted atomic.Bool
}

// IsContended reports whether WaitForShare has any effect. Otherwise a caller may skip it.
func (s *Scheduler) IsContended() bool { return s.work.isActive.Load() }

// IsCharging reports whether WaitForShare charges work. A contended scheduler at first only measures it.
func (s *Scheduler) IsCharging() bool {
	if !s.IsContended() {
		return false
	}
	s.work.mutex.Lock()
	defer s.work.mutex.Unlock()
	return s.work.rate > 0
}

// WaitForShare charges cost to the tenant, and returns once the work may start. Excess work waits, and is refused only
// at the end of its wait: a refusal costs as much as a get, and brings the next request sooner.
func (s *Scheduler) WaitForShare(request Request, class Class, cost Cost) error {
	now := eventloop.ConvertInstant(eventloop.GetInstant()) // It reads one clock, and time.Now two.
	s.finishWindowIfDue(now)
	waiter := s.work.submitWork(flowKey{request.TenantID, class}, cost, request.Task, now)
	switch {
	case waiter == nil:
		return nil
	case class == RequestWork && s.shouldShed(waiter.index) && s.work.removeWaiter(waiter):
		s.RefundCost(request.TenantID, class, cost)
		return errBacklog
	}
	s.delayCounter.Inc()
	if request.waitUntil(waiter.isGranted.Load); waiter.isGranted.Load() {
		return nil
	}
	s.work.removeWaiter(waiter)
	s.RefundCost(request.TenantID, class, cost)
	if request.IsAbandoned() {
		return ErrAbandoned
	}
	return errOverShare
}

// RefundCost returns work that was charged and not done.
func (s *Scheduler) RefundCost(tenantID uint64, class Class, cost Cost) {
	q, key := &s.work, flowKey{tenantID, class}
	if !q.isActive.Load() {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	charged := q.flows.getFlow(key)
	charged.finishTag, charged.windowCost = charged.finishTag-float64(cost), max(charged.windowCost-cost, 0)
}

// submitWork returns nil if the work may start at once.
func (q *workQueue) submitWork(key flowKey, cost Cost, task *eventloop.Task, now time.Time) *workWaiter {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isActive.Load() {
		return nil
	}
	q.advanceVirtualTime(now)
	current := q.flows.getFlow(key)
	startTag := max(current.finishTag, q.virtualTime)
	if q.rate > 0 {
		current.finishTag = startTag + float64(cost)
	}
	if startTag -= float64(burstCosts[key.class]); startTag <= q.virtualTime {
		current.addStartedWork(cost)
		return nil
	}
	waiter := &workWaiter{key: key, cost: cost, startTag: startTag, index: q.findIndex(startTag), task: task}
	if q.waiters = slices.Insert(q.waiters, waiter.index, waiter); len(q.waiters) == 1 {
		q.timer.Set(now)
	}
	return waiter
}

func (f *flow) addStartedWork(cost Cost) {
	f.windowCost += max(min(cost, maxInstantCost), cost/Cost(time.Second/windowLength))
}

// removeWaiter reports false if the waiter has been granted.
func (q *workQueue) removeWaiter(waiter *workWaiter) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := q.findIndex(waiter.startTag)
	offset := slices.Index(q.waiters[index:], waiter)
	if offset >= 0 {
		q.waiters = slices.Delete(q.waiters, index+offset, index+offset+1)
	}
	return offset >= 0
}

// findIndex returns the index of the first waiter whose tag is at least startTag.
func (q *workQueue) findIndex(startTag float64) int {
	index, _ := slices.BinarySearchFunc(q.waiters, startTag, func(queued *workWaiter, tag float64) int {
		return cmp.Compare(queued.startTag, tag)
	})
	return index
}

func (q *workQueue) advanceVirtualTime(now time.Time) {
	if elapsed := now.Sub(q.advancedAt); elapsed > 0 {
		q.virtualTime, q.advancedAt = q.virtualTime+q.rate*elapsed.Seconds(), now
	}
}

// dispatchWaiters runs on every tick of the loop while there are waiters.
func (q *workQueue) dispatchWaiters(now time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.advanceVirtualTime(now)
	for len(q.waiters) > 0 && q.waiters[0].startTag <= q.virtualTime {
		q.flows.getFlow(q.waiters[0].key).addStartedWork(q.waiters[0].cost)
		q.waiters[0].isGranted.Store(true)
		q.waiters[0].task.Wake()
		q.waiters[0], q.waiters = nil, q.waiters[1:]
	}
	if len(q.waiters) > 0 {
		q.timer.Set(now.Add(pace.Tick / 2))
	}
}

// adjustRate ends a window of length elapsed. A tenant that is alone delays only itself, so it is not limited.
func (q *workQueue) adjustRate(slowFraction float64, elapsed time.Duration, now time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.advanceVirtualTime(now)
	maxCost, isShared := q.sweepFlows()
	q.peakRate = max(float64(maxCost)/elapsed.Seconds(), peakDecayFactor*q.peakRate)
	q.meanSlowFraction += (slowFraction - q.meanSlowFraction) / meanWindowCount
	isLimiting := len(q.waiters) > 0 || q.rate > 0 && q.rate < 2*q.peakRate
	isCongested := slowFraction > maxSlowFraction && (isLimiting || q.meanSlowFraction > maxSlowFraction)
	if isCongested || isLimiting {
		q.contendedAt = now
	}
	isActive := now.Sub(q.contendedAt) < deactivationDelay
	switch q.isActive.Store(isActive); {
	case !isActive:
		q.rate, q.peakRate, q.virtualTime = 0, 0, 0
		q.flows = flowTable{}
	case isCongested && isShared:
		factor := max(congestedRateFactor-slowFraction, minRateFactor)
		q.rate = max(factor*min(cmp.Or(q.rate, q.peakRate), q.peakRate), q.minRate)
	case !isLimiting: // The rate must stay finite.
	case isShared:
		q.rate *= uncongestedRateFactor
	default:
		q.rate *= unsharedRateFactor
	}
}

// sweepFlows returns the window's highest cost of a flow, and whether several tenants had work. It drops idle flows.
func (q *workQueue) sweepFlows() (maxCost Cost, isShared bool) {
	var previousTenantID uint64
	var retained []flow
	for current := range q.flows.listFlows() {
		isShared = isShared || previousTenantID != 0 && previousTenantID != current.tenantID
		maxCost, previousTenantID = max(maxCost, current.windowCost), current.tenantID
		if current.windowCost = 0; current.finishTag > q.virtualTime {
			retained = append(retained, *current)
		}
	}
	q.flows.rebuild(len(q.flows.slots), retained)
	return maxCost, isShared
}
