package dispatch

import (
	"bufio"
	"bytes"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/socket"
)

// request is a connection and the first bytes that it sent.
type request struct {
	gateway.Prefetch
	isPrefetched bool
	connection   *socket.PolledConn
	input        []byte
}

// requestReader holds the buffers with which one goroutine looks at new requests.
type requestReader struct {
	dispatcher *Dispatcher
	received   []byte
	source     bytes.Reader
	buffered   *bufio.Reader
	header     fasthttp.RequestHeader
}

func newRequestReader(d *Dispatcher) *requestReader {
	size := d.server.ReadBufferSize
	return &requestReader{dispatcher: d, received: make([]byte, size), buffered: bufio.NewReaderSize(nil, size)}
}

// readRequest returns the prefetch that the connection's request needs. Without one, it has passed the connection on.
func (r *requestReader) readRequest(connection *socket.PolledConn, now time.Time) *gateway.Prefetch {
	d := r.dispatcher
	count, err := connection.TryRead(r.received)
	if err != nil {
		connection.Close()
		return nil
	} else if count == 0 {
		connection.Release(now.Add(d.server.IdleTimeout))
		return nil
	}
	next := &request{connection: connection, input: bytes.Clone(r.received[:count])}
	next.Request = next
	if r.parseWholeRead(next.input) {
		token, key := d.findKey(&r.header)
		if next.isPrefetched = d.gateway.PreparePrefetch(&next.Prefetch, token, key, now); next.isPrefetched {
			return &next.Prefetch
		}
	}
	go d.serveRequests([]*gateway.Prefetch{&next.Prefetch})
	return nil
}

// parseWholeRead reports whether input is exactly one GET or HEAD without a body.
func (r *requestReader) parseWholeRead(input []byte) bool {
	if !bytes.HasPrefix(input, []byte("GET ")) && !bytes.HasPrefix(input, []byte("HEAD ")) {
		return false
	}
	r.source.Reset(input)
	r.buffered.Reset(&r.source)
	if r.header.Read(r.buffered) != nil || r.buffered.Buffered()+r.source.Len() > 0 {
		return false
	}
	const chunkedLength = -1
	return r.header.ContentLength() <= 0 && r.header.ContentLength() != chunkedLength
}
