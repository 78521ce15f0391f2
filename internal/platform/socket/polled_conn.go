package socket

import (
	"cmp"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/corvane/certkv/internal/platform/eventloop"
)

// maxReadsPerJob ends a job of the event loop whose peer keeps the socket filled.
const maxReadsPerJob = 16

// The states of a PolledConn. The Poller is edge-triggered, so it must be told to look again at a
// connection that is released with input for which no further event will come.
const (
	stateIdle int32 = iota
	stateOwned
	stateMayHaveInput
)

// PolledConn is a connection of a Poller. Only its owner may call its methods.
type PolledConn struct {
	// Task is the owner. It is detached whenever it has to wait for the peer.
	Task *eventloop.Task
	// ReadyAt is when the loop found the input for which Task was started.
	ReadyAt time.Time

	serve        func(*eventloop.Task)
	poller       *Poller
	descriptor   int
	state        atomic.Int32
	idleDeadline time.Time
	stream       stream // of the writes
	inputStream  stream
	age          inputAge
	readCount    int // since the release
	// file is a duplicate that the Go runtime watches, from the owner's first wait until the release.
	file   *os.File
	secure *secureLayer // nil without TLS

	// The kernel closes the socket once the peer has accepted no bytes for the sum of these.
	stallTimeout, stallExtension time.Duration
	uncheckedByteCount           int // written since the last update of stallExtension

	tenantID       atomic.Uint64
	isEvicted      bool        // guarded by the Poller's mutex
	isWaiting      atomic.Bool // it has file, or waits for the descriptors
	hasDescriptors bool
	hasHangupEvent atomic.Bool
	hangupMutex    sync.Mutex
	hangupWaiter   eventloop.Waker
	splitReader    *eventloop.Task // of a SplitConn; changed under the Poller's mutex
}

func (c *PolledConn) watchEvents(events uint32) error {
	return c.poller.loop.WatchPaced(c.descriptor, events, c)
}

// TryRead reads without waiting, and returns 0 and nil if there is no input. destination is not empty.
func (c *PolledConn) TryRead(destination []byte) (int, error) {
	if c.secure != nil {
		return c.secure.read(destination, useSocket, time.Time{})
	}
	return c.tryReadSocket(destination)
}

func (c *PolledConn) tryReadSocket(destination []byte) (int, error) {
	isSplit := c.splitReader != nil
	if isSplit {
		c.state.Store(stateOwned)
	}
	since := c.age.beginRead(c.poller.loop.GetPolledAt())
	count, err := c.inputStream.transferOnce(syscall.SYS_RECVFROM, c.descriptor, destination)
	c.age.finishRead(since, count, len(destination), c.descriptor)
	// A hangup behind the input gives no further event.
	if count == len(destination) || isSplit && count > 0 && c.hasHangupEvent.Load() {
		c.state.Store(stateMayHaveInput)
	}
	return count, ignoreWouldBlock(err)
}

func (c *PolledConn) tryWriteSocket(data []byte) (int, error) {
	count, err := c.stream.transferOnce(syscall.SYS_SENDTO, c.descriptor, data)
	return count, ignoreWouldBlock(err)
}

func ignoreWouldBlock(err error) error {
	if errors.Is(err, syscall.EAGAIN) {
		return nil
	}
	return err
}

// Read waits for input until deadline.
func (c *PolledConn) Read(destination []byte, deadline time.Time) (int, error) {
	if c.secure != nil {
		return c.secure.read(destination, waitForSocket, deadline)
	}
	return c.readSocket(destination, deadline)
}

func (c *PolledConn) readSocket(destination []byte, deadline time.Time) (int, error) {
	if c.readCount++; c.readCount%maxReadsPerJob == 0 && !c.Task.IsDetached() {
		c.Task.Yield()
	}
	if count, err := c.tryReadSocket(destination); count > 0 || err != nil {
		return count, err
	}
	raw, err := c.prepareToWait(deadline)
	if err != nil {
		return 0, err
	}
	c.state.Store(stateMayHaveInput)
	var count int
	var readErr error
	err = raw.Read(func(uintptr) bool {
		count, readErr = c.tryReadSocket(destination)
		return count > 0 || readErr != nil
	})
	return count, cmp.Or(err, readErr)
}

// Write writes all of data, which is not empty. Its only timeout is that for a peer that accepts no bytes.
func (c *PolledConn) Write(data []byte) (int, error) {
	if c.secure != nil {
		return c.secure.write(data)
	}
	return c.writeSocket(data, time.Time{})
}

func (c *PolledConn) writeSocket(data []byte, deadline time.Time) (int, error) {
	total, err := c.tryWriteSocket(data)
	for total < len(data) && err == nil {
		var count int
		checkTime := getNextCheckTime(deadline)
		count, err = c.waitAndWrite(data[total:], checkTime)
		if total += count; errors.Is(err, os.ErrDeadlineExceeded) && !checkTime.Equal(deadline) {
			c.updateStallTimeout()
			err = nil
		}
	}
	c.recordWrite(total)
	return total, err
}

func (c *PolledConn) waitAndWrite(data []byte, deadline time.Time) (int, error) {
	raw, err := c.prepareToWait(deadline)
	if err != nil {
		return 0, err
	}
	return c.stream.writeAll(data, raw.Write)
}

func (c *PolledConn) prepareToWait(deadline time.Time) (syscall.RawConn, error) {
	c.Task.Detach()
	if c.file == nil {
		if err := c.acquireDescriptors(deadline); err != nil {
			return nil, err
		}
		duplicate, err := duplicateDescriptor(c.descriptor)
		if err != nil {
			return nil, err
		}
		c.file = os.NewFile(uintptr(duplicate), "socket")
	}
	if err := c.file.SetDeadline(deadline); err != nil {
		return nil, err
	}
	return c.file.SyscallConn()
}

func (c *PolledConn) closeFile() {
	if c.file != nil {
		_ = c.file.Close()
		c.file = nil
	}
	c.releaseDescriptors()
}

// Release returns the connection to its Poller, to be closed if it sends nothing before idleDeadline.
func (c *PolledConn) Release(idleDeadline time.Time) {
	c.closeFile()
	c.idleDeadline, c.stream, c.inputStream, c.age.maxWait, c.readCount = idleDeadline, stream{}, stream{}, 0, 0
	events := uint32(inputEvents)
	if c.secure != nil && c.secure.mayHaveInput {
		events |= unix.EPOLLOUT // gives an event at once, and the next release stops watching for it
	} else if c.state.CompareAndSwap(stateOwned, stateIdle) {
		return
	}
	// Without the mutex, this change of the events could overwrite one by the next owner.
	c.poller.mutex.Lock()
	defer c.poller.mutex.Unlock()
	if !hasUnreadInput(c.descriptor) {
		c.age.forgetInput()
	}
	c.state.Store(stateIdle)
	_ = c.watchEvents(events) // fails only after the loop has closed
}

func (c *PolledConn) notifyClose() {
	if c.secure != nil {
		c.secure.notifyClose()
	}
}

// Close closes the connection.
func (c *PolledConn) Close() {
	c.notifyClose()
	c.closeFile()
	c.poller.mutex.Lock()
	delete(c.poller.connections, c)
	if c.isEvicted {
		c.poller.evictedCount--
	}
	c.poller.mutex.Unlock()
	c.poller.loop.Unwatch(c.descriptor)
	_ = unix.Close(c.descriptor)
}
