package reconcile

import (
	"sync"
	"time"
)

// groupHealth lets only one call at a time wait for an unresponsive index group, so that the other
// passes go on pulling the remaining groups' references.
type groupHealth struct {
	mutex      sync.Mutex
	retryTimes map[uint32]time.Time // of the unresponsive groups
}

func (h *groupHealth) tryStartCall(groupID uint32, now time.Time, timeout time.Duration) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if retryTime, isUnresponsive := h.retryTimes[groupID]; isUnresponsive {
		if now.Before(retryTime) {
			return false
		}
		h.retryTimes[groupID] = now.Add(timeout)
	}
	return true
}

func (h *groupHealth) finishCall(groupID uint32, now time.Time, isUnresponsive bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !isUnresponsive {
		delete(h.retryTimes, groupID)
		return
	}
	if h.retryTimes == nil {
		h.retryTimes = map[uint32]time.Time{}
	}
	h.retryTimes[groupID] = now.Add(groupRetryDelay)
}
