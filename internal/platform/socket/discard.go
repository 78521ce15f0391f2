package socket

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Input that a closed socket has not read, or receives later, resets the connection. The kernel then discards the unsent
// output, and a peer that is still writing gets an error instead of the response. The methods of this file precede Close.

const (
	maxDrainedBytes = 128 << 20 // above the largest request
	// A drain progresses with each drainProgressBytes.
	drainProgressBytes = 1 << 10
	// The interval doubles, because no event reports that the output is acknowledged.
	minLingerInterval = 5 * time.Millisecond
	maxLingerInterval = 250 * time.Millisecond
	// stoppingLingerTimeout keeps a peer that does not read from delaying a stop.
	stoppingLingerTimeout = time.Second
)

// The time that a drain waits for progress is its age, within these bounds.
const (
	minDrainStall = 5 * time.Second
	maxDrainStall = 30 * time.Second
)

// Drain follows the response to a request that is still arriving, which many clients read only after they have sent
// everything. It ends the output, and discards input while that progresses. Once isStopping, progress no longer counts.
func (c *PolledConn) Drain(isStopping func() bool) { c.drain(minDrainStall, maxDrainStall, isStopping) }

func (c *PolledConn) drain(minStall, maxStall time.Duration, isStopping func() bool) {
	if !c.endOutput() {
		return
	}
	startedAt, discarded := time.Now(), make([]byte, minCountedBytes)
	renewedAt, renewalOffset := startedAt, drainProgressBytes
	for total := 0; total < maxDrainedBytes; {
		stall := min(max(time.Since(startedAt), minStall), maxStall)
		count, err := c.readSocket(discarded, time.Now().Add(stall))
		if total += count; total >= renewalOffset && !isStopping() {
			renewedAt, renewalOffset = time.Now(), total+drainProgressBytes
		}
		if err != nil || time.Since(renewedAt) > maxStall {
			return
		}
	}
}

// Linger follows a complete request and its response. It ends the output, and discards input until the peer has
// acknowledged all output. The kernel's stall timeout bounds the wait, as it does for a write.
func (c *PolledConn) Linger(isStopping func() bool) {
	c.discardArrivedInput()
	pendingBytes := countUnacknowledgedBytes(c.descriptor)
	if pendingBytes == 0 || !c.endOutput() {
		return
	}
	discarded, progressedAt := make([]byte, drainProgressBytes), time.Now()
	for total, interval := 0, minLingerInterval; pendingBytes > 0 && total < maxDrainedBytes; {
		count, err := c.readSocket(discarded, time.Now().Add(interval))
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
		total, interval = total+count, min(2*interval, maxLingerInterval)
		if remainingBytes := countUnacknowledgedBytes(c.descriptor); remainingBytes < pendingBytes {
			pendingBytes, progressedAt = remainingBytes, time.Now()
		} else if isStopping() && time.Since(progressedAt) > stoppingLingerTimeout {
			break
		}
	}
	c.discardArrivedInput()
}

func (c *PolledConn) endOutput() (ok bool) {
	c.notifyClose()
	return unix.Shutdown(c.descriptor, unix.SHUT_WR) == nil
}

func (c *PolledConn) discardArrivedInput() {
	unreadCount := countUnreadBytes(c.descriptor)
	for discarded := make([]byte, min(unreadCount, maxRecordBytes)); unreadCount > 0; {
		count, err := c.tryReadSocket(discarded)
		if count == 0 || err != nil {
			return
		}
		unreadCount -= count
	}
}

func countUnacknowledgedBytes(descriptor int) int {
	byteCount, _ := unix.IoctlGetInt(descriptor, unix.SIOCOUTQ) // 0 after a failure
	return byteCount
}
