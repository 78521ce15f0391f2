// Package socket provides the TCP connections of both the node protocol and the HTTP API.
package socket

import (
	"context"
	"errors"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/corvane/certkv/internal/platform/congestion"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 15 * time.Second, Interval: 5 * time.Second, Count: 2}

// socketSetup holds the options of one listener or dial.
type socketSetup struct {
	// The kernel closes a socket whose peer accepts no bytes for stallTimeout.
	stallTimeout time.Duration
	congestion   congestion.Selector
}

// prepareSocket runs before the socket is bound or connected.
func (s *socketSetup) prepareSocket(network, address string, raw syscall.RawConn) error {
	var optionErr error
	err := raw.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(s.stallTimeout.Milliseconds()))
	})
	return errors.Join(err, optionErr, s.congestion.PrepareSocket(network, address, raw))
}

func (s *socketSetup) wrapConnection(connection net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	raw, err := connection.(*net.TCPConn).SyscallConn()
	if err = errors.Join(err, s.congestion.SelectAlgorithm(connection)); err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return &Conn{Conn: connection, raw: raw, stallTimeout: s.stallTimeout}, nil
}

type listener struct {
	*net.TCPListener
	setup    *socketSetup
	openedAt eventloop.Instant
}

// Listen returns a listener of *Conn that close when the peer is gone, or accepts no bytes for stallTimeout.
func Listen(address string, stallTimeout time.Duration) (net.Listener, error) {
	setup := &socketSetup{stallTimeout: stallTimeout}
	config := net.ListenConfig{KeepAliveConfig: keepAlive, Control: setup.prepareSocket}
	config.SetMultipathTCP(false) // multipath sockets lack TCP_USER_TIMEOUT
	openedAt := eventloop.GetInstant()
	bound, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return listener{bound.(*net.TCPListener), setup, openedAt}, nil
}

func (l listener) Accept() (net.Conn, error) { return l.setup.wrapConnection(l.TCPListener.Accept()) }

// adoptDescriptor returns what Accept would have for a connection that was accepted with a system call.
func (l listener) adoptDescriptor(descriptor int, queuedSince eventloop.Instant) (net.Conn, error) {
	file := os.NewFile(uintptr(descriptor), "socket")
	defer file.Close()
	connection, err := l.setup.wrapConnection(net.FileConn(file))
	if err == nil {
		adopted := connection.(*Conn)
		adopted.queuedSince = queuedSince
		_ = adopted.Conn.(*net.TCPConn).SetKeepAliveConfig(keepAlive) // A read reports a bad socket.
	}
	return connection, err
}

// useDescriptor reports false if the listener is closed.
func (l listener) useDescriptor(use func(descriptor int)) (isOpen bool) {
	raw, err := l.SyscallConn()
	return err == nil && raw.Control(func(descriptor uintptr) { use(int(descriptor)) }) == nil
}

// Dial returns a *Conn like those of Listen. sourceIP may be nil.
func Dial(address string, sourceIP net.IP, dialTimeout, stallTimeout time.Duration) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	start := time.Now()
	hostAddresses, err := systemResolver.resolveHost(host, dialTimeout/2)
	if err != nil {
		return nil, err
	}
	setup := &socketSetup{stallTimeout: stallTimeout}
	dialer := net.Dialer{Timeout: (dialTimeout - time.Since(start)) / time.Duration(len(hostAddresses)), KeepAliveConfig: keepAlive, Control: setup.prepareSocket}
	if sourceIP != nil {
		dialer.LocalAddr = &net.TCPAddr{IP: sourceIP}
	}
	var connection net.Conn
	for _, hostAddress := range hostAddresses {
		if connection, err = dialer.Dial("tcp", net.JoinHostPort(hostAddress, port)); err == nil {
			break
		}
	}
	return setup.wrapConnection(connection, err)
}
