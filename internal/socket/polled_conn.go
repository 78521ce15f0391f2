package socket

import (
	"errors"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// The states of a PolledConn. The Poller is edge-triggered, so it must be told to look again at a
// connection that is released with input for which no further event will come.
const (
	stateIdle int32 = iota
	stateOwned
	stateMayHaveInput
)

// PolledConn is a connection of a Poller. Only its owner may call its methods.
type PolledConn struct {
	poller       *Poller
	descriptor   int
	state        atomic.Int32
	idleDeadline time.Time
	// file is a duplicate that the Go runtime watches, from the owner's first wait until the release.
	file *os.File
}

func (c *PolledConn) watchInput(operation int) error {
	return unix.EpollCtl(c.poller.epoll, operation, c.descriptor, &unix.EpollEvent{Events: inputEvents, Fd: int32(c.descriptor)})
}

// TryRead reads without waiting, and returns 0 and nil if there is no input. destination is not empty.
func (c *PolledConn) TryRead(destination []byte) (int, error) {
	count, err := transferOnce(syscall.SYS_RECVFROM, c.descriptor, destination)
	if count == len(destination) {
		c.state.Store(stateMayHaveInput)
	}
	return count, ignoreWouldBlock(err)
}

// TryWrite writes as much of data, which is not empty, as it can without waiting.
func (c *PolledConn) TryWrite(data []byte) (int, error) {
	count, err := transferOnce(syscall.SYS_SENDTO, c.descriptor, data)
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
	if count, err := c.TryRead(destination); count > 0 || err != nil {
		return count, err
	}
	raw, err := c.prepareToWait(deadline)
	if err != nil {
		return 0, err
	}
	c.state.Store(stateMayHaveInput)
	return transferSome(syscall.SYS_RECVFROM, destination, raw.Read)
}

// Write writes all of data by deadline.
func (c *PolledConn) Write(data []byte, deadline time.Time) (int, error) {
	raw, err := c.prepareToWait(deadline)
	if err != nil {
		return 0, err
	}
	return writeAll(data, raw.Write)
}

func (c *PolledConn) prepareToWait(deadline time.Time) (syscall.RawConn, error) {
	if c.file == nil {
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
}

// Release returns the connection to its Poller, to be closed if it sends nothing before idleDeadline.
func (c *PolledConn) Release(idleDeadline time.Time) {
	c.closeFile()
	c.idleDeadline = idleDeadline
	if c.state.Swap(stateIdle) == stateMayHaveInput {
		_ = c.watchInput(unix.EPOLL_CTL_MOD) // fails only if the next owner has closed it already
	}
}

// Drain ends the output and discards input for a short time; see Conn.DrainOnClose.
func (c *PolledConn) Drain() {
	deadline, discarded := time.Now().Add(drainTimeout), make([]byte, 32<<10)
	for err := unix.Shutdown(c.descriptor, unix.SHUT_WR); err == nil && time.Now().Before(deadline); {
		_, err = c.Read(discarded, deadline)
	}
}

// Close closes the connection.
func (c *PolledConn) Close() {
	c.closeFile()
	c.poller.mutex.Lock()
	delete(c.poller.connections, int32(c.descriptor))
	c.poller.mutex.Unlock()
	_ = unix.Close(c.descriptor)
}
