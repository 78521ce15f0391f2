// Package httpio holds the HTTP handling that the gateway's APIs share: connections, request bodies,
// parameters and response encoding.
package httpio

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/internal/rpc"
)

const (
	// The kernel closes a connection whose client accepts no bytes for this long.
	stalledClientTimeout = 15 * time.Second
	drainTimeout         = 2 * time.Second
)

type listener struct{ *net.TCPListener }

// Listen returns a listener whose connections the other functions of this package can control.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	bound, err := rpc.NewListenConfig(stalledClientTimeout).Listen(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return listener{bound.(*net.TCPListener)}, nil
}

func (l listener) Accept() (net.Conn, error) {
	accepted, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	return &connection{Conn: accepted}, nil
}

type connection struct {
	net.Conn
	mustDrain atomic.Bool
}

// Close with unread input would reset the connection, and the client could lose the response.
func (c *connection) Close() error {
	if c.mustDrain.Load() && c.Conn.(*net.TCPConn).CloseWrite() == nil && c.SetReadDeadline(time.Now().Add(drainTimeout)) == nil {
		_, _ = io.Copy(io.Discard, c.Conn)
	}
	return c.Conn.Close()
}

// DrainOnClose lets a client that is still sending read the response before its connection closes.
func DrainOnClose(ctx *fasthttp.RequestCtx) {
	raw := ctx.Conn()
	if secure, ok := raw.(*tls.Conn); ok {
		raw = secure.NetConn()
	}
	if own, ok := raw.(*connection); ok {
		own.mustDrain.Store(true)
	}
}

// PrepareForUnreadBody is called after a handler, which may have refused a request without reading its body.
func PrepareForUnreadBody(ctx *fasthttp.RequestCtx) {
	if length := ctx.Request.Header.ContentLength(); ctx.Response.StatusCode() >= fasthttp.StatusBadRequest && (length > prefetchedBodyBytes || length == chunkedLength) {
		ctx.SetConnectionClose()
		DrainOnClose(ctx)
	}
}
