package dispatch

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newRequests(tenantID uint64, count int) (requests []*request) {
	for range count {
		requests = append(requests, &request{tenantID: tenantID, cost: getCost})
	}
	return requests
}

func TestLoneTenantIsNotLimited(t *testing.T) {
	requests := append(newRequests(1, 5000), newRequests(0, 1)...)
	require.Len(t, newFairQueue(1).admit(time.Now(), requests), 5001)
}

func TestFloodingTenantGetsItsRateAndDelaysNobody(t *testing.T) {
	queue, now := newFairQueue(1), time.Now()
	flood, floodCount := newRequests(1, 2*tenantCostPerCoreSecond), 0
	for tick := range 500 {
		quiet := newRequests(2, 1)
		arrived := quiet
		if tick == 0 {
			arrived = slices.Concat(flood, quiet)
		}
		admitted := queue.admit(now, arrived)
		require.Same(t, quiet[0], admitted[len(admitted)-1])
		for _, next := range admitted[:len(admitted)-1] {
			require.Same(t, flood[floodCount], next)
			floodCount++
		}
		now = now.Add(2 * time.Millisecond)
	}
	require.InEpsilon(t, tenantCostPerCoreSecond, floodCount, 0.02)
	require.Len(t, queue.admit(now.Add(2*contentionTime), nil), len(flood)-floodCount)
}
