package socket

import (
	"errors"
	"net"
	"syscall"
	"time"
	"unsafe"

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

// Wrap gives a TCP or Unix connection the system calls of Conn, and sets no option.
func Wrap(connection net.Conn) (*Conn, error) {
	raw, err := connection.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return &Conn{Conn: connection, raw: raw}, nil
}

// SyscallConn implements syscall.Conn.
func (c *Conn) SyscallConn() (syscall.RawConn, error) { return c.raw, nil }

func (c *Conn) Read(destination []byte) (int, error) {
	return c.input.transferSome(syscall.SYS_RECVFROM, destination, c.raw.Read)
}

func hasUnreadInput(descriptor int) bool { return countUnreadBytes(descriptor) > 0 }

// countUnreadBytes returns 0 after a failure. Like callKernel, it does not wake the runtime's monitor thread.
func countUnreadBytes(descriptor int) int {
	var byteCount int32
	_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, uintptr(descriptor), unix.SIOCINQ, uintptr(unsafe.Pointer(&byteCount))) //nolint:gosec // The kernel takes the address.
	return int(byteCount)
}

func (c *Conn) Write(data []byte) (int, error) { return c.output.writeAll(data, c.raw.Write) }
