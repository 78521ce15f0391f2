package admission

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

var busyFlow, quietFlow = flowKey{1, RequestWork}, flowKey{2, RequestWork}

type fakeClient struct{ isDisconnected atomic.Bool }

func (c *fakeClient) IsDisconnected(eventloop.Waker) bool { return c.isDisconnected.Load() }

func startScheduler(t testing.TB) (*Scheduler, Request) {
	loop, err := eventloop.New()
	require.NoError(t, err)
	t.Cleanup(loop.Close)
	scheduler, err := NewScheduler(loop, minCoreCount, minMemoryBudget, prometheus.NewCounter(prometheus.CounterOpts{}))
	require.NoError(t, err)
	return scheduler, Request{TenantID: busyFlow.tenantID, Task: loop.AdoptGoroutine(), Deadline: time.Now().Add(time.Hour)}
}

// simulateFlood returns the fraction of capacity, in cost per second, that a flow with unlimited demand gets, and the
// fraction of the windows that it congests.
func simulateFlood(t *testing.T, capacity float64, hasOtherTenant bool) (utilization, congestedFraction float64) {
	const windowCount, requestCost = 1000, 100
	scheduler, request := startScheduler(t)
	queue, now := &scheduler.work, time.Now()
	for range windowCount {
		rate := 2 * capacity
		if queue.rate > 0 {
			rate = min(rate, queue.rate)
		}
		count := int(rate * windowLength.Seconds() / requestCost)
		for index := range count {
			submittedAt := now.Add(windowLength * time.Duration(index) / time.Duration(count))
			require.Nil(t, queue.submitWork(busyFlow, requestCost, request.Task, submittedAt))
		}
		if hasOtherTenant {
			require.Nil(t, queue.submitWork(quietFlow, WriteCost, request.Task, now))
		}
		var slowFraction float64
		if utilization += min(rate/capacity, 1) / windowCount; rate > capacity {
			congestedFraction += 1.0 / windowCount
			slowFraction = maxSlowFraction + 1 - capacity/rate
		}
		now = now.Add(windowLength)
		queue.adjustRate(slowFraction, windowLength, now)
	}
	return utilization, congestedFraction
}

func TestFloodConvergesToTheIdleCapacity(t *testing.T) {
	for _, capacity := range []float64{1e5, 1e6, 1e7} {
		utilization, congestedFraction := simulateFlood(t, capacity, true)
		require.Greater(t, utilization, 0.9)
		require.Less(t, congestedFraction, 0.15)
	}
}

func TestTenantThatIsAloneIsNotLimited(t *testing.T) {
	utilization, _ := simulateFlood(t, 1e6, false)
	require.InDelta(t, 1, utilization, 1e-6)
}

// Neither the cost of one large upload nor a backlog of them may count as a rate that the store has sustained.
func TestFloodOfLargeUploadsIsLimitedWithinAFewWindows(t *testing.T) {
	scheduler, request := startScheduler(t)
	scheduler.congestion.windowStart.Store(eventloop.GetInstant() + int64(time.Hour))
	queue, now := &scheduler.work, time.Now().Add(time.Minute)
	for range 8 {
		for range 32 {
			queue.submitWork(flowKey{busyFlow.tenantID, SizedWork}, GetUploadCost(body.MaxSize), request.Task, now)
		}
		require.Nil(t, queue.submitWork(quietFlow, ReadCost, request.Task, now))
		now = now.Add(windowLength)
		queue.adjustRate(0.5, windowLength, now)
	}
	require.InDelta(t, queue.minRate, queue.rate, 1)
}

func TestOnlySustainedCongestionLimitsABusyTenant(t *testing.T) {
	for stallPeriod, expected := range map[int]bool{meanWindowCount: false, 2: true} {
		scheduler, request := startScheduler(t)
		queue, now := &scheduler.work, time.Now()
		wasLimited := false
		for index := range 10 * meanWindowCount {
			queue.submitWork(busyFlow, WriteCost, request.Task, now)
			queue.submitWork(quietFlow, ReadCost, request.Task, now)
			var slowFraction float64
			if now = now.Add(windowLength); index%stallPeriod < 2 {
				slowFraction = 0.1
			}
			queue.adjustRate(slowFraction, windowLength, now)
			wasLimited = wasLimited || scheduler.IsCharging()
		}
		require.Equal(t, expected, wasLimited, "stall_period=%d", stallPeriod)
	}
}

// limitRate congests the scheduler, and keeps its window from ending.
func limitRate(scheduler *Scheduler) {
	scheduler.congestion.windowStart.Store(eventloop.GetInstant() + int64(time.Hour))
	scheduler.work.isActive.Store(true)
	scheduler.work.rate = scheduler.work.minRate
}

func TestBacklogDelaysOnlyItsOwnFlowAndRefusedWorkIsNotCharged(t *testing.T) {
	scheduler, request := startScheduler(t)
	limitRate(scheduler)
	require.NoError(t, scheduler.WaitForShare(request, SizedWork, 1e9))
	require.NoError(t, scheduler.WaitForShare(request, RequestWork, ReadCost))
	require.NoError(t, scheduler.WaitForShare(Request{TenantID: quietFlow.tenantID}, SizedWork, 1e9))
	request.Deadline = time.Now().Add(10 * time.Millisecond)
	require.Equal(t, errOverShare, scheduler.WaitForShare(request, SizedWork, 1e9))
	scheduler.RefundCost(request.TenantID, SizedWork, 1e9)
	require.NoError(t, scheduler.WaitForShare(request, SizedWork, ReadCost))
}

func TestExcessWorkStartsAtTheRateOfTheShare(t *testing.T) {
	scheduler, request := startScheduler(t)
	limitRate(scheduler)
	startedAt := time.Now()
	require.NoError(t, scheduler.WaitForShare(request, RequestWork, burstCosts[RequestWork]+Cost(scheduler.work.minRate/10)))
	require.NoError(t, scheduler.WaitForShare(request, RequestWork, ReadCost))
	require.Greater(t, time.Since(startedAt), 99*time.Millisecond)
}

func TestWaitsEndWhenTheClientDisconnects(t *testing.T) {
	for name, wait := range map[string]func(*Scheduler, Request) error{
		"share":  func(s *Scheduler, r Request) error { return s.WaitForShare(r, SizedWork, 1e9) },
		"memory": func(s *Scheduler, r Request) error { _, err := s.ReserveMemory(r, body.MaxSize); return err },
	} {
		scheduler, request := startScheduler(t)
		limitRate(scheduler)
		client := &fakeClient{}
		request.Client = client
		require.NoError(t, wait(scheduler, request), name)
		time.AfterFunc(10*time.Millisecond, func() {
			client.isDisconnected.Store(true)
			request.Task.Wake()
		})
		require.Equal(t, ErrAbandoned, wait(scheduler, request), name)
	}
}

func TestReleasedMemoryEndsAWait(t *testing.T) {
	scheduler, request := startScheduler(t)
	first, err := scheduler.ReserveMemory(request, body.MaxSize)
	require.NoError(t, err)
	time.AfterFunc(10*time.Millisecond, first.Release)
	second, err := scheduler.ReserveMemory(request, body.MaxSize)
	require.NoError(t, err)
	require.EqualValues(t, body.MaxSize, second.GetSize())
}

func TestOnlyQueueingDelayCountsAsCongestion(t *testing.T) {
	const roundTrip = 40 * time.Millisecond
	scheduler, _ := startScheduler(t)
	now := time.Now()
	for _, delay := range []time.Duration{0, 2 * maxQueueingDelay, 0} {
		for range 2 * deactivationDelay / windowLength {
			now = now.Add(windowLength)
			scheduler.RecordLookup(1, roundTrip+delay, now)
		}
		require.Equal(t, delay > 0, scheduler.IsContended())
	}
}

func TestDistanceToOneLeaderIsNoCongestion(t *testing.T) {
	const nearID, otherID, distance = 1, 2, 30 * time.Millisecond
	for name, c := range map[string]struct {
		before, after, jitter time.Duration
		expected              bool
	}{
		"always distant":  {distance, distance, 0, false},
		"becomes distant": {0, distance, 0, false},
		"has a queue":     {0, distance, 4 * maxQueueingDelay, true},
	} {
		scheduler, _ := startScheduler(t)
		now := time.Now()
		for _, latency := range []time.Duration{c.before, c.after} {
			for index := range 3 * int(deactivationDelay/time.Millisecond) {
				now = now.Add(time.Millisecond)
				scheduler.RecordLookup(nearID, time.Millisecond, now)
				scheduler.RecordLookup(otherID, time.Millisecond+latency+time.Duration(index%2)*c.jitter, now)
			}
		}
		require.Equal(t, c.expected, scheduler.IsContended(), name)
	}
}

func BenchmarkUncontendedGet(b *testing.B) {
	scheduler, request := startScheduler(b)
	now := time.Now()
	for b.Loop() {
		lease, _ := scheduler.AdmitRequest(request.TenantID)
		scheduler.IsContended()
		scheduler.RecordLookup(1, time.Millisecond, now)
		lease.Release()
	}
}

func TestRefusalRateIsBoundedBelowTheMaximumWaiterCount(t *testing.T) {
	const refusalBurst = 10
	scheduler, _ := startScheduler(t)
	scheduler.refusals = rate.NewLimiter(0, refusalBurst)
	require.False(t, scheduler.shouldShed(sheddingWaiterCount-1))
	for range refusalBurst {
		require.True(t, scheduler.shouldShed(sheddingWaiterCount))
	}
	require.False(t, scheduler.shouldShed(maxWaiterCount-1))
	require.True(t, scheduler.shouldShed(maxWaiterCount))
}

func TestFlowsKeepTheirTagsWhileTheTableGrowsAndIsSwept(t *testing.T) {
	const flowCount = 10 * minFlowSlotCount
	queue := &workQueue{virtualTime: flowCount / 2}
	getKey := func(index int) flowKey { return flowKey{uint64(1 + index/2), Class(index % 2)} }
	for index := range flowCount {
		queue.flows.getFlow(getKey(index)).finishTag = float64(index)
	}
	queue.sweepFlows()
	require.Equal(t, flowCount/2-1, queue.flows.count)
	for index := flowCount/2 + 1; index < flowCount; index++ {
		require.EqualValues(t, index, queue.flows.getFlow(getKey(index)).finishTag)
	}
}
