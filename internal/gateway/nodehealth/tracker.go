// Package nodehealth lets a gateway avoid slow nodes.
package nodehealth

import (
	"sync"
	"time"
)

// A slow node is tried again after this long, by one request.
const slowNodeRetryInterval = 250 * time.Millisecond

// Tracker remembers which nodes failed or were slow just now, seconds before the map can say so.
// It only steers requests; no guarantee depends on it.
type Tracker struct {
	mutex    sync.RWMutex
	retryAts map[uint32]time.Time
}

// NewTracker returns a Tracker in which no node is slow.
func NewTracker() *Tracker { return &Tracker{retryAts: map[uint32]time.Time{}} }

// IsSlow reports whether the node's last recorded answer was late or a failure.
func (h *Tracker) IsSlow(nodeID uint32) bool {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	_, isSlow := h.retryAts[nodeID]
	return isSlow
}

// Record notes whether a node answered in time.
func (h *Tracker) Record(nodeID uint32, isHealthy bool) {
	if isHealthy != h.IsSlow(nodeID) {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if isHealthy {
		delete(h.retryAts, nodeID)
	} else {
		h.retryAts[nodeID] = time.Now().Add(slowNodeRetryInterval)
	}
}

// TakeProbe reports whether the caller should send a slow node a request that nothing waits for.
func (h *Tracker) TakeProbe(nodeID uint32) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now := time.Now()
	if retryAt, isSlow := h.retryAts[nodeID]; !isSlow || now.Before(retryAt) {
		return false
	}
	h.retryAts[nodeID] = now.Add(slowNodeRetryInterval)
	return true
}
