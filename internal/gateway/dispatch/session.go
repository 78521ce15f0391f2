package dispatch

import (
	"io"
	"net"
	"time"

	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/socket"
)

// session presents a queue of requests from different connections to the server as one keep-alive
// connection. The server sends each response before it reads the next request, and at that read the
// session moves on. Before anything waits, another goroutine takes over the rest of the queue.
type session struct {
	dispatcher *Dispatcher
	queue      []*gateway.Prefetch
	// detachQueue is s.startQueue, bound once.
	detachQueue func()

	current           *request
	connection        *socket.PolledConn // nil after the last request
	input             []byte
	prefetch          *gateway.Prefetch
	isCharged         bool
	isBetweenRequests bool
	mustDrain         bool

	readDeadline, writeDeadline time.Time
}

func (d *Dispatcher) serveRequests(queue []*gateway.Prefetch) {
	s := &session{dispatcher: d, queue: queue}
	s.detachQueue = s.startQueue
	// The server returns early if a request closes its connection.
	for s.advance() {
		if err := d.server.ServeConn(s); err != nil {
			d.gateway.Logger.Debug("connection failed", "error", err)
		}
	}
}

func (s *session) advance() bool {
	if s.current != nil {
		s.current.ReleaseMemory()
	}
	if len(s.queue) == 0 {
		return false
	}
	next := s.queue[0].Request.(*request)
	s.current = next
	s.queue, s.connection, s.input, s.prefetch, s.mustDrain = s.queue[1:], next.connection, next.input, nil, false
	s.isCharged = next.isCharged
	if next.isPrefetched {
		s.dispatcher.gateway.ReleasePrefetch(&next.Prefetch)
	}
	if next.isPrefetched || next.Put != nil {
		next.BeforeWaiting, s.prefetch = s.detachQueue, &next.Prefetch
	}
	return true
}

func (s *session) startQueue() {
	if len(s.queue) > 0 {
		go s.dispatcher.serveRequests(s.queue)
		s.queue = nil
	}
}

// TakePrefetch implements httpio.Connection.
func (s *session) TakePrefetch() *gateway.Prefetch {
	prefetch := s.prefetch
	s.prefetch = nil
	return prefetch
}

// TakeEarlyPut implements httpio.Connection.
func (s *session) TakeEarlyPut() *gateway.EarlyPut {
	if s.prefetch == nil || s.prefetch.Put == nil {
		return nil
	}
	return s.TakePrefetch().Put
}

// TakeCharge implements httpio.Connection.
func (s *session) TakeCharge() bool {
	isCharged := s.isCharged
	s.isCharged = false
	return isCharged
}

// GetArrivalTime implements httpio.Connection.
func (s *session) GetArrivalTime() time.Time { return s.connection.GetArrivalTime() }

// DrainOnClose implements httpio.Connection.
func (s *session) DrainOnClose() { s.mustDrain = true }

func (s *session) Read(destination []byte) (int, error) {
	if s.isBetweenRequests && len(s.input) == 0 && s.connection != nil {
		s.connection.Release(s.readDeadline) // which the server has just set to its idle timeout
		s.connection = nil
		s.advance()
	}
	switch {
	case s.connection == nil:
		return 0, io.EOF
	case len(s.input) > 0:
		count := copy(destination, s.input)
		s.input = s.input[count:]
		return count, nil
	}
	s.startQueue()
	s.prefetch = nil // it may predate the bytes that follow
	return s.connection.Read(destination, s.readDeadline)
}

func (s *session) Write(data []byte) (int, error) {
	if s.connection == nil || len(data) == 0 {
		return len(data), nil
	}
	return s.connection.Write(data, s.writeDeadline, s.detachQueue)
}

func (s *session) Close() error {
	if s.connection == nil {
		return nil
	}
	if s.mustDrain {
		s.startQueue()
		s.connection.Drain()
	}
	s.connection.Close()
	s.connection = nil
	return nil
}

func (s *session) SetDeadline(deadline time.Time) error {
	s.readDeadline, s.writeDeadline = deadline, deadline
	return nil
}

func (s *session) SetReadDeadline(deadline time.Time) error {
	s.readDeadline = deadline
	return nil
}

func (s *session) SetWriteDeadline(deadline time.Time) error {
	s.writeDeadline = deadline
	return nil
}

func (*session) LocalAddr() net.Addr  { return nil }
func (*session) RemoteAddr() net.Addr { return nil }
