package bench

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strconv"
	"syscall"
	"time"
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

// responseHeader holds the fields of a response that the checks need.
type responseHeader struct {
	status        int
	contentLength int64
	closes        bool
	version       uint64
	hashPrefix    uint64
	expiresAt     int64
}

// connection is a keep-alive HTTP/1.1 client connection with one request in flight at most.
// It allocates nothing per request, and resets its deadline at most once a second.
type connection struct {
	endpoints      []endpoint
	preferredIndex int

	socket     net.Conn
	host       string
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

// dial tries the preferred endpoint first, and then the others.
func (c *connection) dial() (err error) {
	dialer := &net.Dialer{Timeout: dialTimeout, KeepAlive: -1}
	for i := range c.endpoints {
		target := c.endpoints[(c.preferredIndex+i)%len(c.endpoints)]
		var socket net.Conn
		if target.usesTLS {
			socket, err = (&tls.Dialer{NetDialer: dialer}).Dial("tcp", target.address)
		} else {
			socket, err = dialer.Dial("tcp", target.address)
		}
		if err == nil {
			if c.reader == nil {
				c.reader = bufio.NewReaderSize(nil, readBufferBytes)
			}
			c.reader.Reset(socket)
			c.socket, c.host, c.deadlineAt = socket, target.address, 0
			return nil
		}
	}
	return fmt.Errorf("%w: %w", errNotConnected, err)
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
	request := append(append(c.request, " HTTP/1.1\r\nHost: "...), c.host...)
	request = append(append(request, "\r\nAuthorization: Bearer "...), token...)
	if contentLength >= 0 {
		request = strconv.AppendInt(append(request, "\r\nContent-Length: "...), int64(contentLength), 10)
	}
	request = append(request, "\r\n\r\n"...)
	c.request = request
}

// roundTrip sends c.request followed by tail, and reads the response header.
// The caller reads the body and calls finishResponse.
func (c *connection) roundTrip(tail []byte) (responseHeader, error) {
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
	if err != nil || header.closes {
		c.close()
	}
}

func (c *connection) readHeader() (header responseHeader, err error) {
	line, err := c.reader.ReadSlice('\n')
	if err != nil {
		return header, err
	}
	if len(line) < len("HTTP/1.1 200") || !bytes.HasPrefix(line, []byte("HTTP/1.1 ")) {
		return header, fmt.Errorf("status line is %.40q; expected HTTP/1.1", line)
	}
	header.status = int(parseDecimal(line[9:12]))
	for {
		line, err = c.reader.ReadSlice('\n')
		if err != nil || len(line) <= len("\r\n") {
			return header, err
		}
		name, content, _ := bytes.Cut(line, []byte(":"))
		header.setField(name, bytes.TrimSpace(content))
	}
}

func (h *responseHeader) setField(name, content []byte) {
	isNamed := func(expected string) bool {
		return len(name) == len(expected) && bytes.EqualFold(name, []byte(expected))
	}
	switch {
	case isNamed("Content-Length"):
		h.contentLength = int64(parseDecimal(content))
	case isNamed("ETag"):
		h.version = parseDecimal(bytes.Trim(content, `"`))
	case isNamed("X-Content-Hash"):
		h.hashPrefix = parseHashPrefix(content)
	case isNamed("X-Expires-At"):
		h.expiresAt = int64(parseDecimal(content))
	case isNamed("Transfer-Encoding"):
		h.contentLength = chunkedLength
	case isNamed("Connection"):
		h.closes = bytes.EqualFold(content, []byte("close"))
	}
}

// readBody returns the whole body, which is valid until the next request.
func (c *connection) readBody(header responseHeader) ([]byte, error) {
	switch {
	case header.status == http.StatusNoContent:
		return nil, nil
	case header.contentLength > maxValueBytes || header.contentLength < chunkedLength:
		return nil, fmt.Errorf("response length is %d bytes; the limit is %d", header.contentLength, maxValueBytes)
	case header.contentLength == chunkedLength:
		return c.readChunkedBody()
	case header.contentLength <= readBufferBytes:
		return c.readBuffered(int(header.contentLength))
	}
	body, err := c.readAtMost(c.reader, header.contentLength)
	if err == nil && int64(len(body)) < header.contentLength {
		err = io.ErrUnexpectedEOF
	}
	return body, err
}

func (c *connection) readChunkedBody() ([]byte, error) {
	body, err := c.readAtMost(httputil.NewChunkedReader(c.reader), maxValueBytes+1)
	if len(body) > maxValueBytes {
		return nil, fmt.Errorf("chunked response exceeds %d bytes", maxValueBytes)
	}
	for err == nil {
		var trailer []byte
		trailer, err = c.reader.ReadSlice('\n')
		if len(trailer) <= len("\r\n") {
			break
		}
	}
	return body, err
}

func (c *connection) readAtMost(source io.Reader, length int64) ([]byte, error) {
	c.body.Reset()
	c.limiter = io.LimitedReader{R: source, N: length}
	_, err := c.body.ReadFrom(&c.limiter)
	return c.body.Bytes(), err
}

// readBuffered returns the next length bytes, at most readBufferBytes, without a copy.
func (c *connection) readBuffered(length int) ([]byte, error) {
	content, err := c.reader.Peek(length)
	if err == nil {
		_, err = c.reader.Discard(length)
	}
	return content, err
}

// readValue identifies the value in a response body, and compares it with the pool as it arrives.
func (c *connection) readValue(header responseHeader, source *valueSource) (received value, isIntact bool, err error) {
	if header.contentLength <= readBufferBytes || header.contentLength > maxValueBytes {
		body, err := c.readBody(header)
		received = value{Stamp: parseStamp(body), Size: int32(len(body))}
		return received, bytes.Equal(body[min(len(body), stampBytes):], source.getTail(received)), err
	}
	stamp, err := c.readBuffered(stampBytes)
	received = value{Stamp: parseStamp(stamp), Size: int32(header.contentLength)}
	expected := source.getTail(received)
	isIntact = expected != nil
	for offset, length := 0, int(received.Size)-stampBytes; offset < length && err == nil; {
		var chunk []byte
		if _, err = c.reader.Peek(1); err == nil {
			chunk, err = c.readBuffered(min(c.reader.Buffered(), length-offset))
		}
		isIntact = isIntact && bytes.Equal(chunk, expected[offset:offset+len(chunk)])
		offset += len(chunk)
	}
	return received, isIntact, err
}

func parseStamp(body []byte) uint64 {
	var stamp [stampBytes]byte
	copy(stamp[:], body)
	return binary.LittleEndian.Uint64(stamp[:])
}

// parseDecimal returns 0 for text that is not a decimal number.
func parseDecimal(text []byte) uint64 {
	var number uint64
	for _, digit := range text {
		if digit < '0' || digit > '9' {
			return 0
		}
		number = number*10 + uint64(digit-'0')
	}
	return number
}

// parseHashPrefix returns the first 8 bytes of a hash in hex, or 0 for other text.
func parseHashPrefix(text []byte) uint64 {
	var prefix [8]byte
	if len(text) != 64 {
		return 0
	}
	if _, err := hex.Decode(prefix[:], text[:16]); err != nil {
		return 0
	}
	return binary.BigEndian.Uint64(prefix[:])
}
