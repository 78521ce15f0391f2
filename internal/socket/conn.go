package socket

import (
	"net"
	"syscall"
)

// Conn is a TCP connection with cheaper system calls than net.TCPConn.
type Conn struct {
	net.Conn
	raw           syscall.RawConn
	input, output stream
}

func (c *Conn) Read(destination []byte) (int, error) {
	return c.input.transferSome(syscall.SYS_RECVFROM, destination, c.raw.Read)
}

func (c *Conn) Write(data []byte) (int, error) { return c.output.writeAll(data, c.raw.Write) }
