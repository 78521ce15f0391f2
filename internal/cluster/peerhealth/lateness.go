package peerhealth

import (
	"cmp"
	"slices"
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
	// unmeasuredDelay stands for a minimum before the first receipt. No store takes longer.
	unmeasuredDelay = 9 * time.Second
)

// StoreRound is one body's stores to the members of its placement group. Once they start, only the Tracker changes it.
type StoreRound struct {
	StartedAt time.Time
	// TransferTime allows for a member that receives the body while the fastest one only verifies its copy.
	TransferTime   time.Duration
	PendingNodeIDs []uint32
	// HasReverification is set if a member only verifies its copy, which is faster than any write.
	HasReverification bool

	firstReceiptAt time.Time // zero until then
}

func (r *StoreRound) isLate(meanDelay time.Duration, now time.Time) bool {
	fastestDelay := r.firstReceiptAt.Sub(r.StartedAt)
	return now.Sub(r.StartedAt) > minLateDelay+r.TransferTime+lateFactor*max(fastestDelay, meanDelay)
}

// storeBaseline is the time to a round's first receipt, whichever peer gives it.
type storeBaseline struct {
	// meanDelay is a moving average, without the transfer.
	meanDelay time.Duration
	// minDelay is the shortest in the previous and the current period, and periodMinDelay in the latter. 0 means none.
	minDelay, periodMinDelay time.Duration
	isolatedRoundCount       int // in the current period
	lastFirstReceiptAt       time.Time
}

// addFirstReceipt lets the baseline follow disks that have become slower. A period ends after meanRoundCount rounds
// that overlapped no other, so the queues of a lasting overload do not become the baseline.
func (b *storeBaseline) addFirstReceipt(round *StoreRound, now time.Time) {
	delay, isIsolated := now.Sub(round.StartedAt), !round.StartedAt.Before(b.lastFirstReceiptAt)
	b.meanDelay += (max(delay-round.TransferTime, 0) - b.meanDelay) / meanRoundCount
	b.lastFirstReceiptAt = now
	if round.HasReverification {
		return
	}
	b.periodMinDelay = min(cmp.Or(b.periodMinDelay, unmeasuredDelay), max(delay, 1)) // TransferTime is only an upper estimate.
	b.minDelay = min(cmp.Or(b.minDelay, unmeasuredDelay), b.periodMinDelay)
	if isIsolated {
		b.isolatedRoundCount++
	}
	if b.isolatedRoundCount == meanRoundCount {
		b.minDelay, b.periodMinDelay, b.isolatedRoundCount = b.periodMinDelay, 0, 0
	}
}

func (b *storeBaseline) isOverloaded() bool {
	return b.meanDelay-cmp.Or(b.minDelay, unmeasuredDelay) > overloadQueueDelay
}

// RecordStoreResult takes one member's answer in round, or the failure of its call.
func (t *Tracker) RecordStoreResult(round *StoreRound, nodeID uint32, isStored bool, now time.Time) {
	record := t.lockPeer(nodeID)
	defer t.mutex.Unlock()
	index := slices.Index(round.PendingNodeIDs, nodeID)
	if index < 0 {
		return // TakeStoreCounts has counted it.
	}
	round.PendingNodeIDs = slices.Delete(round.PendingNodeIDs, index, index+1)
	if isStored && round.firstReceiptAt.IsZero() {
		round.firstReceiptAt = now
		t.baseline.addFirstReceipt(round, now)
		t.openRounds[round] = struct{}{}
	}
	if isStored && round.isLate(t.baseline.meanDelay, now) {
		record.lateCount++
	} else if isStored {
		record.timelyCount++
	}
	if len(round.PendingNodeIDs) == 0 {
		delete(t.openRounds, round)
	}
}

// TakeStoreCounts returns the late and timely writes since its last call, including late ones that are still pending.
// It omits the late writes of saturated peers: those wait in this node's queue, and excluding the peers would worsen the
// overload. It keeps their timely ones, or the root group would hear only from the gateways whose writes are pending.
func (t *Tracker) TakeStoreCounts(now time.Time) (counts []*wire.StoreCounts) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for round := range t.openRounds {
		if round.isLate(t.baseline.meanDelay, now) {
			for _, nodeID := range round.PendingNodeIDs {
				t.getPeerLocked(nodeID).lateCount++
			}
			round.PendingNodeIDs = nil
			delete(t.openRounds, round)
		}
	}
	maxRate := 0.0
	for _, record := range t.peers {
		maxRate = max(maxRate, record.sumWindows(now).bytesPerSecond)
	}
	for nodeID, record := range t.peers {
		if isSaturated(record.sumWindows(now), maxRate, t.baseline.isOverloaded()) {
			record.lateCount = 0
		}
		if record.lateCount+record.timelyCount > 0 {
			counts = append(counts, &wire.StoreCounts{NodeId: nodeID, LateCount: record.lateCount, TimelyCount: record.timelyCount})
		}
		record.lateCount, record.timelyCount = 0, 0
	}
	return counts
}
