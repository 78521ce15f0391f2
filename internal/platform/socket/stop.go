package socket

import (
	"context"
	"errors"
	"math"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

const queuePollInterval = time.Millisecond

// RefuseConnections makes the kernel refuse new connections to a listener of Listen, while the handshakes in flight
// still complete. Closing the listener would reset those, although their clients have already sent requests.
// It binds the listener to a network interface that does not exist, which needs no privilege from Linux 5.7 on.
func RefuseConnections(bound net.Listener) error {
	raw, err := bound.(listener).SyscallConn()
	if err != nil {
		return err
	}
	var optionErr error
	err = raw.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, math.MaxInt32)
	})
	return errors.Join(err, optionErr)
}

// StopListening closes a listener of Listen once the caller's Accept loop has emptied its queue, or ctx ends. Closing
// resets the connections in the queue, on which clients have already sent requests.
func StopListening(ctx context.Context, bound net.Listener) error {
	for isEmpty := false; !isEmpty && ctx.Err() == nil; {
		time.Sleep(queuePollInterval)
		isEmpty = bound.(listener).countQueued() == 0
	}
	return bound.Close()
}

// countQueued returns the length of the accept queue, or 0 if the listener is closed.
func (l listener) countQueued() (count int) {
	l.useDescriptor(func(descriptor int) {
		if information, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			count = int(information.Unacked) // which has this meaning for a listener
		}
	})
	return count
}
