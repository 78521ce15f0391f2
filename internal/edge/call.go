package edge

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/gateway/limits"
	"github.com/corvane/certkv/internal/platform/fairshare"
)

const (
	// maxCallCount leaves a tenant fewer calls than it has credit for on one stream.
	maxCallCount = 5120
	// Waits last minutes, so they have a limit of their own.
	maxWaitCount = 8192
	// stallTimeout ends a transfer to or from a local client that makes no progress.
	stallTimeout = time.Minute
)

var errTooManyCalls = apierror.Errorf(apierror.KindUnavailable, "overloaded",
	"the tenant has its share of the %d calls or the %d waits that the edge process runs at once", maxCallCount, maxWaitCount)

// call is one request of a local client, in either protocol.
type call struct {
	*fasthttp.RequestCtx
	server *Server
	// ctx ends with the caller's timeout, if it has given one.
	ctx     context.Context
	session *session
	// path and query are as the client sent them.
	path, query []byte
	slots       [2]fairshare.Lease // of the call, and of its wait or the gets of its bulk get
	memory      reservation
}

// protocol is the handling of one listener's requests.
type protocol struct {
	serve      func(*call) error
	writeError func(*fasthttp.RequestCtx, error)
}

type callKey struct{}

func (s *Server) serveCall(exchange *fasthttp.RequestCtx, protocol protocol) {
	c := &call{RequestCtx: exchange, server: s, ctx: context.Background()}
	c.memory.pool = s.memory
	c.path, c.query, _ = bytes.Cut(exchange.Request.Header.RequestURI(), []byte("?"))
	exchange.SetUserValue(callKey{}, c)
	if err := protocol.serve(c); err != nil {
		protocol.writeError(exchange, err)
		s.metrics.countFailure(exchange.Response.StatusCode())
	}
	// A response that precedes the end of a put's body leaves workerd's promise pending for ever.
	if length := exchange.Request.Header.ContentLength(); length > 0 || length == chunkedLength {
		if _, err := io.Copy(io.Discard, bodyReader{exchange}); err != nil {
			exchange.SetConnectionClose()
		}
	}
	if s.stopping.Err() != nil {
		exchange.SetConnectionClose()
	}
}

// Close implements io.Closer, which the HTTP server calls once it has written the response.
func (c *call) Close() error {
	c.memory.release()
	for index := range c.slots {
		c.slots[index].Release()
	}
	return nil
}

// admit finds the call's session, and counts the call against its tenant's share.
func (c *call) admit() (err error) {
	if c.session, err = c.server.findSession(&c.Request.Header); err != nil {
		return err
	}
	c.memory.shareID = c.session.getShareID()
	return c.takeSlots(c.server.slots, &c.slots[0], 1)
}

func (c *call) takeSlots(pool *fairshare.Pool, destination *fairshare.Lease, count int) error {
	lease, ok := pool.TryAcquire(c.memory.shareID, int64(count))
	if !ok {
		return errTooManyCalls
	}
	*destination = lease
	return nil
}

// parseQuery refuses a parameter that is not among names, because ignoring it could drop an expiry.
func (c *call) parseQuery(names ...string) (url.Values, error) {
	query, err := url.ParseQuery(string(c.query))
	if err != nil {
		return nil, apierror.Invalidf("query_invalid", "query %.200q cannot be decoded: %v", c.query, err)
	}
	for name, values := range query {
		if len(values) > 1 || len(names) > 0 && !slices.Contains(names, name) {
			return nil, apierror.Invalidf("query_invalid", "query parameter %.100q is unknown or repeated; this request takes: %s",
				name, strings.Join(names, ", "))
		}
	}
	return query, nil
}

// chunkedLength is the ContentLength of a body in chunks.
const chunkedLength = -1

// bodyReader reads a request's body for as long as it progresses.
type bodyReader struct{ exchange *fasthttp.RequestCtx }

func (r bodyReader) Read(destination []byte) (int, error) {
	source, connection := r.exchange.RequestBodyStream(), r.exchange.Conn()
	if source == nil {
		return 0, io.EOF
	}
	_ = connection.SetReadDeadline(time.Now().Add(stallTimeout)) // It fails only if Read does.
	defer connection.SetReadDeadline(time.Time{})                //nolint:errcheck // likewise
	return source.Read(destination)
}

// readBody returns a whole body of at most client.MaxValueBytes.
func (c *call) readBody() (content []byte, err error) {
	length := c.Request.Header.ContentLength()
	capacities := []int{includedBytes, 1 << 20, client.MaxValueBytes + 1}
	if length != chunkedLength {
		length = max(length, 0)
		capacities = []int{length}
	}
	if length == 0 && httpserver.MayHaveUnframedBody(&c.Request.Header) {
		c.SetConnectionClose()
		return nil, apierror.Invalidf("body_incomplete", "the length of the body is unknown; expected Content-Length or Transfer-Encoding: chunked")
	}
	if err := limits.ValidateValueSize(length); err != nil {
		return nil, err
	}
	for _, capacity := range capacities {
		if err := c.memory.waitFor(c.ctx, int64(capacity)); err != nil {
			return nil, err
		}
		content = append(make([]byte, 0, capacity), content...)
		// Unlike io.ReadFull, this tells the last chunk from a connection that ends before it.
		for len(content) < capacity && err == nil {
			var count int
			count, err = bodyReader{c.RequestCtx}.Read(content[len(content):capacity])
			content = content[:len(content)+count]
		}
		switch {
		case len(content) == length, length == chunkedLength && errors.Is(err, io.EOF):
			if names := c.Request.Header.PeekTrailerKeys(); len(names) > 0 { // It could be a condition or a checksum.
				return nil, apierror.Invalidf("header_unsupported", "the request has %.100q as a trailer, which an edge process does not forward", names[0])
			}
			return content, nil
		case err != nil:
			c.SetConnectionClose()
			return nil, apierror.Invalidf("body_incomplete", "the request's body ends after %d bytes: %v", len(content), err)
		}
	}
	return nil, apierror.Errorf(apierror.KindTooLarge, "value_too_large", "value exceeds the limit of %d bytes", client.MaxValueBytes)
}
