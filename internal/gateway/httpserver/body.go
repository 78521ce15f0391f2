package httpserver

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http/httputil"
	"slices"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/internal/gateway/limits"
)

const (
	// ChunkedLength is the content length of a chunked body.
	ChunkedLength = -1
	// To keep its connection, a request whose handler has left at most this much of its body is read to the end.
	maxDiscardedBytes = 8 << 10
	// An upload progresses with each progressBytes. Its stall timeout grows with its length, up to maxUploadStall.
	progressBytes  = 1 << 10
	maxUploadStall = 30 * time.Second
)

var errUnframedBody = errors.New("its length is unknown; expected Content-Length or Transfer-Encoding: chunked")

// bodyReader returns io.EOF only after a complete body, and fails once the client stalls.
type bodyReader struct {
	exchange       *Exchange
	length         int
	chunks         io.Reader
	frameBody      []byte // the start of the body, from the first frame of a batched or streamed request
	awaitsContinue bool
	isStarted      bool // The deadline starts at the first read, because waiting for memory is not the client's delay
	renewalOffset  int  // the byteCount from which a read renews the deadline
	byteCount      int
	err            error
}

// GetBody returns the request's body and its length, which is negative if it is unknown.
// A client that expects 100-continue gets it at the first read.
func (e *Exchange) GetBody() (io.Reader, int) { return &e.body, e.body.length }

// PeekBody precedes the first read, and reports false unless the whole body is in the buffer. It does not wait.
func (e *Exchange) PeekBody() (content []byte, ok bool) {
	length := e.body.length
	if length <= 0 || e.input.countBuffered() < length {
		return nil, length == 0
	}
	content, err := e.input.getReader().Peek(length)
	return content, err == nil
}

func (e *Exchange) openBody() {
	header := &e.parser
	e.body = bodyReader{exchange: e, length: header.ContentLength()}
	switch length := e.body.length; {
	case length > 0 || length == ChunkedLength:
		e.body.awaitsContinue, e.body.err = e.expectsContinue(), e.CheckTrailerAnnouncement()
	case length < 0 && MayHaveUnframedBody(header):
		e.body.length, e.body.err = ChunkedLength, errUnframedBody
	default:
		e.body.length, e.body.err = 0, io.EOF
	}
}

func (e *Exchange) expectsContinue() bool {
	return e.isHTTP11 && bytes.EqualFold(e.GetField("Expect"), []byte("100-continue"))
}

// MayHaveUnframedBody takes a request without a length. That means an empty body, except in an HTTP/1.0 put or with
// Transfer-Encoding: identity, where the client means the rest of the connection. fasthttp drops that header.
func MayHaveUnframedBody(header *fasthttp.RequestHeader) bool {
	const prefix = "transfer-encoding:"
	for line := range bytes.Lines(header.RawHeaders()) {
		if len(line) >= len(prefix) && bytes.EqualFold(line[:len(prefix)], []byte(prefix)) {
			return true
		}
	}
	return header.IsPut() && !header.IsHTTP11()
}

func (r *bodyReader) Read(destination []byte) (count int, err error) {
	if r.byteCount < len(r.frameBody) {
		count = copy(destination, r.frameBody[r.byteCount:])
		r.byteCount += count
		return count, nil
	}
	if r.err == nil && !r.isStarted {
		r.isStarted, r.err = true, r.startReading()
	}
	if r.err != nil {
		return 0, r.err
	}
	input := &r.exchange.input
	if r.byteCount >= r.renewalOffset {
		r.renewDeadline(min(limits.GetUploadTimeout(r.byteCount), maxUploadStall))
		r.renewalOffset = r.byteCount + progressBytes
	}
	switch {
	case r.exchange.streamed != nil:
		count, r.err = r.readStreamed(destination)
	case r.chunks != nil:
		count, r.err = r.readChunked(destination)
	default:
		count, r.err = r.readSized(destination)
	}
	if r.byteCount += count; r.err != nil {
		input.releaseEmptyBuffer()
	}
	return count, r.err
}

func (r *bodyReader) renewDeadline(timeout time.Duration) {
	if e := r.exchange; e.streamed != nil {
		e.input.deadline = time.Now().Add(timeout)
	} else {
		e.input.renewDeadline(timeout)
	}
}

func (r *bodyReader) startReading() (err error) {
	e := r.exchange
	if r.length == ChunkedLength && e.streamed == nil {
		r.chunks = httputil.NewChunkedReader(e.input.getReader())
	}
	if r.length == ChunkedLength || r.length > maxOnLoopBytes {
		e.Task.Detach()
	}
	if r.awaitsContinue {
		r.awaitsContinue = false
		_, err = e.input.connection.Write([]byte("HTTP/1.1 100 Continue\r\n\r\n"))
	}
	return err
}

func (r *bodyReader) readSized(destination []byte) (int, error) {
	remainingBytes := r.length - r.byteCount
	count, err := r.exchange.input.getReader().Read(destination[:min(len(destination), remainingBytes)])
	if count == remainingBytes {
		return count, io.EOF
	} else if err == io.EOF {
		return count, io.ErrUnexpectedEOF
	}
	return count, err
}

func (r *bodyReader) readChunked(destination []byte) (int, error) {
	count, err := r.chunks.Read(destination)
	if errors.Is(err, io.EOF) {
		var trailer fasthttp.RequestHeader
		if trailerErr := r.exchange.input.readFields(false, trailer.ReadTrailer); trailerErr != nil {
			return count, fmt.Errorf("read the trailer: %w", trailerErr)
		}
		err = cmp.Or(checkTrailer(slices.Values(trailer.PeekTrailerKeys())), err)
	}
	return count, err
}

// discardRest reports whether the connection is now at the start of the next request.
func (r *bodyReader) discardRest() bool {
	if r.err == nil && !r.awaitsContinue && r.length >= 0 && r.length-r.byteCount <= maxDiscardedBytes {
		_, _ = io.Copy(io.Discard, r) // Read keeps the error.
	}
	return r.err == io.EOF //nolint:errorlint // A wrapped EOF is a truncated trailer.
}
