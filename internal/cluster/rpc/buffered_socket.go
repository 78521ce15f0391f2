package rpc

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/platform/buffer"
	"github.com/corvane/certkv/internal/platform/eventloop"
	"github.com/corvane/certkv/internal/platform/socket"
)

type socketBuffer [socketBufferSize]byte

var socketBuffers = sync.Pool{New: func() any { return new(socketBuffer) }}

// pendingBytes holds a pooled buffer only while data is not empty, so that an idle connection is small.
type pendingBytes struct {
	buffer *socketBuffer // nil during the handshake
	data   []byte
}

func (p *pendingBytes) acquireBuffer() {
	if p.buffer == nil {
		p.buffer = socketBuffers.Get().(*socketBuffer)
		p.data = p.buffer[:0]
	}
}

func (p *pendingBytes) discardBytes(count int) {
	if p.data = p.data[count:]; len(p.data) == 0 {
		if p.buffer != nil {
			socketBuffers.Put(p.buffer)
		}
		*p = pendingBytes{}
	}
}

// bufferedSocket moves many TLS records with one system call. The handshake and the greetings use Conn, until moveToLoop.
type bufferedSocket struct {
	net.Conn
	duplex   atomic.Pointer[socket.DuplexConn]
	isClosed atomic.Bool
	readAt   atomic.Int64 // the eventloop.Instant of the last input
	input    pendingBytes // belongs to the reader
	output   pendingBytes // belongs to the writer
}

// moveToLoop makes reader the only caller of peekInput.
func (s *bufferedSocket) moveToLoop(loop *eventloop.Loop, reader *eventloop.Task) error {
	duplex, err := socket.NewDuplexConn(loop, reader, s.Conn)
	if err != nil {
		return err
	}
	if s.duplex.Store(duplex); s.isClosed.Load() {
		duplex.Close()
	}
	return nil
}

func (s *bufferedSocket) Close() error {
	s.isClosed.Store(true)
	if duplex := s.duplex.Load(); duplex != nil {
		duplex.Close()
		return nil
	}
	return s.Conn.Close()
}

func (s *bufferedSocket) hasUnreadInput() bool {
	duplex := s.duplex.Load()
	return duplex != nil && duplex.HasUnreadInput()
}

// getIdleDuration returns the time since the last input.
func (s *bufferedSocket) getIdleDuration() time.Duration {
	return time.Duration(eventloop.GetInstant() - s.readAt.Load())
}

// peekInput returns the next byteCount bytes, which stay in input. byteCount is at most the size of a record.
func (s *bufferedSocket) peekInput(byteCount int) ([]byte, error) {
	for len(s.input.data) < byteCount {
		if err := s.readInput(byteCount); err != nil {
			return nil, err
		}
	}
	return s.input.data[:byteCount], nil
}

// readInput reads no more than byteCount during the handshake, after which a relay takes the rest from Conn.
func (s *bufferedSocket) readInput(byteCount int) error {
	duplex := s.duplex.Load()
	if duplex == nil {
		missing := make([]byte, byteCount-len(s.input.data))
		_, err := io.ReadFull(s.Conn, missing)
		s.input.data = append(s.input.data, missing...)
		return err
	}
	var partialRecord []byte
	if len(s.input.data) > 0 {
		partialRecord = buffer.GetCopy(s.input.data, 0)
		s.input.discardBytes(len(partialRecord))
	}
	duplex.WaitForInput()
	s.input.acquireBuffer()
	start := copy(s.input.buffer[:], partialRecord)
	buffer.Put(partialRecord)
	count, err := duplex.Read(s.input.buffer[start:])
	s.input.data = s.input.buffer[:start+count]
	s.readAt.Store(eventloop.GetInstant())
	return err
}

// flushOutput passes the buffered output to write, and reports whether that took all of it.
func (s *bufferedSocket) flushOutput(write writeFunc) (isFlushed bool) {
	if len(s.output.data) > 0 {
		count, _ := write(s.duplex.Load(), s.output.data) // A failed write is short.
		s.output.discardBytes(count)
	}
	return len(s.output.data) == 0
}
