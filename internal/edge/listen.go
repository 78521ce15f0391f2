package edge

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/corvane/certkv/internal/platform/socket"
)

// Listen takes HOST:PORT, unix:PATH, or fd:N for a listening socket that a service manager has passed. Such a socket
// queues connections while the process restarts.
func Listen(address string) (net.Listener, error) {
	if text, ok := strings.CutPrefix(address, "fd:"); ok {
		descriptor, err := strconv.ParseUint(text, 10, 16)
		if err != nil {
			return nil, fmt.Errorf("address is %q; expected fd:N, where N is a file descriptor", address)
		}
		file := os.NewFile(uintptr(descriptor), address)
		listener, err := net.FileListener(file)
		if err != nil {
			return nil, err
		}
		return listener, file.Close()
	}
	if path, ok := strings.CutPrefix(address, "unix:"); ok {
		return listenOnPath(path)
	}
	return net.Listen("tcp", address)
}

// listenOnPath replaces the socket of a process that was killed, but no other file and no socket that is in use.
func listenOnPath(path string) (net.Listener, error) {
	if path == "" || path[0] == '@' { // An abstract socket has no permissions.
		return nil, fmt.Errorf("the path after unix: is %q; expected that of a file", path)
	}
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == fs.ModeSocket {
		connection, err := net.Dial("unix", path)
		if err == nil {
			err = connection.Close()
		} else if errors.Is(err, syscall.ECONNREFUSED) {
			err = os.Remove(path)
		}
		if err != nil {
			return nil, err
		}
	}
	listener, err := net.Listen("unix", path)
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(path, 0o660); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

func isLocal(address net.Addr) bool {
	tcpAddress, isTCP := address.(*net.TCPAddr)
	return !isTCP || tcpAddress.IP.IsLoopback()
}

// clientListener gives its connections a stall timeout, and may be closed twice.
type clientListener struct {
	net.Listener
	close func() error
}

func newClientListener(listener net.Listener) *clientListener {
	return &clientListener{listener, sync.OnceValue(listener.Close)}
}

func (l *clientListener) Close() error { return l.close() }

// Accept outlasts a lack of file descriptors, which would otherwise end the server.
func (l *clientListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err == nil {
			wrapped, err := socket.Wrap(connection)
			return &clientConn{Conn: wrapped}, err
		} else if !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) {
			return nil, err
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// clientConn ends a response that its client has stopped reading. A slow one may take any time.
type clientConn struct {
	net.Conn
	writeDeadline time.Time
}

func (c *clientConn) Write(content []byte) (total int, _ error) {
	for {
		if time.Until(c.writeDeadline) < stallTimeout/2 {
			c.writeDeadline = time.Now().Add(stallTimeout)
			_ = c.SetWriteDeadline(c.writeDeadline) // It fails only if Write does.
		}
		count, err := c.Conn.Write(content[total:])
		total += count
		if count == 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			return total, err
		}
	}
}
