package socket

import (
	"math"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// The throttle starts once this many clients have left between two sweeps, and more than were passed on.
	minAbandonedCount = 32
	// It ends once the kernel's queue has had room for throttleEndDelay.
	throttleEndDelay = time.Second
	// throttledQueueTime is how long a connection waits in the full queue.
	throttledQueueTime = 50 * time.Millisecond
	// throttledRatePerCore lets handshakes take about a twentieth of the cores.
	throttledRatePerCore = 100
)

// throttle makes the kernel ignore the SYNs of the connections that cannot be served. It is for TLS. A client that has
// connected computes its key shares, so clients that time out and dial again can exhaust their own CPUs, and lose the
// connections that they have. Deferring a connection gains nothing there, because its class is unknown.
//
// A client whose SYN is ignored waits a second or more, so a burst of clients that do not leave is never throttled.
type throttle struct {
	isActive                    bool
	fullAt                      time.Time // when the kernel's queue was last seen full
	passedCount, abandonedCount int       // since the last sweep
}

// updateThrottle follows each sweep.
func (a *LimitedAcceptor) updateThrottle(now time.Time) {
	t := &a.throttle
	switch {
	case !t.isActive && a.limit.MayThrottle && t.abandonedCount >= max(minAbandonedCount, t.passedCount):
		t.isActive, t.fullAt = true, now
		a.acceptor.listener.setQueueLength(a.getThrottledQueueLength())
	case t.isActive && now.Sub(t.fullAt) >= throttleEndDelay:
		t.isActive = false
		a.acceptor.listener.setQueueLength(math.MaxInt32)
	}
	t.passedCount, t.abandonedCount = 0, 0
}

func (a *LimitedAcceptor) getThrottledQueueLength() int {
	return int(float64(throttledRatePerCore*a.coreCount) * throttledQueueTime.Seconds())
}

// limitAccepts returns how many of the kernel's queuedCount connections may be accepted in this interval.
func (a *LimitedAcceptor) limitAccepts(queuedCount int) int {
	length := a.getThrottledQueueLength()
	if !a.throttle.isActive {
		return min(queuedCount, a.countPerInterval(maxRatePerCore))
	} else if queuedCount >= length {
		a.throttle.fullAt = a.intervalStart
	}
	// The connections that were queued before the throttle started would be accepted after their clients have left.
	return min(queuedCount, max(a.countPerInterval(throttledRatePerCore), queuedCount-2*length))
}

// setQueueLength is limited by net.core.somaxconn.
func (l listener) setQueueLength(length int) {
	l.useDescriptor(func(descriptor int) { _ = unix.Listen(descriptor, length) }) // It does not fail on a listener.
}
