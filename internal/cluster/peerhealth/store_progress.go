package peerhealth

import (
	"time"

	"github.com/corvane/certkv/internal/cluster/rpc"
)

const (
	// A peer is stalled after minStallDelay plus stallFactor times the mean time to a round's first receipt.
	minStallDelay = 20 * time.Millisecond
	stallFactor   = 4
	// A peer whose store has failed, or was answered only after a stall, is avoided for this long.
	storeAvoidanceDuration = 500 * time.Millisecond
)

// storeProgress follows the stores of small bodies to one peer.
type storeProgress struct {
	pendingCount int
	// waitingSince is the peer's last answer, or the start of the first pending call if that is later.
	waitingSince time.Time
	avoidedUntil time.Time
}

func (s *storeProgress) startCall(now time.Time) {
	if s.pendingCount++; s.pendingCount == 1 {
		s.waitingSince = now
	}
}

func (s *storeProgress) finishCall(isAnswered bool, baseline *storeBaseline, now time.Time) {
	if !isAnswered || s.isStalled(baseline, now) {
		s.avoidedUntil = now.Add(storeAvoidanceDuration)
	}
	s.pendingCount, s.waitingSince = s.pendingCount-1, now
}

func (s *storeProgress) isStalled(baseline *storeBaseline, now time.Time) bool {
	return s.pendingCount > 0 && now.Sub(s.waitingSince) > minStallDelay+stallFactor*baseline.meanDelay
}

// AvoidForStores records that the peer has refused a body.
func (t *Tracker) AvoidForStores(nodeID uint32, now time.Time) {
	t.lockPeer(nodeID).progress.avoidedUntil = now.Add(storeAvoidanceDuration)
	t.mutex.Unlock()
}

// IsAvoidedForStores reports whether a small body should go to other peers, if it can.
func (t *Tracker) IsAvoidedForStores(nodeID uint32, now time.Time) bool {
	record := t.lockPeer(nodeID)
	defer t.mutex.Unlock()
	return now.Before(record.progress.avoidedUntil) || record.progress.isStalled(&t.baseline, now) ||
		record.stores[rpc.LaneData].inFlightBytes >= minWindowBytes
}
