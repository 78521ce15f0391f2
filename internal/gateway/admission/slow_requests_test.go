package admission

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/platform/eventloop"
	"github.com/corvane/certkv/internal/platform/eventloop/eventlooptest"
)

func TestOtherTenantPassesABacklogOfSlowRequests(t *testing.T) {
	const slowCount = maxCycleStartCount - 1
	loop := eventlooptest.StartLoop(t)
	scheduler, err := NewScheduler(loop, 1, minMemoryBudget, prometheus.NewCounter(prometheus.CounterOpts{}))
	require.NoError(t, err)
	newRequest := func(tenantID uint64, run func()) func(*eventloop.Task) {
		return func(task *eventloop.Task) {
			if slot, err := startRequest(scheduler, Request{TenantID: tenantID, Task: task, Deadline: time.Now().Add(time.Hour)}, readLane); err == nil {
				defer slot.Release()
				run()
			}
		}
	}
	var startedCount atomic.Int64
	requests := slices.Repeat([]func(*eventloop.Task){newRequest(1, func() {
		if startedCount.Add(1); t.Context().Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
	})}, slowCount)
	precedingCount := make(chan int64, 1)
	loop.Go(append(requests, newRequest(2, func() { precedingCount <- startedCount.Load() }))...)
	require.Less(t, <-precedingCount, int64(slowCount/2))
}
