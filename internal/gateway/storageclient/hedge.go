package storageclient

import (
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/rpc"
)

const (
	minHedgeDelay = 3 * time.Millisecond
	// maxHedgeDelay bounds the effect of an average that an earlier overload left behind.
	maxHedgeDelay       = time.Second
	hedgeToLatencyRatio = 4
	// maxHedgePostponements bounds the wait for a node that answers other fetches, but not this one.
	maxHedgePostponements = 3
	// After a burst of maxHedgeBurst, one in fetchesPerHedge fetches may hedge.
	fetchesPerHedge = 10
	maxHedgeBurst   = 1024
)

// latencyAverage is a moving average that one slow node cannot raise much. Lost updates are harmless.
type latencyAverage struct{ nanoseconds atomic.Int64 }

func (a *latencyAverage) get() time.Duration { return time.Duration(a.nanoseconds.Load()) }

func (a *latencyAverage) observe(latency time.Duration) {
	mean := a.get()
	a.nanoseconds.Store(int64(mean + (min(latency, hedgeToLatencyRatio*mean+minHedgeDelay)-mean)/64))
}

// laneLatencies holds the latency of the fetches on each lane. A hedge repeats the transfer, so the
// queueing that all nodes share must not cause one.
type laneLatencies [rpc.LaneLong + 1]struct {
	latencyAverage
	hedgeBudget
}

// hedgeBudget keeps hedges from sustaining an overload: once queues exceed maxHedgeDelay, every fetch would ask every source.
type hedgeBudget struct{ debt atomic.Int64 }

func (b *hedgeBudget) recordFetch() {
	if b.debt.Load() > 0 {
		b.debt.Add(-1)
	}
}

func (b *hedgeBudget) tryTakeHedge() bool {
	if b.debt.Load() >= maxHedgeBurst*fetchesPerHedge {
		return false
	}
	b.debt.Add(fetchesPerHedge)
	return true
}

// getHedgeDelay returns how long a fetch of size bytes waits for one node before it also asks the next.
func (l *laneLatencies) getHedgeDelay(lane rpc.Lane, size int) time.Duration {
	mean := l[lane].get()
	return min(max(minHedgeDelay, hedgeToLatencyRatio*mean), maxHedgeDelay) + estimateTransferTime(size)
}

// postponeHedge reports whether to wait for another hedge delay. The node is not at fault while its responses are
// unread, and a hedge would add to them.
func (f *bodyFetch) postponeHedge(isGatewayBehind bool) bool {
	f.postponementCount++
	return isGatewayBehind && f.postponementCount <= maxHedgePostponements
}
