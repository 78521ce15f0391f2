package socket

import "golang.org/x/sys/unix"

// HasInputEnded reports whether the peer has sent a FIN or a reset. If it has not, doing so wakes Task.
func (c *PolledConn) HasInputEnded() bool {
	if c.hangupWaiter.Store(c.Task); !c.hasHangupEvent.Load() {
		return false
	}
	// The event may have been meant for an earlier owner of the descriptor.
	readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(c.descriptor), Events: unix.POLLRDHUP}}, 0)
	return readyCount > 0
}
