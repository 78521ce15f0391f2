package dispatch

import (
	"bufio"
	"bytes"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/socket"
)

// request is a connection and the first bytes that it sent.
type request struct {
	gateway.Prefetch
	isPrefetched bool
	connection   *socket.PolledConn
	input        []byte
	tenantID     uint64 // 0 if unknown
	cost         int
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

// readRequest returns nil if the connection sent nothing, and has then been released or closed.
func (r *requestReader) readRequest(connection *socket.PolledConn, now time.Time) *request {
	d := r.dispatcher
	count, err := connection.TryRead(r.received)
	if err != nil {
		connection.Close()
		return nil
	} else if count == 0 {
		connection.Release(now.Add(d.server.IdleTimeout))
		return nil
	}
	next := &request{connection: connection, input: bytes.Clone(r.received[:count]), cost: otherRequestCost}
	next.Request = next
	r.source.Reset(next.input)
	r.buffered.Reset(&r.source)
	if r.header.Read(r.buffered) != nil {
		return next // the server waits for the rest, or reports the error
	}
	next.tenantID = d.gateway.FindTenantID(httpio.GetBearerToken(&r.header), now)
	length := r.header.ContentLength()
	// Only input that is one whole read can be answered without waiting for the client.
	isWhole := r.buffered.Buffered()+r.source.Len() == 0 && length <= 0 && length != httpio.ChunkedLength
	if isWhole && next.tenantID != 0 && (r.header.IsGet() || r.header.IsHead()) &&
		d.gateway.PreparePrefetch(&next.Prefetch, next.tenantID, d.findKey(&r.header), now) {
		next.isPrefetched, next.cost = true, getCost
	}
	return next
}
