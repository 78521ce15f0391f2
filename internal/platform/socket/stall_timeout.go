package socket

import (
	"cmp"
	"time"

	"golang.org/x/sys/unix"
)

// A sender cannot see a peer's reads while its window is closed, and Linux reopens that only once a large part of the
// receive buffer is free. So a peer gets the time to read what it may have buffered.
const (
	minReadBytesPerSecond = 2 << 10
	maxStallExtension     = 10 * time.Minute
	// stallCheckInterval is shorter than a listener's stall timeout.
	stallCheckInterval = 5 * time.Second
)

// getStallExtension returns 0 for a peer that has acknowledged nothing of the bytes in flight for baseTimeout.
func getStallExtension(information *unix.TCPInfo, baseTimeout time.Duration) time.Duration {
	if information.Unacked > 0 && information.Retransmits > 0 && time.Duration(information.Last_ack_recv)*time.Millisecond >= baseTimeout {
		return 0
	}
	seconds := (information.Bytes_acked + uint64(information.Snd_wnd)) / minReadBytesPerSecond
	return time.Duration(min(seconds, uint64(maxStallExtension/time.Second))) * time.Second
}

// updateStallTimeout ignores errors, which the next write reports.
func (c *PolledConn) updateStallTimeout() {
	information, err := unix.GetsockoptTCPInfo(c.descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return
	}
	c.stallExtension = getStallExtension(information, c.stallTimeout)
	_ = unix.SetsockoptInt(c.descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int((c.stallTimeout + c.stallExtension).Milliseconds()))
}

// recordWrite covers the bytes that remain in the send buffer after a write has returned.
func (c *PolledConn) recordWrite(count int) {
	if c.uncheckedByteCount += count; c.uncheckedByteCount >= minCountedBytes && c.stallExtension < maxStallExtension {
		c.uncheckedByteCount = 0
		c.updateStallTimeout()
	}
}

// getNextCheckTime returns when a write that waits until deadline, unless that is zero, calls updateStallTimeout again.
func getNextCheckTime(deadline time.Time) time.Time {
	checkTime := time.Now().Add(stallCheckInterval)
	if deadline.After(checkTime) {
		return checkTime
	}
	return cmp.Or(deadline, checkTime)
}
