package peerhealth

import (
	"math"
	"time"

	"github.com/corvane/certkv/internal/cluster/rpc"
)

const (
	// A send window is the larger of minWindowBytes and what its connection stores in targetQueueDelay.
	minWindowBytes   = 8 << 20
	targetQueueDelay = time.Second
	// A put with less time gets a smaller window, so that the link carries bodies that can still be committed.
	remainingTimeToDelayRatio = 4
	// A node with a backlog is slow only if another node stores this many times as many bytes per second.
	slowRateRatio = 4
)

// sendWindow bounds the queueing delay of stores. Under overload, a put waits before it sends its first copy.
// Otherwise its copies would time out independently, and the links would carry copies that complete no put.
type sendWindow struct {
	inFlightBytes int
	// bytesPerSecond is a moving average of the answered bytes at updatedAt, with a time constant of 1 s.
	bytesPerSecond float64
	updatedAt      time.Time
}

func (w sendWindow) getRate(now time.Time) float64 {
	return w.bytesPerSecond * math.Exp(-now.Sub(w.updatedAt).Seconds())
}

func (w sendWindow) isOpen(now, deadline time.Time) bool {
	delay := min(targetQueueDelay, deadline.Sub(now)/remainingTimeToDelayRatio)
	return w.inFlightBytes < minWindowBytes || float64(w.inFlightBytes) < w.getRate(now)*delay.Seconds()
}

func (p *peer) sumWindows(now time.Time) (total sendWindow) {
	for _, window := range p.stores {
		total.inFlightBytes += window.inFlightBytes
		total.bytesPerSecond += window.getRate(now)
	}
	return total
}

// isSaturated reports a peer that has a backlog although its throughput is similar to maxRate, the highest of any peer.
// Under overload any backlog counts: a put returns at two receipts, so the excess collects on whichever member is behind.
func isSaturated(total sendWindow, maxRate float64, isOverloaded bool) bool {
	return (isOverloaded || total.inFlightBytes >= minWindowBytes) && slowRateRatio*total.bytesPerSecond > maxRate
}

// StartStore records a call with byteCount bytes of bodies, which FinishStore ends.
func (t *Tracker) StartStore(nodeID uint32, lane rpc.Lane, byteCount int) {
	record := t.lockPeer(nodeID)
	defer t.mutex.Unlock()
	if record.stores[lane].inFlightBytes += byteCount; lane == rpc.LaneData {
		record.progress.startCall(time.Now())
	}
}

// FinishStore records the answer to a call, or its failure.
func (t *Tracker) FinishStore(nodeID uint32, lane rpc.Lane, byteCount int, isAnswered bool, now time.Time) {
	record := t.lockPeer(nodeID)
	defer t.mutex.Unlock()
	if lane == rpc.LaneData {
		record.progress.finishCall(isAnswered, &t.baseline, now)
	}
	window := &record.stores[lane]
	window.inFlightBytes -= byteCount
	if isAnswered {
		window.bytesPerSecond, window.updatedAt = window.getRate(now)+float64(byteCount), now
	}
}

// IsWindowOpen reports whether a put that ends at deadline may add a body of any size.
func (t *Tracker) IsWindowOpen(nodeID uint32, lane rpc.Lane, now, deadline time.Time) bool {
	record := t.lockPeer(nodeID)
	defer t.mutex.Unlock()
	return record.stores[lane].isOpen(now, deadline)
}
