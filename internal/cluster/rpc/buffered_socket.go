package rpc

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/platform/eventloop"
	"github.com/corvane/certkv/internal/platform/socket"
)

type socketBuffer [socketBufferSize]byte

var socketBuffers = sync.Pool{New: func() any { return new(socketBuffer) }}

// pendingBytes holds a pooled buffer only while data is not empty, so that an idle connection is small.
type pendingBytes struct {
	buffer *socketBuffer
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
		socketBuffers.Put(p.buffer)
		*p = pendingBytes{}
	}
}

// bufferedSocket sits below TLS, which would otherwise make a system call for every 16 KiB record.
// The handshake uses Conn. After moveToLoop, Write only buffers, so that encrypting never blocks.
type bufferedSocket struct {
	net.Conn
	duplex   atomic.Pointer[socket.DuplexConn]
	isClosed atomic.Bool
	readAt   atomic.Int64 // the eventloop.Instant of the last input
	input    pendingBytes
	sending  pendingBytes // belongs to the caller of flushOutput

	outputMutex sync.Mutex // TLS writes alerts from its reader
	output      pendingBytes
}

// moveToLoop makes reader the only caller of Read.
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

func (s *bufferedSocket) Read(destination []byte) (int, error) {
	duplex := s.duplex.Load()
	if duplex == nil {
		return s.Conn.Read(destination)
	}
	var count int
	var err error
	if len(s.input.data) == 0 {
		duplex.WaitForInput()
		s.input.acquireBuffer()
		count, err = duplex.Read(s.input.buffer[:])
		s.input.data = s.input.buffer[:count]
		s.readAt.Store(eventloop.GetInstant())
	}
	count = copy(destination, s.input.data)
	s.input.discardBytes(count)
	return count, err
}

func (s *bufferedSocket) Write(data []byte) (int, error) {
	if s.duplex.Load() == nil {
		return s.Conn.Write(data)
	}
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	s.output.acquireBuffer()
	s.output.data = append(s.output.data, data...)
	return len(data), nil
}

// flushOutput passes the buffered output to write, and reports whether that took all of it.
func (s *bufferedSocket) flushOutput(write func(*socket.DuplexConn, []byte) (int, error)) (isFlushed bool) {
	for {
		if len(s.sending.data) == 0 {
			s.outputMutex.Lock()
			s.sending, s.output = s.output, s.sending
			s.outputMutex.Unlock()
		}
		if len(s.sending.data) == 0 {
			return true
		}
		count, _ := write(s.duplex.Load(), s.sending.data) // A failed write is short.
		if s.sending.discardBytes(count); len(s.sending.data) > 0 {
			return false
		}
	}
}
