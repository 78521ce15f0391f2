package socket

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/corvane/certkv/internal/platform/eventloop"
)

// Conn is a TCP connection with cheaper system calls than net.TCPConn.
type Conn struct {
	net.Conn
	raw           syscall.RawConn
	input, output stream
	queuedSince   eventloop.Instant // set by an Acceptor
}

func (c *Conn) Read(destination []byte) (int, error) {
	return c.input.transferSome(syscall.SYS_RECVFROM, destination, c.raw.Read)
}

func hasUnreadInput(descriptor int) bool {
	byteCount, _ := unix.IoctlGetInt(descriptor, unix.SIOCINQ) // 0 after a failure
	return byteCount > 0
}

func (c *Conn) Write(data []byte) (int, error) { return c.output.writeAll(data, c.raw.Write) }
