package gateway

import (
	"sync"
	"time"
)

// A slow node is tried again after this long, by one request.
const slowNodeRetryInterval = 250 * time.Millisecond

// nodeHealth remembers which nodes failed or were slow just now, seconds before the map can say so.
// It only steers requests; no guarantee depends on it.
type nodeHealth struct {
	mutex    sync.RWMutex
	retryAts map[uint32]time.Time
}

func newNodeHealth() *nodeHealth { return &nodeHealth{retryAts: map[uint32]time.Time{}} }

func (h *nodeHealth) isSlow(nodeID uint32) bool {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	_, isSlow := h.retryAts[nodeID]
	return isSlow
}

// record notes whether a node answered in time.
func (h *nodeHealth) record(nodeID uint32, isHealthy bool) {
	if isHealthy != h.isSlow(nodeID) {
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

// takeProbe reports whether the caller should send a slow node a request that nothing waits for.
func (h *nodeHealth) takeProbe(nodeID uint32) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now := time.Now()
	if retryAt, isSlow := h.retryAts[nodeID]; !isSlow || now.Before(retryAt) {
		return false
	}
	h.retryAts[nodeID] = now.Add(slowNodeRetryInterval)
	return true
}
