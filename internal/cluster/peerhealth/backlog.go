package peerhealth

import (
	"time"

	"github.com/corvane/certkv/internal/cluster/rpc"
)

// A connection is silent if it has answered no fetch for this long.
const silenceTimeout = 3 * time.Second

// fetchBacklog shows a peer that answers every fetch, but late. Hedges alone cannot relieve such a peer: it still gets
// every fetch, and their budget may be less than its share.
type fetchBacklog struct {
	callCount int
	// startedAt approximates the start of the oldest unanswered call, because a connection answers roughly in order.
	startedAt time.Time
	// silentSince is the last answer, or the start of a call on an idle connection.
	silentSince time.Time
}

// StartFetch records a call, which FinishFetch ends.
func (t *Tracker) StartFetch(nodeID uint32, lane rpc.Lane, now time.Time) {
	backlog := &t.lockPeer(nodeID).fetches[lane]
	defer t.mutex.Unlock()
	backlog.callCount++
	if backlog.callCount == 1 {
		backlog.startedAt, backlog.silentSince = now, now
	}
}

// FinishFetch records the answer to a call, or its failure.
func (t *Tracker) FinishFetch(nodeID uint32, lane rpc.Lane, startedAt, now time.Time) {
	backlog := &t.lockPeer(nodeID).fetches[lane]
	defer t.mutex.Unlock()
	backlog.callCount, backlog.silentSince = backlog.callCount-1, now
	if startedAt.After(backlog.startedAt) {
		backlog.startedAt = startedAt
	}
}

// HasOverdueFetch reports whether a call has been unanswered for longer than delay.
func (t *Tracker) HasOverdueFetch(nodeID uint32, lane rpc.Lane, delay time.Duration, now time.Time) bool {
	backlog := &t.lockPeer(nodeID).fetches[lane]
	defer t.mutex.Unlock()
	return backlog.callCount > 0 && now.Sub(backlog.startedAt) > delay
}

// IsSilent reports whether a connection has calls, and has answered none for silenceTimeout.
func (t *Tracker) IsSilent(nodeID uint32, lane rpc.Lane, now time.Time) bool {
	backlog := &t.lockPeer(nodeID).fetches[lane]
	defer t.mutex.Unlock()
	return backlog.callCount > 0 && now.Sub(backlog.silentSince) > silenceTimeout
}
