package bench

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"os"

	"github.com/corvane/certkv/internal/cluster/affinity"
)

// errDownloadTimeout breaks no promise of the gateway, whose response has begun.
var errDownloadTimeout = errors.New("the download timed out")

// responseHeader holds the fields of a response that the checks need.
type responseHeader struct {
	status        int
	contentLength int64
	closes        bool
	version       uint64
	hashPrefix    uint64
	expiresAt     int64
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
		if c.renewed != nil && bytes.EqualFold(name, []byte(affinity.ResponseHeader)) {
			c.renewed.RecordHeader(string(bytes.TrimSpace(content)))
		}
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
		if offset += len(chunk); errors.Is(err, os.ErrDeadlineExceeded) {
			err = fmt.Errorf("%w after %d of %d bytes", errDownloadTimeout, stampBytes+offset, received.Size)
		}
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

// findJSONScalar returns the unquoted text of a field of a flat JSON object whose strings have no escapes.
func findJSONScalar(object []byte, quotedName string) []byte {
	_, rest, _ := bytes.Cut(object, []byte(quotedName))
	rest = bytes.TrimLeft(rest, ": \t\r\n\"")
	return rest[:max(bytes.IndexAny(rest, "\",} \r\n"), 0)]
}
