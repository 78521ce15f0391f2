package socket

import (
	"crypto/tls"
	"errors"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/corvane/certkv/internal/platform/eventloop"
)

const inputEvents = unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET

// Poller keeps idle connections on an event loop, where they need neither a goroutine nor a buffer.
type Poller struct {
	loop      *eventloop.Loop
	tlsConfig *tls.Config
	serve     func(*PolledConn)
	// waitingCount is the number of connections with isWaiting, and grantedCount of those with hasDescriptors.
	waitingCount, grantedCount atomic.Int64
	getDescriptorCount         func() int
	shortages                  chan struct{}
	handshakeSlots             *handshakeSlots

	mutex        sync.Mutex
	connections  map[*PolledConn]struct{}
	evictedCount int // of connections
}

// NewPoller returns an empty Poller. Unless tlsConfig is nil, its connections are TLS servers. An idle connection
// that has input is passed to serve, in a task that owns it until it calls Release or Close.
func NewPoller(loop *eventloop.Loop, tlsConfig *tls.Config, serve func(*PolledConn)) *Poller {
	var idleCheck *eventloop.Timer
	idleCheck = loop.NewTimer(func() { idleCheck.Set(time.Now().Add(idleCheckInterval)) })
	idleCheck.Set(time.Now())
	return &Poller{
		loop: loop, tlsConfig: tlsConfig, serve: serve, connections: map[*PolledConn]struct{}{},
		getDescriptorCount: getUnreservedDescriptorCount, shortages: make(chan struct{}, 1), handshakeSlots: newHandshakeSlots(),
	}
}

// Add takes over a connection from Listen, which is closed if it sends nothing before idleDeadline.
func (p *Poller) Add(accepted net.Conn, idleDeadline time.Time) error {
	defer accepted.Close() // which removes the socket from the runtime's poller
	connection := &PolledConn{poller: p, ReadyAt: time.Now(), idleDeadline: idleDeadline, stallTimeout: accepted.(*Conn).stallTimeout}
	connection.serve = func(task *eventloop.Task) {
		connection.Task = task
		p.serve(connection)
	}
	var duplicateErr error
	err := accepted.(*Conn).raw.Control(func(descriptor uintptr) {
		connection.descriptor, duplicateErr = duplicateDescriptor(int(descriptor))
	})
	if err := errors.Join(err, duplicateErr); err != nil {
		return err
	}
	if p.tlsConfig != nil {
		connection.secure = newSecureLayer(connection, p.tlsConfig)
		connection.state.Store(stateOwned) // by the handshake
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := connection.watchEvents(inputEvents); err != nil {
		return errors.Join(err, unix.Close(connection.descriptor))
	}
	p.connections[connection] = struct{}{}
	if hasUnreadInput(connection.descriptor) {
		connection.age.reportedSince.Store(accepted.(*Conn).queuedSince)
	}
	if connection.secure != nil {
		p.loop.Go(connection.secure.runHandshake)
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
	for connection := range p.connections {
		if connection.state.Load() != stateIdle {
			return true
		}
	}
	return false
}

// HandleEvents implements eventloop.Watcher.
func (c *PolledConn) HandleEvents(events uint32) {
	p := c.poller
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// An owner may have read the event's input already. Its time must not pass to what arrives after the client's next pause.
	if c.age.reportedSince.CompareAndSwap(0, p.loop.GetPolledAt()) && c.state.Load() != stateIdle && !hasUnreadInput(c.descriptor) {
		c.age.reportedSince.Store(0)
	}
	if events&unix.EPOLLRDHUP != 0 {
		c.reportHangup()
	}
	if c.state.Swap(stateMayHaveInput) == stateIdle {
		if events == unix.EPOLLIN { // a hangup behind the input gives no further event
			c.state.Store(stateOwned)
		}
		c.ReadyAt = time.Now()
		p.loop.Go(c.serve)
	} else if c.splitReader != nil {
		c.splitReader.Wake()
	}
}

// CloseIdle closes the idle connections whose idle deadline is before limit, unless they have unreported input.
func (p *Poller) CloseIdle(limit time.Time) {
	p.mutex.Lock()
	expired := slices.DeleteFunc(slices.Collect(maps.Keys(p.connections)), func(connection *PolledConn) bool {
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
