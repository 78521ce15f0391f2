package socket

import (
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/corvane/certkv/internal/platform/buffer"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

const (
	// splitUnsentBytes bounds what the kernel sends ahead of the next write.
	splitUnsentBytes = 128 << 10
	// The records of maxPlaintextBytes are written together.
	maxPlaintextBytes = 256 << 10
	// maxRecordBufferBytes bounds the replies to a peer that asks for new keys and reads nothing.
	maxRecordBufferBytes = maxPlaintextBytes + 64<<10
)

// SplitConn is a PolledConn that one task reads while another writes. A read never waits, not even for a write: the
// TLS library, whose reads take its lock of the output, only writes to memory.
type SplitConn struct {
	connection *PolledConn

	recordsMutex sync.Mutex
	records      []byte // encrypted and not written; from buffer.Get
}

// Split makes the owner the reader, which is woken whenever input arrives. The connection is never released again.
func (c *PolledConn) Split() *SplitConn {
	s := &SplitConn{connection: c}
	if c.secure != nil {
		c.secure.split = s
	}
	_ = unix.SetsockoptInt(c.descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, splitUnsentBytes) // A write reports a bad socket.
	c.poller.mutex.Lock()
	defer c.poller.mutex.Unlock()
	c.splitReader = c.Task
	c.state.Store(stateMayHaveInput)
	_ = c.watchEvents(inputEvents) // fails only after the loop has closed
	return s
}

// MayHaveInput reports whether the reader has to call TryRead.
func (s *SplitConn) MayHaveInput() bool {
	c := s.connection
	return c.state.Load() == stateMayHaveInput || c.secure != nil && c.secure.mayHaveInput
}

// TryRead is that of a PolledConn. It also returns a time before the arrival of the bytes in the socket.
func (s *SplitConn) TryRead(destination []byte) (count int, arrivalTime time.Time, err error) {
	c := s.connection
	count, err = c.TryRead(destination)
	arrivalTime, c.age.maxWait = c.GetArrivalTime(), 0
	return count, arrivalTime, err
}

// Write writes all of data in the task writer, and reports whether it had to wait for the peer.
func (s *SplitConn) Write(writer *eventloop.Task, data []byte) (hasWaited bool, err error) {
	c := s.connection
	c.Task = writer
	if c.secure != nil {
		err = s.writeRecords(data)
	} else if len(data) > 0 {
		_, err = c.writeSocket(data, time.Time{})
	}
	// While the Go runtime watches the socket, each arrival of input wakes a thread.
	hasWaited = c.file != nil
	c.closeFile()
	return hasWaited, err
}

func (s *SplitConn) writeRecords(data []byte) error {
	for plaintext := range slices.Chunk(data, maxPlaintextBytes) {
		if _, err := s.connection.secure.tls.Write(plaintext); err != nil {
			return err
		}
		s.recordsMutex.Lock()
		records := s.records
		s.records = nil
		s.recordsMutex.Unlock()
		_, err := s.connection.writeSocket(records, time.Time{})
		if buffer.Put(records); err != nil {
			return err
		}
	}
	return nil
}

func (s *SplitConn) addRecords(data []byte) (int, error) {
	s.recordsMutex.Lock()
	defer s.recordsMutex.Unlock()
	size := len(s.records) + len(data)
	if size > maxRecordBufferBytes {
		return 0, syscall.ENOBUFS
	}
	if previous := s.records; size > cap(previous) {
		s.records = buffer.GetCopy(previous, min(4*size, maxRecordBufferBytes))
		buffer.Put(previous)
	}
	s.records = append(s.records, data...)
	return len(data), nil
}

// Abort fails the write in progress and all later ones. Any task may call it before Join.
func (s *SplitConn) Abort() { _ = unix.Shutdown(s.connection.descriptor, unix.SHUT_RDWR) }

// Join makes the reader the only owner again, once the writer has ended. It may then only close the connection.
func (s *SplitConn) Join() {
	c := s.connection
	if c.secure != nil {
		c.secure.split = nil
	}
	c.poller.mutex.Lock()
	defer c.poller.mutex.Unlock()
	c.Task, c.splitReader = c.splitReader, nil
}

// Drain is that of the PolledConn, and follows Join.
func (s *SplitConn) Drain(isStopping func() bool) { s.connection.Drain(isStopping) }

// Close is that of the PolledConn, and follows Join.
func (s *SplitConn) Close() { s.connection.Close() }
