package socket

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/corvane/certkv/internal/platform/eventloop"
)

// Conn is a TCP connection with cheaper system calls than net.TCPConn.
type Conn struct {
	net.Conn
	raw           syscall.RawConn
	input, output stream
	queuedSince   eventloop.Instant // set by an Acceptor
	stallTimeout  time.Duration
}

func (c *Conn) Read(destination []byte) (int, error) {
	return c.input.transferSome(syscall.SYS_RECVFROM, destination, c.raw.Read)
}

func hasUnreadInput(descriptor int) bool { return countUnreadBytes(descriptor) > 0 }

func countUnreadBytes(descriptor int) int {
	byteCount, _ := unix.IoctlGetInt(descriptor, unix.SIOCINQ) // 0 after a failure
	return byteCount
}

func (c *Conn) Write(data []byte) (int, error) { return c.output.writeAll(data, c.raw.Write) }
