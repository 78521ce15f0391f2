package socket

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/corvane/certkv/internal/platform/eventloop"
)

// MaxLoopBytes is the most that a connection processes in one job of a loop.
const MaxLoopBytes = 128 << 10

// DuplexConn is a connection on an event loop, with one reading task and one writer at a time.
// Any goroutine may call Close and HasUnreadInput.
type DuplexConn struct {
	loop                         *eventloop.Loop
	reader                       *eventloop.Task
	mayHaveInput, hasHangupEvent atomic.Bool
	writable                     chan struct{}
	input, output                stream
	bytesSinceWait               int

	mutex      sync.RWMutex // shared by system calls, so that none uses a reassigned descriptor
	descriptor int          // -1 after Close
}

// NewDuplexConn takes over a connection from Listen or Dial. reader is a task of loop.
func NewDuplexConn(loop *eventloop.Loop, reader *eventloop.Task, connection net.Conn) (*DuplexConn, error) {
	defer connection.Close() // which removes the socket from the runtime's poller
	c := &DuplexConn{loop: loop, reader: reader, writable: make(chan struct{}, 1)}
	var duplicateErr error
	err := connection.(*Conn).raw.Control(func(descriptor uintptr) {
		c.descriptor, duplicateErr = duplicateDescriptor(int(descriptor))
	})
	if err := errors.Join(err, duplicateErr); err != nil {
		return nil, err
	}
	if err := loop.Watch(c.descriptor, inputEvents|unix.EPOLLOUT, c); err != nil {
		return nil, errors.Join(err, unix.Close(c.descriptor))
	}
	return c, nil
}

// HandleEvents implements eventloop.Watcher.
func (c *DuplexConn) HandleEvents(events uint32) {
	if events&^(unix.EPOLLIN|unix.EPOLLOUT) != 0 {
		c.hasHangupEvent.Store(true)
	}
	if events != unix.EPOLLOUT {
		c.mayHaveInput.Store(true)
		c.reader.Wake()
	}
	select {
	case c.writable <- struct{}{}:
	default:
	}
}

func (c *DuplexConn) tryTransfer(direction *stream, trap uintptr, data []byte) (int, error) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if c.descriptor < 0 {
		return 0, net.ErrClosed
	}
	count, err := direction.transferOnce(trap, c.descriptor, data)
	return count, ignoreWouldBlock(err)
}

// WaitForInput parks the reader until a read may succeed.
func (c *DuplexConn) WaitForInput() {
	if !c.mayHaveInput.Load() {
		c.bytesSinceWait, c.input = 0, stream{}
		c.reader.WaitUntil(time.Time{}, c.mayHaveInput.Load)
	}
}

// Read waits for input, and detaches the reader after MaxLoopBytes without a wait. destination is not empty.
func (c *DuplexConn) Read(destination []byte) (count int, err error) {
	for count == 0 && err == nil {
		c.WaitForInput()
		c.mayHaveInput.Store(false)
		count, err = c.tryTransfer(&c.input, syscall.SYS_RECVFROM, destination)
	}
	// A short read has emptied the socket, but a hangup behind the input gives no further event.
	if count == len(destination) || err != nil || c.hasHangupEvent.Load() {
		c.mayHaveInput.Store(true)
	}
	if c.bytesSinceWait += count; c.bytesSinceWait > MaxLoopBytes {
		c.reader.Detach()
	}
	return count, err
}

// TryWrite writes as much of data as the socket accepts without waiting. data is not empty.
func (c *DuplexConn) TryWrite(data []byte) (int, error) {
	return c.tryTransfer(&stream{}, syscall.SYS_SENDTO, data)
}

// Write blocks its goroutine until all of data is written.
func (c *DuplexConn) Write(data []byte) (total int, err error) {
	for total < len(data) {
		count, err := c.tryTransfer(&c.output, syscall.SYS_SENDTO, data[total:])
		if total += count; err != nil {
			return total, err
		} else if count == 0 {
			<-c.writable
		}
	}
	return total, nil
}

// HasUnreadInput reports whether the kernel holds bytes that Read has not taken.
func (c *DuplexConn) HasUnreadInput() bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return hasUnreadInput(c.descriptor)
}

// HasOutputInFlight reports whether an open connection has unsent bytes, or more unacknowledged segments than the one
// whose acknowledgement the peer may delay.
func (c *DuplexConn) HasOutputInFlight() bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	information, err := unix.GetsockoptTCPInfo(c.descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && !c.hasHangupEvent.Load() && (information.Notsent_bytes > 0 || information.Unacked > 1)
}

// Close fails the current and all later reads and writes.
func (c *DuplexConn) Close() {
	c.mutex.Lock()
	if c.descriptor >= 0 {
		c.loop.Unwatch(c.descriptor)
		_ = unix.Close(c.descriptor)
		c.descriptor = -1
	}
	c.mutex.Unlock()
	c.HandleEvents(unix.EPOLLHUP)
}
