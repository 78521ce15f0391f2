package storageclient

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// A write is late after minLateDelay plus lateFactor times the latency of the fastest member, or the mean of those latencies
// if that is more. Overload of the gateway or of the whole cluster raises them, and so makes no write late.
const (
	minLateDelay   = 300 * time.Millisecond
	lateFactor     = 8
	meanRoundCount = 32
	// The cluster is overloaded if writes queue for this long even at the fastest member.
	overloadQueueDelay = 25 * time.Millisecond
)

// roundTiming is the part of a storeRound that latenessTracker.mutex guards.
type roundTiming struct {
	startedAt time.Time
	// transferTime allows for a member that receives the body while the fastest one only renews a receipt.
	transferTime time.Duration
	// firstReceiptAt is zero until then.
	firstReceiptAt time.Time
	pendingNodeIDs []uint32
	hasRenewal     bool // A renewal writes nothing, so it is faster than any write.
}

// latenessTracker counts the late and the timely writes of each storage node, for the root group to find slow nodes.
type latenessTracker struct {
	mutex sync.Mutex
	// rounds have a receipt and a pending write.
	rounds map[*roundTiming]struct{}
	counts map[uint32]*wire.StoreCounts
	// meanDelay is a moving average of the time to a first receipt, without the transfer.
	meanDelay time.Duration
	// minDelay is the shortest time to a first receipt in the previous and the current period, and periodMinDelay in the latter.
	minDelay, periodMinDelay time.Duration
	isolatedRoundCount       int // in the current period
	lastFirstReceiptAt       time.Time
}

func newLatenessTracker() *latenessTracker {
	return &latenessTracker{rounds: map[*roundTiming]struct{}{}, counts: map[uint32]*wire.StoreCounts{}, minDelay: storeTimeout, periodMinDelay: storeTimeout}
}

func (t *latenessTracker) recordAnswer(round *roundTiming, nodeID uint32, isStored bool, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index := slices.Index(round.pendingNodeIDs, nodeID)
	if index < 0 {
		return // takeCounts has counted it.
	}
	round.pendingNodeIDs = slices.Delete(round.pendingNodeIDs, index, index+1)
	if isStored && round.firstReceiptAt.IsZero() {
		round.firstReceiptAt = now
		t.meanDelay += (max(now.Sub(round.startedAt)-round.transferTime, 0) - t.meanDelay) / meanRoundCount
		if !round.hasRenewal {
			t.updateMinDelay(round, now)
		}
		t.lastFirstReceiptAt = now
		t.rounds[round] = struct{}{}
	}
	if isStored {
		t.countWrite(nodeID, t.isLate(round, now))
	}
	if len(round.pendingNodeIDs) == 0 {
		delete(t.rounds, round)
	}
}

// updateMinDelay lets the baseline follow disks that have become slower. A period ends after meanRoundCount rounds that
// overlapped no other, so the queues of a lasting overload do not become the baseline.
func (t *latenessTracker) updateMinDelay(round *roundTiming, now time.Time) {
	t.periodMinDelay = min(t.periodMinDelay, now.Sub(round.startedAt)) // transferTime is only an upper estimate.
	t.minDelay = min(t.minDelay, t.periodMinDelay)
	if !round.startedAt.Before(t.lastFirstReceiptAt) {
		t.isolatedRoundCount++
	}
	if t.isolatedRoundCount == meanRoundCount {
		t.minDelay, t.periodMinDelay, t.isolatedRoundCount = t.periodMinDelay, storeTimeout, 0
	}
}

func (t *latenessTracker) isLate(round *roundTiming, now time.Time) bool {
	return now.Sub(round.startedAt) > minLateDelay+round.transferTime+lateFactor*max(round.firstReceiptAt.Sub(round.startedAt), t.meanDelay)
}

func (t *latenessTracker) isOverloaded() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.meanDelay-t.minDelay > overloadQueueDelay
}

func (t *latenessTracker) countWrite(nodeID uint32, isLate bool) {
	if t.counts[nodeID] == nil {
		t.counts[nodeID] = &wire.StoreCounts{NodeId: nodeID}
	}
	if isLate {
		t.counts[nodeID].LateCount++
	} else {
		t.counts[nodeID].TimelyCount++
	}
}

// takeCounts returns the counts since its last call. They include the late writes that are still pending.
func (t *latenessTracker) takeCounts(now time.Time) []*wire.StoreCounts {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for round := range t.rounds {
		if t.isLate(round, now) {
			for _, nodeID := range round.pendingNodeIDs {
				t.countWrite(nodeID, true)
			}
			round.pendingNodeIDs = nil
			delete(t.rounds, round)
		}
	}
	defer clear(t.counts)
	return slices.Collect(maps.Values(t.counts))
}

// TakeStoreCounts returns the late and timely writes since its last call, for a heartbeat.
// It omits saturated nodes: their writes wait in this gateway's queue, and excluding them would worsen the overload.
func (c *Client) TakeStoreCounts() []*wire.StoreCounts {
	now := time.Now()
	saturatedIDs := c.windows.findSaturatedNodes(now, c.lateness.isOverloaded())
	return slices.DeleteFunc(c.lateness.takeCounts(now), func(counts *wire.StoreCounts) bool { return slices.Contains(saturatedIDs, counts.NodeId) })
}
