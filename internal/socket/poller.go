package socket

import (
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxEventsPerPoll = 4096
	inputEvents      = unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET
)

// Poller watches idle connections in place of the Go runtime, which wakes a thread for every arrival.
// Input here wakes nobody until the caller asks for it, so the caller can take it in batches.
type Poller struct {
	tlsConfig *tls.Config
	epoll     int
	// gate is an epoll instance that the runtime watches. It forwards epoll's events only while Poll waits.
	gate    *os.File
	gateRaw syscall.RawConn
	events  []unix.EpollEvent
	// Input that arrived before polledAt has been reported to its connection's inputAge.
	polledAt atomic.Int64
	// A round is the polls that report all events that were pending at roundStartedAt.
	roundStartedAt  instant
	roundEventCount int

	mutex       sync.Mutex
	connections map[int32]*PolledConn
}

// NewPoller returns an empty Poller. Unless tlsConfig is nil, its connections are TLS servers.
func NewPoller(tlsConfig *tls.Config) (*Poller, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create epoll instance: %w", err)
	}
	gate, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err == nil {
		err = errors.Join(unix.SetNonblock(gate, true), unix.EpollCtl(gate, unix.EPOLL_CTL_ADD, epoll, &unix.EpollEvent{}))
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create epoll instance: %w", err), unix.Close(epoll))
	}
	p := &Poller{tlsConfig: tlsConfig, epoll: epoll, gate: os.NewFile(uintptr(gate), "epoll"), events: make([]unix.EpollEvent, maxEventsPerPoll), connections: map[int32]*PolledConn{}}
	p.polledAt.Store(getInstant())
	p.gateRaw, err = p.gate.SyscallConn()
	return p, errors.Join(err, p.gate.SetReadDeadline(time.Now().Add(idleCheckInterval)))
}

// Add takes over a connection from Listen, which is closed if it sends nothing before idleDeadline.
func (p *Poller) Add(accepted net.Conn, idleDeadline time.Time) error {
	defer accepted.Close() // which removes the socket from the runtime's poller
	connection := &PolledConn{poller: p}
	var duplicateErr error
	err := accepted.(*Conn).raw.Control(func(descriptor uintptr) {
		connection.descriptor, duplicateErr = duplicateDescriptor(int(descriptor))
	})
	if err := errors.Join(err, duplicateErr); err != nil {
		return err
	}
	connection.idleDeadline = idleDeadline
	if p.tlsConfig != nil {
		connection.secure = newSecureLayer(connection, p.tlsConfig)
		connection.state.Store(stateOwned) // by the handshake
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := connection.watchEvents(unix.EPOLL_CTL_ADD, inputEvents); err != nil {
		return errors.Join(err, unix.Close(connection.descriptor))
	}
	p.connections[int32(connection.descriptor)] = connection
	if hasUnreadInput(connection.descriptor) {
		connection.age.reportedSince.Store(accepted.(*Conn).queuedSince)
	}
	if connection.secure != nil {
		go connection.secure.runHandshake(idleDeadline)
	}
	return nil
}

func duplicateDescriptor(descriptor int) (int, error) {
	return unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
}

// Count returns the number of open connections.
func (p *Poller) Count() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.connections)
}

// IsAnyOwned reports whether some connection is not idle.
func (p *Poller) IsAnyOwned() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, connection := range p.connections {
		if connection.state.Load() != stateIdle {
			return true
		}
	}
	return false
}

// Poll appends the idle connections that have input to ready, after waiting for some if mustWait is set.
// The caller owns each
// until it calls Release or Close. One goroutine calls Poll, which fails after Interrupt.
func (p *Poller) Poll(ready []*PolledConn, mustWait bool) ([]*PolledConn, error) {
	for {
		count, startedAt, err := p.readEvents(mustWait)
		if startedAt != 0 {
			ready = p.reportEvents(ready, p.events[:count], startedAt)
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return ready, err
		}
		_ = p.gate.SetReadDeadline(time.Now().Add(idleCheckInterval)) // readEvents reports a closed gate
	}
}

// readEvents fills p.events, and returns the start of its last look at the epoll instance, or 0.
func (p *Poller) readEvents(mustWait bool) (count int, startedAt instant, err error) {
	isGateOpen := false
	setGate := func(gate uintptr, events uint32) {
		isGateOpen = events != 0
		_ = unix.EpollCtl(int(gate), unix.EPOLL_CTL_MOD, p.epoll, &unix.EpollEvent{Events: events}) // fails only for invalid arguments
	}
	err = p.gateRaw.Read(func(gate uintptr) bool {
		startedAt = getInstant()
		count, _ = unix.EpollWait(p.epoll, p.events, 0) // without a timeout it cannot be interrupted
		if count <= 0 && mustWait && !isGateOpen {
			// Opening the gate wakes nobody for input that arrived while it was closed, so look again.
			setGate(gate, unix.EPOLLIN)
			count, _ = unix.EpollWait(p.epoll, p.events, 0)
		}
		isDone := count > 0 || !mustWait
		if isDone && isGateOpen {
			setGate(gate, 0)
		}
		return isDone
	})
	return max(count, 0), startedAt, err
}

func (p *Poller) reportEvents(ready []*PolledConn, events []unix.EpollEvent, startedAt instant) []*PolledConn {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, event := range events {
		// An event of a descriptor that was closed and reused costs its new connection one empty read.
		connection := p.connections[event.Fd]
		if connection == nil {
			continue
		}
		connection.age.reportedSince.CompareAndSwap(0, p.polledAt.Load())
		if connection.state.Swap(stateMayHaveInput) == stateIdle {
			if event.Events == unix.EPOLLIN { // a hangup behind the input gives no further event
				connection.state.Store(stateOwned)
			}
			ready = append(ready, connection)
		}
	}
	p.advancePolledAt(len(events), startedAt)
	return ready
}

// CloseIdle closes the idle connections whose idle deadline is before limit, unless they have input that Poll has yet to report.
func (p *Poller) CloseIdle(limit time.Time) {
	p.mutex.Lock()
	expired := slices.DeleteFunc(slices.Collect(maps.Values(p.connections)), func(connection *PolledConn) bool {
		// Only holders of the mutex take an idle connection.
		return connection.state.Load() != stateIdle || !connection.idleDeadline.Before(limit) || !connection.state.CompareAndSwap(stateIdle, stateOwned)
	})
	p.mutex.Unlock()
	for _, connection := range expired {
		if !hasUnreadInput(connection.descriptor) {
			connection.Close()
			continue
		}
		connection.state.Store(stateMayHaveInput)
		connection.Release(connection.idleDeadline)
	}
}

// Interrupt ends Poll for good.
func (p *Poller) Interrupt() { _ = p.gate.Close() }

// Close frees the Poller, after Interrupt and once no connection is left.
func (p *Poller) Close() { _ = unix.Close(p.epoll) }
