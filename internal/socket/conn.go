package socket

import (
	"errors"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"time"
)

const drainTimeout = 2 * time.Second

// Conn is a TCP connection with cheaper system calls than net.TCPConn.
type Conn struct {
	net.Conn
	raw       syscall.RawConn
	mustDrain atomic.Bool
}

func wrapConnection(connection net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	raw, err := connection.(*net.TCPConn).SyscallConn()
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return &Conn{Conn: connection, raw: raw}, nil
}

func (c *Conn) Read(destination []byte) (int, error) {
	return transferSome(syscall.SYS_RECVFROM, destination, c.raw.Read)
}

func (c *Conn) Write(data []byte) (int, error) { return writeAll(data, c.raw.Write) }

// DrainOnClose makes Close discard input for a short time first. Closing with unread input resets the
// connection, and the peer could lose the last response.
func (c *Conn) DrainOnClose() { c.mustDrain.Store(true) }

// Close implements net.Conn.
func (c *Conn) Close() error {
	if c.mustDrain.Load() && c.Conn.(*net.TCPConn).CloseWrite() == nil && c.SetReadDeadline(time.Now().Add(drainTimeout)) == nil {
		_, _ = io.Copy(io.Discard, c.Conn)
	}
	return c.Conn.Close()
}
