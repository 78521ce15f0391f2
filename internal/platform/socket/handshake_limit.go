package socket

import (
	"container/list"
	"os"
	"runtime"
	"sync"
	"time"
)

// handshakeSlots limits the TLS handshakes that compute at once. Each needs no token, and takes up to milliseconds.
// Answered handshakes go first, and then the newest. In arrival order, a backlog would leave each too little time to finish.
type handshakeSlots struct {
	mutex     sync.Mutex
	freeCount int
	// The waiters are channels that a grant closes.
	answeredWaiters, newWaiters list.List
}

// newHandshakeSlots returns a slot for half of the cores.
func newHandshakeSlots() *handshakeSlots {
	return &handshakeSlots{freeCount: max(runtime.GOMAXPROCS(0)/2, 1)}
}

// acquire reports false if deadline passes first.
func (s *handshakeSlots) acquire(isAnswered bool, deadline time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.freeCount > 0 {
		s.freeCount--
		return true
	}
	granted, waiters := make(chan struct{}), &s.newWaiters
	if isAnswered {
		waiters = &s.answeredWaiters
	}
	waiter := waiters.PushBack(granted)
	s.mutex.Unlock()
	select {
	case <-granted:
	case <-time.After(time.Until(deadline)):
	}
	s.mutex.Lock()
	select {
	case <-granted:
		return true
	default:
		waiters.Remove(waiter)
		return false
	}
}

// CountWaitingHandshakes returns the number of TLS handshakes that wait for their first slot.
func (p *Poller) CountWaitingHandshakes() int {
	p.handshakeSlots.mutex.Lock()
	defer p.handshakeSlots.mutex.Unlock()
	return p.handshakeSlots.newWaiters.Len()
}

func (s *handshakeSlots) release() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.answeredWaiters.Len() > 0:
		close(s.answeredWaiters.Remove(s.answeredWaiters.Front()).(chan struct{}))
	case s.newWaiters.Len() > 0:
		close(s.newWaiters.Remove(s.newWaiters.Back()).(chan struct{}))
	default:
		s.freeCount++
	}
}

// handshakeSlot is held by a handshake while it computes, and not while it waits for its peer.
type handshakeSlot struct {
	slots      *handshakeSlots // nil after the handshake
	isHeld     bool
	isAnswered bool
	waitTime   time.Duration
}

// acquire blocks until deadline at most.
func (s *handshakeSlot) acquire(deadline time.Time) error {
	if s.slots == nil {
		return nil
	}
	start := time.Now()
	s.isHeld = s.slots.acquire(s.isAnswered, deadline)
	if s.waitTime += time.Since(start); !s.isHeld {
		return os.ErrDeadlineExceeded
	}
	return nil
}

// recordAnswer precedes a write. At the first, it returns how long the handshake has waited, which is not the peer's delay.
func (s *handshakeSlot) recordAnswer() time.Duration {
	if s.release(); s.slots == nil || s.isAnswered {
		return 0
	}
	s.isAnswered = true
	return s.waitTime
}

func (s *handshakeSlot) release() {
	if s.isHeld {
		s.isHeld = false
		s.slots.release()
	}
}
