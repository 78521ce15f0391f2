package httpio

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/internal/gateway"
)

const (
	// fasthttp reads this much of a body before it calls the handler.
	prefetchedBodyBytes = 8 << 10
	// ChunkedLength is the content length of a chunked body.
	ChunkedLength = -1
)

var errUnframedBody = errors.New("its length is unknown; expected Content-Length or Transfer-Encoding: chunked")

// OpenBody returns the request's body and its length, which is negative if it is unknown. Reads return io.EOF
// only after a complete body, and fail once the client falls behind gateway.GetUploadTimeout.
func OpenBody(ctx *fasthttp.RequestCtx) (io.Reader, int) {
	reader := &bodyReader{source: ctx.RequestBodyStream(), connection: ctx.Conn(), length: ctx.Request.Header.ContentLength()}
	if reader.source == nil {
		if !ctx.IsPut() || !mayHaveUnframedBody(&ctx.Request.Header) {
			return http.NoBody, 0
		}
		ctx.SetConnectionClose()
		DrainOnClose(ctx)
		reader.length = ChunkedLength
	}
	return reader, reader.length
}

// mayHaveUnframedBody takes a request without a length. fasthttp gives it an empty body, also if it is HTTP/1.0 or
// has Transfer-Encoding: identity, where the client means the rest of the connection.
func mayHaveUnframedBody(header *fasthttp.RequestHeader) bool {
	isTransferEncoding := func(line []byte) bool { return bytes.HasPrefix(line, []byte("transfer-encoding:")) }
	return !header.IsHTTP11() || slices.ContainsFunc(bytes.Split(bytes.ToLower(header.RawHeaders()), []byte("\n")), isTransferEncoding)
}

type bodyReader struct {
	source     io.Reader // nil for an unframed body
	connection net.Conn
	length     int
	start      time.Time // of the first read, because waiting for memory is not the client's delay
	byteCount  int
}

func (r *bodyReader) Read(destination []byte) (int, error) {
	if r.source == nil {
		return 0, errUnframedBody
	}
	if r.length < 0 || r.length > prefetchedBodyBytes {
		if r.start.IsZero() {
			r.start = time.Now()
		}
		if err := r.connection.SetReadDeadline(r.start.Add(gateway.GetUploadTimeout(r.byteCount))); err != nil {
			return 0, err
		}
	}
	count, err := r.source.Read(destination)
	r.byteCount += count
	if err == io.EOF && r.byteCount < r.length {
		err = io.ErrUnexpectedEOF
	}
	return count, err
}

// ReadBody returns a small request body.
func ReadBody(ctx *fasthttp.RequestCtx, maxBytes int) ([]byte, error) {
	source, _ := OpenBody(ctx)
	content, err := io.ReadAll(io.LimitReader(source, int64(maxBytes)+1))
	switch {
	case len(content) > maxBytes:
		return nil, gateway.Errorf(http.StatusRequestEntityTooLarge, "body_too_large", "the request body exceeds the limit of %d bytes", maxBytes)
	case err != nil:
		return nil, gateway.NewUploadError(len(content), err)
	}
	return content, nil
}
