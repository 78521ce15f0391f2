package socket

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"
)

// newHandshakeSlots limits TLS handshakes to half of the cores. Each needs no token, and computes for a millisecond.
func newHandshakeSlots() *semaphore.Weighted {
	return semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/2, 1)))
}

// handshakeSlot is held by a handshake while it computes, and not while it waits for its peer.
type handshakeSlot struct {
	slots  *semaphore.Weighted // nil after the handshake
	isHeld bool
}

// acquire blocks until deadline at most.
func (s *handshakeSlot) acquire(deadline time.Time) error {
	if s.slots == nil {
		return nil
	}
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	err := s.slots.Acquire(ctx, 1)
	s.isHeld = err == nil
	return err
}

func (s *handshakeSlot) release() {
	if s.isHeld {
		s.isHeld = false
		s.slots.Release(1)
	}
}
