package peerhealth

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A pull may take minPullTimeout plus the time for the source's in-flight bytes at minSourceRate.
	minPullTimeout = 2 * time.Second
	minSourceRate  = 4 << 20
	// That time doubles with each pull that a live source has not answered in it, in case its disk is slower still.
	maxPullDoublings = 4
	// A failed pull counts against its source for this long.
	failedPullPenalty = 10 * time.Second
)

// pullLoad describes a peer as a source of repairs.
type pullLoad struct {
	inFlightBytes int
	lastPull      uint64 // Tracker.pullCount at its last pull
	penaltyEnd    time.Time
	doublingCount int
}

// comparePullLoads prefers the source with the fewest bytes in flight, so a slow source gets few pulls.
func comparePullLoads(a, b pullLoad) int {
	return cmp.Or(cmp.Compare(a.inFlightBytes, b.inFlightBytes), cmp.Compare(a.lastPull, b.lastPull))
}

func (l pullLoad) getTimeout() time.Duration {
	return (minPullTimeout + time.Duration(l.inFlightBytes)*time.Second/minSourceRate) << l.doublingCount
}

// Pull is a repair's call for bodies, from StartPull to FinishPull.
type Pull struct {
	SourceID  uint32
	Timeout   time.Duration
	byteCount int
}

// StartPull selects one of candidates, which is not empty. isUp reports whether the map has a node as up.
func (t *Tracker) StartPull(candidates []uint32, byteCount int, isUp func(nodeID uint32) bool) Pull {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	sourceID := slices.MinFunc(candidates, func(a, b uint32) int {
		return comparePullLoads(t.getPeerLocked(a).pulls, t.getPeerLocked(b).pulls)
	})
	t.pullCount++
	load := &t.getPeerLocked(sourceID).pulls
	load.inFlightBytes, load.lastPull = load.inFlightBytes+byteCount, t.pullCount
	if !isUp(sourceID) {
		load.doublingCount = 0
	}
	return Pull{SourceID: sourceID, Timeout: load.getTimeout(), byteCount: byteCount}
}

// FinishPull records a pull that has ended with err. It may have received bodies before an error.
func (t *Tracker) FinishPull(pull Pull, hasBodies bool, err error, startedAt, now time.Time) {
	load := &t.lockPeer(pull.SourceID).pulls
	defer t.mutex.Unlock()
	load.inFlightBytes, load.penaltyEnd = load.inFlightBytes-pull.byteCount, time.Time{}
	if err != nil {
		load.penaltyEnd = now.Add(failedPullPenalty)
	}
	if elapsed := now.Sub(startedAt); !hasBodies && elapsed >= pull.Timeout {
		load.doublingCount = min(load.doublingCount+1, maxPullDoublings)
	} else if hasBodies && elapsed < pull.Timeout/4 {
		load.doublingCount = max(load.doublingCount-1, 0)
	}
}

// HasFailedPull reports whether the last pull from a peer failed, and did so recently.
func (t *Tracker) HasFailedPull(nodeID uint32, now time.Time) bool {
	record := t.lockPeer(nodeID)
	defer t.mutex.Unlock()
	return now.Before(record.pulls.penaltyEnd)
}
