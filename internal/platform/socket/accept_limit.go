package socket

import (
	"errors"
	"net"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/corvane/certkv/internal/platform/eventloop"
)

const (
	deferralInterval = 10 * time.Millisecond
	// At most this many connections per second and core leave the kernel's queue while some are deferred.
	maxRatePerCore = 10_000
	// The connections whose clients have left are closed this often.
	hangupCheckInterval = 100 * time.Millisecond
	// After maxDeferral, a connection is passed on at any load, so that its request is answered in time,
	// and an upgrade to a stream does not time out.
	maxDeferral = 2500 * time.Millisecond
	// minDeferredLimit is covered by reservedDescriptorCount.
	minDeferredLimit = 128
	peekBytes        = 1024
)

// AcceptLimit configures a LimitedAcceptor.
type AcceptLimit struct {
	// GetRate returns the connections per second and core that may be passed on, or 0 without a limit.
	GetRate func() int
	// CountSpare returns how many more connections the process can hold.
	CountSpare func() int
	// Classify returns the class of a connection whose input starts with prefix, which may be empty.
	Classify func(prefix []byte) uint64
	// MayThrottle is set if no input shows a connection's class. See throttle.
	MayThrottle bool
}

// LimitedAcceptor defers new connections during an overload. Their requests stay unread, so one whose client times
// out costs only an accept and a close. Classes take turns, each with its newest connection. Leaving the connections in the
// kernel's queue would cost even less, but would also lock out health checks and the tenants that cause no load.
type LimitedAcceptor struct {
	acceptor  *Acceptor
	limit     AcceptLimit
	coreCount int

	classes                map[uint64]*deferredClass
	turns                  []*deferredClass
	deferredCount          int
	ready                  []deferredConn
	throttle               throttle
	intervalStart, sweptAt time.Time
	intervalLength         time.Duration // of the previous one, which a busy process prolongs
	isClosed               bool
}

type deferredClass struct {
	id          uint64
	connections []deferredConn // by acceptedAt
}

// deferredConn is only a descriptor, because most are closed unread, and a net.Conn costs ten system calls.
type deferredConn struct {
	descriptor  int
	queuedSince eventloop.Instant
	acceptedAt  time.Time
}

// NewLimitedAcceptor takes a listener of Listen. One goroutine may use the result.
func NewLimitedAcceptor(bound net.Listener, limit AcceptLimit) *LimitedAcceptor {
	return &LimitedAcceptor{acceptor: NewAcceptor(bound), limit: limit, coreCount: runtime.GOMAXPROCS(0), classes: map[uint64]*deferredClass{}}
}

// Accept waits for the next connection. It reports a closed listener only after all deferred connections.
func (a *LimitedAcceptor) Accept() (net.Conn, error) {
	for len(a.ready) == 0 {
		if a.deferredCount == 0 && (a.isClosed || !a.throttle.isActive && a.limit.GetRate() == 0) {
			return a.acceptor.Accept()
		}
		if err := a.runInterval(); err != nil {
			return nil, err
		}
	}
	next := a.ready[0]
	a.ready = a.ready[1:]
	return a.acceptor.listener.adoptDescriptor(next.descriptor, next.queuedSince)
}

// runInterval classifies connections at its end, by when a client has sent its request.
func (a *LimitedAcceptor) runInterval() error {
	now := time.Now()
	a.intervalLength = min(max(now.Sub(a.intervalStart), deferralInterval), hangupCheckInterval)
	a.intervalStart = now
	accepted, err := a.acceptQueued()
	time.Sleep(time.Until(now.Add(deferralInterval)))
	a.classifyConnections(accepted)
	if now.Sub(a.sweptAt) >= hangupCheckInterval {
		a.sweptAt = now
		a.sweepClasses(now)
		a.updateThrottle(now)
	}
	if rate := a.limit.GetRate(); rate > 0 && !a.isClosed {
		a.passNewest(a.countPerInterval(rate))
	} else {
		a.passNewest(len(accepted) + a.countPerInterval(maxRatePerCore))
	}
	return err
}

func (a *LimitedAcceptor) countPerInterval(ratePerCore int) int {
	return max(int(float64(ratePerCore*a.coreCount)*a.intervalLength.Seconds()), 1)
}

// acceptQueued takes only the connections that are queued already, so that no arrival wakes a thread.
func (a *LimitedAcceptor) acceptQueued() (accepted []deferredConn, err error) {
	spareCount := max(a.limit.CountSpare(), minDeferredLimit) - a.deferredCount
	acceptor, now := a.acceptor, time.Now()
	if acceptor.pendingCount <= 0 {
		acceptor.countPending()
	}
	count := min(spareCount, a.limitAccepts(acceptor.listener.countQueued()))
	a.isClosed = !acceptor.listener.useDescriptor(func(listening int) {
		for range count {
			if acceptor.pendingCount <= 0 {
				acceptor.countPending()
			}
			var descriptor int
			if descriptor, _, err = unix.Accept4(listening, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC); err != nil {
				return
			}
			accepted = append(accepted, deferredConn{descriptor, acceptor.pendingSince, now})
			acceptor.pendingCount--
		}
	})
	if err != nil && !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.ECONNABORTED) {
		return accepted, os.NewSyscallError("accept4", err)
	}
	return accepted, nil
}

func (a *LimitedAcceptor) classifyConnections(accepted []deferredConn) {
	prefix := make([]byte, peekBytes)
	for _, connection := range accepted {
		count, _, _ := unix.Recvfrom(connection.descriptor, prefix, unix.MSG_PEEK) // -1 without input
		a.addToClass(a.limit.Classify(prefix[:max(count, 0)]), connection)
	}
}

func (a *LimitedAcceptor) addToClass(id uint64, connection deferredConn) {
	class := a.classes[id]
	if class == nil {
		class = &deferredClass{id: id}
		a.classes[id], a.turns = class, append(a.turns, class)
	}
	class.connections = append(class.connections, connection)
	a.deferredCount++
}

func (a *LimitedAcceptor) passNewest(count int) {
	for ; count > 0 && len(a.turns) > 0; count-- {
		class := a.turns[0]
		lastIndex := len(class.connections) - 1
		a.ready = append(a.ready, class.connections[lastIndex])
		a.throttle.passedCount++
		class.connections, a.turns = slices.Delete(class.connections, lastIndex, lastIndex+1), a.turns[1:]
		if a.deferredCount--; lastIndex > 0 {
			a.turns = append(a.turns, class)
		} else {
			delete(a.classes, class.id)
		}
	}
}

// sweepClasses closes the connections whose peers have sent a FIN, and passes on those that have waited for maxDeferral.
func (a *LimitedAcceptor) sweepClasses(now time.Time) {
	for _, class := range a.turns {
		events := make([]unix.PollFd, len(class.connections))
		for index, connection := range class.connections {
			events[index] = unix.PollFd{Fd: int32(connection.descriptor), Events: unix.POLLRDHUP}
		}
		_, _ = unix.Poll(events, 0) // After a failure, the next sweep finds them.
		var retained []deferredConn
		for index, connection := range class.connections {
			switch age := now.Sub(connection.acceptedAt); {
			case events[index].Revents != 0 && age >= hangupCheckInterval:
				_ = unix.Close(connection.descriptor)
				a.throttle.abandonedCount++
			case age >= maxDeferral:
				a.ready = append(a.ready, connection)
			default:
				retained = append(retained, connection)
			}
		}
		a.deferredCount -= len(class.connections) - len(retained)
		if class.connections = retained; len(retained) == 0 {
			delete(a.classes, class.id)
		}
	}
	a.turns = slices.DeleteFunc(a.turns, func(class *deferredClass) bool { return len(class.connections) == 0 })
}
