// Package peerhealth tells a node which of its peers are slow, seconds before the cluster map can.
//
// The rule: a node keeps one record per peer, made only of its own calls to that peer. Each decision is a pure function
// of those records and the time. It only selects a peer or delays a call, so no guarantee depends on it.
//
//	observation                    decision                                      file
//	the last call failed or hedged ask the peer last, and probe it               tracker.go
//	unanswered fetches             ask the peer last; hedge beyond the budget    backlog.go
//	bytes of stores in flight      delay a put before its first copy             window.go
//	a stalled or failed store      place small bodies elsewhere                  store_progress.go
//	a store's latency in its round report the peer to the root group as late     lateness.go
//	bytes of pulls in flight       choose a repair's source and its timeout      pull.go
package peerhealth

import (
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/rpc"
)

// A slow peer is tried again after this long, by one request.
const probeInterval = 250 * time.Millisecond

// Tracker has the records of a node's peers. Its zero value is ready, and it is safe for concurrent use.
type Tracker struct {
	mutex sync.Mutex
	peers map[uint32]*peer // bounded by the nodes of the map

	// These describe all peers together.
	baseline storeBaseline
	// openRounds have a receipt and a pending write.
	openRounds map[*StoreRound]struct{}
	pullCount  uint64
}

// peer is all that a node has observed of another.
type peer struct {
	probeAt time.Time // zero unless the peer is slow
	// Each lane is a connection of its own.
	fetches  [rpc.LaneLong + 1]fetchBacklog
	stores   [rpc.LaneLong + 1]sendWindow
	progress storeProgress
	// These count the stores since the last TakeStoreCounts.
	lateCount, timelyCount uint32
	pulls                  pullLoad
}

// lockPeer returns the peer's record with the mutex held.
func (t *Tracker) lockPeer(nodeID uint32) *peer {
	t.mutex.Lock()
	return t.getPeerLocked(nodeID)
}

func (t *Tracker) getPeerLocked(nodeID uint32) *peer {
	if t.peers == nil {
		t.peers, t.openRounds = map[uint32]*peer{}, map[*StoreRound]struct{}{}
	}
	record := t.peers[nodeID]
	if record == nil {
		record = &peer{}
		t.peers[nodeID] = record
	}
	return record
}

// RecordCall notes whether a peer answered in time.
func (t *Tracker) RecordCall(nodeID uint32, isTimely bool, now time.Time) {
	record := t.lockPeer(nodeID)
	defer t.mutex.Unlock()
	if isTimely {
		record.probeAt = time.Time{}
	} else if record.probeAt.IsZero() {
		record.probeAt = now.Add(probeInterval)
	}
}

// CheckSlow reports whether the peer's last recorded call was late or failed. With shouldProbe, the caller sends it a
// request that nothing waits for, so that it is used again once it answers.
func (t *Tracker) CheckSlow(nodeID uint32) (isSlow, shouldProbe bool) {
	record := t.lockPeer(nodeID)
	defer t.mutex.Unlock()
	if record.probeAt.IsZero() {
		return false, false
	}
	now := time.Now()
	if now.Before(record.probeAt) {
		return true, false
	}
	record.probeAt = now.Add(probeInterval)
	return true, true
}
