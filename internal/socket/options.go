// Package socket provides the TCP connections of both the node protocol and the HTTP API.
package socket

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 15 * time.Second, Interval: 5 * time.Second, Count: 2}

// limitStallTime makes the kernel close a socket whose peer accepts no bytes for timeout.
func limitStallTime(timeout time.Duration) func(_, _ string, raw syscall.RawConn) error {
	return func(_, _ string, raw syscall.RawConn) error {
		var optionErr error
		err := raw.Control(func(descriptor uintptr) {
			optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
		})
		return errors.Join(err, optionErr)
	}
}

type listener struct{ *net.TCPListener }

// Listen returns a listener of *Conn that close when the peer is gone, or accepts no bytes for stallTimeout.
func Listen(address string, stallTimeout time.Duration) (net.Listener, error) {
	config := net.ListenConfig{KeepAliveConfig: keepAlive, Control: limitStallTime(stallTimeout)}
	config.SetMultipathTCP(false) // multipath sockets lack TCP_USER_TIMEOUT
	bound, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return listener{bound.(*net.TCPListener)}, nil
}

func (l listener) Accept() (net.Conn, error) { return wrapConnection(l.TCPListener.Accept()) }

// Dial returns a *Conn like those of Listen. sourceIP may be nil.
func Dial(address string, sourceIP net.IP, dialTimeout, stallTimeout time.Duration) (net.Conn, error) {
	dialer := net.Dialer{Timeout: dialTimeout, KeepAliveConfig: keepAlive, Control: limitStallTime(stallTimeout)}
	if sourceIP != nil {
		dialer.LocalAddr = &net.TCPAddr{IP: sourceIP}
	}
	return wrapConnection(dialer.Dial("tcp", address))
}
