package admission

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/gateway/limits"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

var readLane, otherLane = LaneID{GroupID: 2}, LaneID{GroupID: 3}

func startRequest(scheduler *Scheduler, request Request, laneID LaneID) (Slot, error) {
	if slot, ok := scheduler.TryStart(request.TenantID, laneID, false); ok {
		return slot, nil
	}
	return scheduler.WaitToStart(request, laneID)
}

// model is a scheduler in virtual time, with open-loop clients.
type model struct {
	*Scheduler
	loop *eventloop.Loop
}

// backend serves requests in order at a fixed capacity, behind a fixed latency.
type backend struct {
	laneID    LaneID
	capacity  int // requests per second
	latency   time.Duration
	freeAt    time.Time
	isStalled bool
	sentCount int
}

type workload struct {
	backend *backend
	rate    int
	// Its tenants have the ids from firstTenantID on.
	firstTenantID, tenantCount uint64
	byteCount                  int
	// workCount is the backend's work for a request, and transferTime the client's time after the service.
	workCount    int
	transferTime time.Duration
	// After closeTimeout, the client sends a FIN. headerTimeout is known to the scheduler.
	closeTimeout, headerTimeout time.Duration
	isCrowding                  bool

	offeredCount, goodCount, lateCount, refusedCount int
	maxRefusalTime                                   time.Duration
}

type closingClient struct {
	hasClosed bool
	waiter    eventloop.Waker
}

func (*closingClient) IsDisconnected(eventloop.Waker) bool { return false }

func (c *closingClient) HasInputEnded(waiter eventloop.Waker) bool {
	c.waiter = waiter
	return c.hasClosed
}

func runModel(t *testing.T, run func(*testing.T, *model)) {
	synctest.Test(t, func(t *testing.T) {
		m := &model{loop: eventloop.NewStepped()}
		var err error
		m.Scheduler, err = NewScheduler(m.loop, 1, minMemoryBudget, prometheus.NewCounter(prometheus.CounterOpts{}))
		require.NoError(t, err)
		defer func() {
			m.offerLoad(2 * limits.AnswerTimeout)
			m.loop.Close()
			require.Zero(t, m.CountWaiters())
			for _, l := range *m.starts.lanes.Load() {
				require.Zero(t, l.inFlightCount.Load())
				require.Empty(t, l.tenants)
			}
			require.Empty(t, m.starts.expiries)
		}()
		run(t, m)
	})
}

// offerLoad resets the workloads' counts, which then cover the responses within duration.
func (m *model) offerLoad(duration time.Duration, workloads ...*workload) {
	for _, w := range workloads {
		w.offeredCount, w.goodCount, w.lateCount, w.refusedCount = 0, 0, 0, 0
	}
	for step := range int(duration / time.Millisecond) {
		for _, w := range workloads {
			for ; w.offeredCount < w.rate*(step+1)/1000; w.offeredCount++ {
				tenantID := w.firstTenantID + uint64(w.offeredCount)%max(w.tenantCount, 1)
				m.loop.Go(func(task *eventloop.Task) { m.serveRequest(task, w, tenantID) })
			}
		}
		m.loop.Step()
		time.Sleep(time.Millisecond)
	}
}

func (m *model) serveRequest(task *eventloop.Task, w *workload, tenantID uint64) {
	arrivedAt, client, b := time.Now(), &closingClient{waiter: task}, w.backend
	if w.closeTimeout > 0 {
		timer := m.loop.NewTimer(func() { client.hasClosed = true; client.waiter.Wake() })
		timer.Set(arrivedAt.Add(w.closeTimeout))
		defer timer.Stop()
	}
	request := Request{TenantID: tenantID, Task: task, Client: client, Deadline: arrivedAt.Add(limits.AnswerTimeout), Timeout: w.headerTimeout}
	request.IsCrowding = w.isCrowding
	slot, err := startRequest(m.Scheduler, request, b.laneID)
	defer slot.Release()
	if err == nil {
		lease, admitErr := m.AdmitRequest(tenantID)
		defer lease.Release()
		err = admitErr
	}
	if err != nil {
		w.refusedCount, w.maxRefusalTime = w.refusedCount+1, max(w.maxRefusalTime, time.Since(arrivedAt))
		return
	}
	if b.sentCount++; b.isStalled {
		task.Sleep(time.Until(request.Deadline))
		return
	}
	startedAt := time.Now()
	b.freeAt = slices.MaxFunc([]time.Time{b.freeAt, startedAt}, time.Time.Compare).Add(time.Duration(max(w.workCount, 1)) * time.Second / time.Duration(b.capacity))
	task.Sleep(time.Until(b.freeAt) + b.latency)
	slot.RecordService(time.Since(startedAt), w.byteCount, time.Now())
	if time.Since(arrivedAt) <= time.Second && !client.hasClosed {
		w.goodCount++
	} else {
		w.lateCount++
	}
	task.Sleep(w.transferTime)
}

func TestOverloadCostsOnlyTheExcessAndEndsWithTheLoad(t *testing.T) {
	for name, w := range map[string]*workload{
		"small values":          {backend: &backend{capacity: 1000}},
		"large values":          {backend: &backend{capacity: 100}, byteCount: 5 << 20},
		"distant leader":        {backend: &backend{capacity: 300, latency: 200 * time.Millisecond}, byteCount: 64 << 10},
		"clients that close":    {backend: &backend{capacity: 300}, byteCount: 64 << 10, closeTimeout: 500 * time.Millisecond},
		"clients with a header": {backend: &backend{capacity: 300}, byteCount: 64 << 10, headerTimeout: 500 * time.Millisecond, closeTimeout: 500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runModel(t, func(t *testing.T, m *model) {
				capacity := w.backend.capacity
				w.backend.laneID, w.tenantCount, w.rate = readLane, 8, capacity/2
				m.offerLoad(time.Second, w)
				w.rate = 2 * capacity
				m.offerLoad(3*time.Second, w)
				m.offerLoad(4*time.Second, w)
				require.Greater(t, w.goodCount, 4*capacity*9/10)
				if w.headerTimeout == 0 {
					require.Equal(t, w.closeTimeout > 0, m.GetAcceptRate() > 0)
				}

				w.rate = capacity * 7 / 10
				m.offerLoad(3*time.Second, w)
				m.offerLoad(2*time.Second, w)
				require.Greater(t, w.goodCount, w.offeredCount*9/10)
				m.offerLoad(2*time.Second, w)
				require.Zero(t, m.CountWaiters())
				require.Zero(t, m.GetAcceptRate())
			})
		})
	}
}

func TestLightTenantLosesNothingBesideAFlood(t *testing.T) {
	for name, flood := range map[string]*workload{
		"one tenant":                   {rate: 600, tenantCount: 1, workCount: 10, byteCount: 64 << 10},
		"two tenants":                  {rate: 600, tenantCount: 2, workCount: 10, byteCount: 64 << 10},
		"large values of many tenants": {rate: 150, tenantCount: 64, workCount: 40, byteCount: 5 << 20},
		"slow clients":                 {rate: 1000, tenantCount: 1, transferTime: 8 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runModel(t, func(t *testing.T, m *model) {
				flood.backend, flood.firstTenantID = &backend{laneID: readLane, capacity: 2000}, 2
				light := &workload{backend: flood.backend, rate: 50, firstTenantID: 1}
				m.offerLoad(3*time.Second, flood, light)
				require.Zero(t, light.refusedCount)
				m.offerLoad(5*time.Second, flood, light)
				require.Zero(t, light.refusedCount+light.lateCount)
				require.Greater(t, light.goodCount, light.offeredCount*9/10)
			})
		})
	}
}

func TestStalledGroupDelaysNoOtherGroup(t *testing.T) {
	t.Parallel()
	runModel(t, func(t *testing.T, m *model) {
		stalled := &workload{backend: &backend{laneID: readLane, isStalled: true}, rate: 2500, firstTenantID: 1, tenantCount: 1000}
		closing := &workload{backend: stalled.backend, rate: 200, firstTenantID: 1, tenantCount: 1000, closeTimeout: time.Second}
		healthy := &workload{backend: &backend{laneID: otherLane, capacity: 10_000}, rate: 1000, firstTenantID: 2000, tenantCount: 1000}
		m.offerLoad(8*time.Second, stalled, closing, healthy)
		require.Positive(t, stalled.refusedCount)
		require.Zero(t, healthy.refusedCount+healthy.lateCount)
		require.Greater(t, healthy.goodCount, healthy.offeredCount-10)
		require.Zero(t, m.GetAcceptRate())
	})
}

func TestFullBacklogOfAStalledGroupShedsNoWaiterOfAnother(t *testing.T) {
	t.Parallel()
	runModel(t, func(t *testing.T, m *model) {
		stalled := &workload{backend: &backend{laneID: readLane, isStalled: true}, rate: 20_000, firstTenantID: 1, tenantCount: 5000}
		m.offerLoad(1200*time.Millisecond, stalled)
		require.GreaterOrEqual(t, m.CountWaiters(), maxWaiterCount)
		burst := &workload{backend: &backend{laneID: otherLane, capacity: 10_000}, rate: 1_500_000, firstTenantID: 1}
		m.offerLoad(time.Millisecond, burst)
		m.offerLoad(500 * time.Millisecond)
		require.Zero(t, burst.refusedCount)
		require.Equal(t, burst.offeredCount, burst.goodCount)
	})
}

func TestCrowdingFloodWaitsBriefly(t *testing.T) {
	t.Parallel()
	runModel(t, func(t *testing.T, m *model) {
		flood := &workload{backend: &backend{laneID: readLane, capacity: 5000}, rate: 5000, isCrowding: true}
		m.offerLoad(500*time.Millisecond, flood)
		flood.rate = 10_000
		m.offerLoad(time.Second, flood)
		require.Less(t, m.CountWaiters(), 2*minFloodCount)
	})
}

func TestWindowDoesNotLimitALoadBelowCapacity(t *testing.T) {
	for name, change := range map[string]func(*workload){
		"the leader becomes distant": func(w *workload) { w.backend.latency = 300 * time.Millisecond },
		"the clients become slow":    func(w *workload) { w.transferTime = 2 * time.Second },
		"the backend pauses":         func(w *workload) { w.backend.freeAt = time.Now().Add(1500 * time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runModel(t, func(t *testing.T, m *model) {
				w := &workload{backend: &backend{laneID: readLane, capacity: 2000}, rate: 1000, tenantCount: 8}
				m.offerLoad(time.Second, w)
				change(w)
				m.offerLoad(6*time.Second, w)
				require.Zero(t, w.refusedCount)
				require.Zero(t, m.CountWaiters())
			})
		})
	}
}

func TestWaiterLeavesAtItsTimeout(t *testing.T) {
	for expected, w := range map[time.Duration]*workload{
		300 * time.Millisecond:     {headerTimeout: 300 * time.Millisecond},
		400 * time.Millisecond:     {closeTimeout: 400 * time.Millisecond},
		minWait:                    {closeTimeout: time.Millisecond}, // a client that half-closes
		minWait + time.Millisecond: {isCrowding: true},
		limits.AnswerTimeout / 2:   {},
	} {
		runModel(t, func(t *testing.T, m *model) {
			stalled := &backend{laneID: readLane, isStalled: true}
			full := m.starts.getLane(readLane)
			full.floor, full.baseSize = 0, 0
			full.size.Store(0)
			w.backend, w.rate = stalled, 100
			m.offerLoad(100*time.Millisecond, w)
			m.offerLoad(5 * time.Second)
			require.Equal(t, w.offeredCount, w.refusedCount)
			require.InDelta(t, expected, w.maxRefusalTime, float64(2*time.Millisecond))
			require.Zero(t, stalled.sentCount)
		})
	}
}

func TestOnlyABacklogThatWouldBeLateIsReordered(t *testing.T) {
	for name, c := range map[string]struct {
		waiterCount, expectedIndex int
		interval, timeout          time.Duration
	}{
		"late":                     {2000, 1999, time.Millisecond, 0},
		"in time":                  {600, 0, time.Millisecond, 0},
		"late for a known timeout": {600, 425, time.Millisecond, 500 * time.Millisecond},
		"aged by a stall":          {200, 0, 10 * time.Millisecond, 0},
	} {
		l := &lane{window: window{rate: 1000, latency: 100 * time.Millisecond}, tenants: map[uint64]*tenantQueue{}}
		waiters := addWaiters(l, c.waiterCount, c.interval, c.timeout)
		require.Equal(t, c.expectedIndex, slices.Index(waiters, l.selectWaiter(l.turns[0], int64(c.waiterCount)*int64(c.interval))), name)
	}
}

func TestToolWithAFixedConcurrencyIsServedInOrder(t *testing.T) {
	l := &lane{window: window{rate: 20}, tenants: map[uint64]*tenantQueue{}}
	waiters := addWaiters(l, maxOrderedCount, time.Millisecond, 0)
	require.Same(t, waiters[0], l.selectWaiter(l.turns[0], int64(3*time.Second)))
}

func addWaiters(l *lane, count int, interval, timeout time.Duration) (waiters []*Waiter) {
	for index := range count {
		waiters = append(waiters, &Waiter{queue: l.getTenant(1), arrivedAt: int64(index) * int64(interval), timeout: timeout})
		l.addWaiter(waiters[index])
	}
	return waiters
}
