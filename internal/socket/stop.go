package socket

import (
	"context"
	"errors"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

const queuePollInterval = time.Millisecond

// StopListening closes a listener of Listen once the caller's Accept loop has emptied its queue, or ctx ends. Closing
// resets the connections in the queue, on which clients have already sent requests.
func StopListening(ctx context.Context, bound net.Listener) error {
	raw, err := bound.(listener).SyscallConn()
	for isEmpty := false; err == nil && !isEmpty && ctx.Err() == nil; {
		time.Sleep(queuePollInterval)
		err = raw.Control(func(descriptor uintptr) {
			// For a listener, Unacked is the length of the accept queue.
			information, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
			isEmpty = err != nil || information.Unacked == 0
		})
	}
	return errors.Join(err, bound.Close())
}
