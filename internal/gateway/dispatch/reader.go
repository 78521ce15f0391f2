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
	isWholePut   bool // input is one PUT with its whole value, and keeps the connection open
	connection   *socket.PolledConn
	input        []byte
	tenantID     uint64 // 0 if unknown
	cost         gateway.Cost
	isCharged    bool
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
	next := &request{connection: connection, input: bytes.Clone(r.received[:count])}
	next.Request = next
	rest, err := r.parseHeader(next.input)
	if err != nil {
		return next // the server waits for the rest, or reports the error
	}
	tenant := d.gateway.FindGrant(httpio.GetBearerToken(&r.header), now).Tenant
	next.tenantID, next.cost = tenant.ID, httpio.GetRequestCost(&r.header)
	length := r.header.ContentLength()
	// Only input that is one whole read can be answered without waiting for the client.
	isWhole := len(rest) == 0 && length <= 0 && length != httpio.ChunkedLength
	if isWhole && next.tenantID != 0 && (r.header.IsGet() || r.header.IsHead()) {
		key, needsValue := d.findKey(&r.header)
		next.isPrefetched = d.gateway.PreparePrefetch(&next.Prefetch, next.tenantID, key, now)
		next.NeedsValue = needsValue && !d.gateway.IsNearRateLimit(tenant, now)
	}
	next.isWholePut = r.header.IsPut() && len(rest) == length && next.tenantID != 0 && r.header.IsHTTP11() && !r.header.ConnectionClose()
	return next
}

// parseHeader sets r.header, and returns the input that follows it.
func (r *requestReader) parseHeader(input []byte) (rest []byte, err error) {
	r.source.Reset(input)
	r.buffered.Reset(&r.source)
	err = r.header.Read(r.buffered)
	return input[len(input)-r.buffered.Buffered()-r.source.Len():], err
}
