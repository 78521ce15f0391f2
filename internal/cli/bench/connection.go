package bench

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"strconv"
	"syscall"
	"time"

	"github.com/corvane/certkv/internal/cluster/affinity"
	"github.com/corvane/certkv/internal/encoding/stream"
)

const (
	// requestTimeout exceeds the 10 s within which a gateway must answer.
	requestTimeout = 15 * time.Second
	dialTimeout    = 2 * time.Second
	// maxIdleTime keeps a request from racing with the gateway's closing of an idle connection.
	maxIdleTime = 20 * time.Second
	// A gateway that stops closes a connection only after it was idle for longer than probeIdleTime.
	probeIdleTime   = 500 * time.Millisecond
	readBufferBytes = 64 << 10
	// maxCopiedTailBytes is the size up to which a copy is cheaper than a vectored write.
	maxCopiedTailBytes = 4 << 10
	chunkedLength      = -1
	versionAndHostName = " HTTP/1.1\r\nHost: "
)

var errNotConnected = errors.New("no endpoint accepts connections")

// endpoint is a gateway.
type endpoint struct {
	url, address string
	usesTLS      bool
}

func parseEndpoint(text string) (endpoint, error) {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Hostname() == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") || len(parsed.Path) > 1 {
		return endpoint{}, fmt.Errorf("endpoint is %q; expected http://HOST:PORT or https://HOST:PORT", text)
	}
	return endpoint{
		url:     parsed.Scheme + "://" + parsed.Host,
		address: net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), parsed.Scheme)),
		usesTLS: parsed.Scheme == "https",
	}, nil
}

// connection is a keep-alive HTTP/1.1 client connection with one request in flight at most.
// It allocates nothing per request, and resets its deadline at most once a second.
type connection struct {
	endpoint endpoint
	pool     *connectionPool
	// dialer, unless nil, has the stream that replaces the socket while isStreamed.
	dialer     *stream.Dialer
	streamed   *streamedCall
	isStreamed bool
	token      string // of the current request
	// renewed, unless nil, asks for its range with the current request.
	renewed *affinity.Preference

	socket     net.Conn
	reader     *bufio.Reader
	deadlineAt int64
	usedAt     int64
	request    []byte
	body       bytes.Buffer
	limiter    io.LimitedReader
	vector     net.Buffers
	slices     [2][]byte
}

// prepare connects if necessary, and leaves at least requestTimeout until the deadline.
func (c *connection) prepare(now int64) error {
	idleTime := time.Duration(now - c.usedAt)
	if c.socket != nil && (idleTime > maxIdleTime || idleTime > probeIdleTime && hasInput(c.socket)) {
		c.close()
	}
	c.usedAt = now
	if c.socket == nil {
		if err := c.dial(); err != nil {
			return err
		}
	}
	if c.deadlineAt-now >= int64(requestTimeout) {
		return nil
	}
	c.deadlineAt = now + int64(requestTimeout+time.Second)
	return c.socket.SetDeadline(time.Now().Add(requestTimeout + time.Second))
}

// hasInput reports, without waiting, whether the peer has sent bytes or closed the connection.
func hasInput(socket net.Conn) bool {
	if secure, ok := socket.(*tls.Conn); ok {
		socket = secure.NetConn()
	}
	raw, err := socket.(*net.TCPConn).SyscallConn()
	if err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_, _, err = syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
		})
	}
	return !errors.Is(err, syscall.EAGAIN)
}

func (c *connection) dial() error {
	dialer := &net.Dialer{Timeout: dialTimeout, KeepAlive: -1}
	dial := dialer.Dial
	if c.endpoint.usesTLS {
		dial = (&tls.Dialer{NetDialer: dialer}).Dial
	}
	socket, err := dial("tcp", c.endpoint.address)
	if err != nil {
		return err
	}
	if c.reader == nil {
		c.reader = bufio.NewReaderSize(nil, readBufferBytes)
	}
	c.socket, c.deadlineAt = socket, 0
	return nil
}

func (c *connection) close() {
	if c.socket != nil {
		_ = c.socket.Close()
		c.socket = nil
	}
}

// beginRequest starts c.request. The caller appends the rest of the target and calls endHeader.
func (c *connection) beginRequest(method, targetPrefix string) {
	c.request = append(append(append(c.request[:0], method...), ' '), targetPrefix...)
}

// endHeader completes the header. A negative contentLength omits that field.
func (c *connection) endHeader(token string, contentLength int) {
	c.token = token
	request := append(append(c.request, versionAndHostName...), c.endpoint.address...)
	request = append(append(request, "\r\nAuthorization: Bearer "...), token...)
	if c.renewed != nil {
		request = append(request, "\r\n"+affinity.RequestHeader+": 1"...)
	}
	if contentLength >= 0 {
		request = strconv.AppendInt(append(request, "\r\nContent-Length: "...), int64(contentLength), 10)
	}
	request = append(request, "\r\n\r\n"...)
	c.request = request
}

// roundTrip sends c.request followed by tail, and reads the response header.
// The caller reads the body and calls finishResponse.
func (c *connection) roundTrip(tail []byte) (responseHeader, error) {
	if c.isStreamed {
		header, err := c.sendStreamed(tail)
		if !errors.Is(err, stream.ErrNoStream) {
			return header, err
		}
		c.isStreamed = false // The stream was retired since prepareStream.
		if err := c.prepare(c.streamed.deadlineAt - int64(requestTimeout)); err != nil {
			return header, err
		}
	}
	c.reader.Reset(c.socket)
	var writeErr error
	if len(tail) <= maxCopiedTailBytes {
		c.request = append(c.request, tail...)
		_, writeErr = c.socket.Write(c.request)
	} else {
		c.slices = [2][]byte{c.request, tail}
		c.vector = c.slices[:]
		_, writeErr = c.vector.WriteTo(c.socket)
	}
	// A gateway may refuse an upload and close the connection before it has read the body.
	header, err := c.readHeader()
	header.closes = header.closes || writeErr != nil
	if err != nil {
		c.close()
		return header, cmp.Or(writeErr, err)
	}
	return header, nil
}

// exchange is roundTrip for a response whose body is needed in full. The body is valid until the next request.
func (c *connection) exchange(tail []byte) (responseHeader, []byte, error) {
	header, err := c.roundTrip(tail)
	if err != nil {
		return header, nil, err
	}
	body, err := c.readBody(header)
	c.finishResponse(header, err)
	return header, body, err
}

func (c *connection) finishResponse(header responseHeader, err error) {
	if c.isStreamed {
		c.finishStreamed()
	} else if err != nil || header.closes {
		c.close()
	}
}
