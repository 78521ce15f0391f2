package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/corvane/certkv/internal/platform/eventloop"
)

func TestBacklogStartsInTurnsAndOnlyItsTenantIsRefused(t *testing.T) {
	const excessCount = 100
	loop := eventloop.NewStepped()
	defer loop.Close()
	scheduler, err := NewScheduler(loop, 1, minMemoryBudget, prometheus.NewCounter(prometheus.CounterOpts{}))
	require.NoError(t, err)
	scheduler.refusals = rate.NewLimiter(0, 0)
	time.Sleep(maxCycleTime) // A stepped loop never polls, so its cycle began with the process.
	tenantIDs := append(slices.Repeat([]uint64{1}, maxCycleStartCount+maxWaiterCount+excessCount), 2, 2)
	var started, refused []uint64
	for _, tenantID := range tenantIDs {
		loop.Go(func(task *eventloop.Task) {
			request := Request{TenantID: tenantID, Task: task, Deadline: time.Now().Add(time.Hour)}
			if slot, err := startRequest(scheduler, request, readLane); err == nil {
				slot.Release()
				started = append(started, tenantID)
			} else {
				refused = append(refused, tenantID)
			}
		})
	}
	loop.Step()
	require.Len(t, started, maxCycleStartCount)
	require.Equal(t, slices.Repeat([]uint64{1}, excessCount), refused)
	for !loop.Step().IsZero() {
		require.Zero(t, (len(started)-maxCycleStartCount)%startsPerChunkOfCore)
	}
	require.Equal(t, []uint64{1, 2, 1, 2, 1}, started[maxCycleStartCount:][:5])
	require.Len(t, started, len(tenantIDs)-excessCount)
	_, ok := scheduler.TryStart(1, readLane, false)
	require.True(t, ok)
}

func TestWaitersForAShareAreBounded(t *testing.T) {
	scheduler, request := startScheduler(t)
	limitRate(scheduler)
	for range maxWaiterCount + 1 {
		scheduler.work.submitWork(busyFlow, 1e9, request.Task, time.Now())
	}
	require.Equal(t, errBacklog, scheduler.WaitForShare(request, RequestWork, ReadCost))
	require.NoError(t, scheduler.WaitForShare(Request{TenantID: quietFlow.tenantID}, RequestWork, ReadCost))
}

func TestNewRequestOvertakesTheBacklogOnlyAtAHighRateOfReads(t *testing.T) {
	for _, testCase := range []struct {
		laneID     LaneID
		rate       float64
		isExpected bool
	}{
		{readLane, minOvertakingRateOfCore, true},
		{readLane, minOvertakingRateOfCore / 2, false},
		{LaneID{IsWrite: true}, 10 * minOvertakingRateOfCore, false},
	} {
		runModel(t, func(t *testing.T, m *model) {
			l := m.starts.getLane(testCase.laneID)
			l.rate, l.latency = testCase.rate, time.Millisecond
			waiter := m.NewWaiter(Request{TenantID: 1, Deadline: time.Now().Add(time.Hour)}, testCase.laneID)
			waiter.Enqueue(eventloop.WorkFunc(func(*eventloop.Task) {}))
			m.starts.updateLanes(eventloop.GetInstant())
			slot, ok := m.TryStart(1, testCase.laneID, false)
			slot.Release()
			m.starts.refuseWaiter(waiter)
			require.Equal(t, testCase.isExpected, ok, "%+v", testCase)
		})
	}
}
