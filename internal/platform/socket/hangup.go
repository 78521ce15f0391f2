package socket

import (
	"golang.org/x/sys/unix"

	"github.com/corvane/certkv/internal/platform/eventloop"
)

// IsDisconnected reports whether the peer has reset the connection. If it has not, doing so wakes waiter.
// A FIN does not count: a peer that has only shut down its write side still reads the response.
func (c *PolledConn) IsDisconnected(waiter eventloop.Waker) bool {
	return c.watchHangup(waiter) && c.isHungUp()
}

// HasInputEnded reports whether the peer has sent a FIN or a reset. If it has not, doing so wakes waiter.
func (c *PolledConn) HasInputEnded(waiter eventloop.Waker) bool {
	return c.watchHangup(waiter) && hasEvents(c.descriptor, unix.POLLRDHUP)
}

// watchHangup reports whether there was an event. It may have been meant for an earlier owner of the descriptor.
func (c *PolledConn) watchHangup(waiter eventloop.Waker) bool {
	c.hangupMutex.Lock()
	defer c.hangupMutex.Unlock()
	c.hangupWaiter = waiter
	return c.hasHangupEvent.Load()
}

func (c *PolledConn) reportHangup() {
	c.hangupMutex.Lock()
	defer c.hangupMutex.Unlock()
	if c.hasHangupEvent.Store(true); c.hangupWaiter != nil {
		c.hangupWaiter.Wake()
	}
}

// isHungUp relies on Poll always reporting POLLHUP and POLLERR.
func (c *PolledConn) isHungUp() bool { return hasEvents(c.descriptor, 0) }

func hasEvents(descriptor int, events int16) bool {
	readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: events}}, 0)
	return readyCount > 0
}
