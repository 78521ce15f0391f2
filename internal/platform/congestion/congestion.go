// Package congestion keeps BBR off the TCP connections of a local network.
//
// BBR paces with a timer for every segment, which is a tenth of the CPU time of a large transfer. It also takes the delayed
// acknowledgements of a receiver that reads in rounds for a slow link, and then holds a stream back for up to 100 ms.
// Linux never stops pacing a socket that has had BBR, so a socket starts without it, and gets it back if its handshake was slow.
package congestion

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"time"
)

const minPacedRoundTrip = time.Millisecond

// Selector serves one listener or one dial, which may prepare two sockets at once.
type Selector struct{ suspendedAlgorithm atomic.Pointer[string] }

// PrepareSocket runs before the socket is bound or connected.
func (s *Selector) PrepareSocket(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(descriptor uintptr) { s.suspendedAlgorithm.Store(new(suspendPacing(int(descriptor)))) })
}

// SelectAlgorithm follows the handshake.
func (s *Selector) SelectAlgorithm(connection net.Conn) error {
	suspended := s.suspendedAlgorithm.Load()
	if suspended == nil || *suspended == "" {
		return nil
	}
	raw, err := connection.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(func(descriptor uintptr) { resumePacing(int(descriptor), *suspended, minPacedRoundTrip) })
}

// Dialer is a net.Dialer with a Selector for each connection, which replaces its Control.
type Dialer net.Dialer

// DialContext is that of net.Dialer.
func (d Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	var selector Selector
	d.Control = selector.PrepareSocket
	connection, err := (*net.Dialer)(&d).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	if err := selector.SelectAlgorithm(connection); err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return connection, nil
}
