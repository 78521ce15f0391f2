package socket

import (
	"crypto/tls"
	"errors"
	"net"
	"syscall"
	"time"

	"github.com/corvane/certkv/internal/platform/eventloop"
)

// ioMode is what the TLS library may do to complete a call.
type ioMode int

const (
	useBufferOnly ioMode = iota
	useSocket
	waitForSocket
	waitThenBuffer // only for writes
)

// secureLayer is the TLS state of a PolledConn. After the handshake, crypto/tls resumes a read that failed
// with EAGAIN, so a connection needs no goroutine while it is idle.
type secureLayer struct {
	tls *tls.Conn
	transport
	// mayHaveInput is set if tls may have buffered input, for which the socket gives no event.
	mayHaveInput bool
}

func newSecureLayer(connection *PolledConn, config *tls.Config) *secureLayer {
	s := &secureLayer{transport: transport{connection: connection}, mayHaveInput: true}
	s.tls = tls.Server(&s.transport, config)
	return s
}

// runHandshake releases or closes the connection, which the caller owns.
func (s *secureLayer) runHandshake(task *eventloop.Task) {
	s.connection.Task = task
	s.mode, s.deadline = waitForSocket, s.connection.idleDeadline
	s.slot.slots = s.connection.poller.handshakeSlots
	task.Detach()
	err := s.tls.Handshake()
	s.slot.release()
	if s.slot.slots = nil; err != nil {
		s.connection.Close()
	} else {
		s.connection.Release(s.deadline)
	}
}

// read gets one record in mode, and then those that have arrived with it.
func (s *secureLayer) read(destination []byte, mode ioMode, deadline time.Time) (total int, err error) {
	s.deadline = deadline
	for s.mode = mode; err == nil && total < len(destination); s.mode = useBufferOnly {
		var count int
		count, err = s.tls.Read(destination[total:])
		total += count
	}
	s.mayHaveInput = !errors.Is(err, syscall.EAGAIN)
	if total > 0 {
		return total, nil // the next read repeats a permanent error
	}
	return 0, ignoreWouldBlock(err)
}

func (s *secureLayer) write(data []byte) (int, error) {
	s.mode, s.deadline = waitForSocket, time.Time{}
	return s.tls.Write(data)
}

// notifyClose sends the alert that ends the output, if the socket has room for it.
func (s *secureLayer) notifyClose() {
	s.mode = useSocket
	_ = s.tls.CloseWrite()
}

// transport is the net.Conn below the TLS library. Its deadline and its closing belong to the PolledConn.
type transport struct {
	connection *PolledConn
	mode       ioMode
	deadline   time.Time
	slot       handshakeSlot
	unsent     []byte     // the rest of a record whose write has timed out
	split      *SplitConn // unless nil, takes all output
}

func (t *transport) Read(destination []byte) (count int, err error) {
	if t.mode == waitForSocket {
		t.slot.release()
		if count, err = t.connection.readSocket(destination, t.deadline); err != nil {
			return count, err
		}
		if err := t.slot.acquire(t.deadline); err != nil {
			return 0, err
		}
		return count, nil
	}
	if t.mode == useSocket {
		count, err = t.connection.tryReadSocket(destination)
	}
	if count == 0 && err == nil {
		err = syscall.EAGAIN
	}
	return count, err
}

// Write fails if the socket is full and mode forbids waiting. Only alerts and key updates are written in such a mode.
func (t *transport) Write(data []byte) (int, error) {
	if t.split != nil {
		return t.split.addRecords(data)
	}
	if t.mode == waitThenBuffer {
		return t.writeOrBuffer(data)
	}
	if t.mode == waitForSocket {
		t.deadline = t.deadline.Add(t.slot.recordAnswer()) // A handshake's costly steps each follow a read.
		return t.connection.writeSocket(data, t.deadline)
	}
	count, err := t.connection.tryWriteSocket(data)
	if count < len(data) && err == nil {
		err = syscall.ENOBUFS
	}
	return count, err
}

func (*transport) Close() error                     { return nil }
func (*transport) LocalAddr() net.Addr              { return nil }
func (*transport) RemoteAddr() net.Addr             { return nil }
func (*transport) SetDeadline(time.Time) error      { return nil }
func (*transport) SetReadDeadline(time.Time) error  { return nil }
func (*transport) SetWriteDeadline(time.Time) error { return nil }
