package socket

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// handshakeTimeout is how long a handshake that has begun is given to complete.
const handshakeTimeout = 100 * time.Millisecond

// StopListening closes a listener of Listen without resetting a connection that a client considers open. It refuses
// new handshakes first, and waits until the caller's Accept loop has emptied the queue or ctx ends.
func StopListening(ctx context.Context, bound net.Listener) error {
	raw, err := bound.(listener).SyscallConn()
	if err != nil {
		return err
	}
	var stopErr error
	err = raw.Control(func(descriptor uintptr) {
		if stopErr = dropHandshakes(int(descriptor)); stopErr == nil {
			stopErr = waitForEmptyQueue(ctx, int(descriptor))
		}
	})
	return errors.Join(err, stopErr, bound.Close())
}

// dropHandshakes discards SYN segments. A client repeats its SYN after 1 s, and is then refused or reaches a successor.
func dropHandshakes(descriptor int) error {
	const flagsOffset, synFlag = 13, 0x02 // in the TCP header
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: flagsOffset},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: synFlag, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_RET | unix.BPF_K, K: ^uint32(0)},
	}
	if err := unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}); err != nil {
		return fmt.Errorf("attach a filter to the listener: %w", err)
	}
	return nil
}

func waitForEmptyQueue(ctx context.Context, descriptor int) error {
	for ctx.Err() == nil {
		time.Sleep(handshakeTimeout)
		// For a listener, Unacked is the length of the accept queue.
		if information, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err != nil || information.Unacked == 0 {
			return err
		}
	}
	return ctx.Err()
}
