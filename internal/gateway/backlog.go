package gateway

import (
	"math"
	"time"
)

const (
	// A smaller poll means that the gateway keeps up with its connections, however many requests are in progress.
	minBackloggedPollCount = maxRequests / 4
	drainCheckInterval     = 2 * time.Millisecond
	// Requests that finish more slowly wait for a failed node and not for the CPU, so refusing others is right.
	minDrainedPerCheck = 32
)

// WaitForCapacity precedes a poll of the connections, whose previous one found pollCount requests. On a saturated
// gateway it waits until the next ones can be admitted: refusing a get there costs nearly as much CPU time as
// serving it, and answers no sooner. See journal/tenant-isolation.md.
func (g *Gateway) WaitForCapacity(pollCount int) {
	if pollCount >= minBackloggedPollCount {
		g.admission.waitWhileDraining(time.Sleep)
	}
}

// waitWhileDraining returns once half of maxRequests are free, or the requests in progress no longer decrease.
func (a *admission) waitWhileDraining(sleep func(time.Duration)) {
	for previousCount := int64(math.MaxInt64); ; sleep(drainCheckInterval) {
		count := a.requestCount.Load()
		if count <= maxRequests/2 || previousCount-count < minDrainedPerCheck {
			return
		}
		previousCount = count
	}
}
