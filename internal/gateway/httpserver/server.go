// Package httpserver serves HTTP/1.1, plain or over TLS, on an event loop. fasthttp parses and encodes the messages.
// Its own server needs a goroutine per connection, and so two thread wakeups per request. See journal/event-loop.md.
package httpserver

import (
	"cmp"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/eventloop"
	"github.com/corvane/certkv/internal/socket"
)

const (
	// MaxHeaderBytes has room for a list's prefix, start and cursor: a key is up to 3,072 bytes when percent-encoded.
	MaxHeaderBytes = 16 << 10
	// StallTimeout is the time after which a listener closes a connection whose peer accepts no bytes.
	StallTimeout = 15 * time.Second

	maxConnections    = 16384
	headerTimeout     = 10 * time.Second
	idleTimeout       = 2 * time.Minute
	idleCheckInterval = 2 * time.Second
	acceptRetryDelay  = 100 * time.Millisecond
)

// Handler sets the responses. It runs in the request's task.
type Handler interface {
	ServeRequest(exchange *Exchange)
	// ServeError answers a request whose header could not be read.
	ServeError(exchange *Exchange, err error)
}

// Server serves the connections of one listener.
type Server struct {
	loop     *eventloop.Loop
	handler  Handler
	listener net.Listener
	logger   *slog.Logger
	poller   *socket.Poller
	stopped  chan struct{} // no more connections are accepted

	isDraining atomic.Bool
	// drainedCount counts the responses that closed their connection because of isDraining.
	drainedCount atomic.Int64
}

// Start serves a listener of socket.Listen until Shutdown. It serves HTTPS unless tlsConfig is nil.
func Start(loop *eventloop.Loop, listener net.Listener, tlsConfig *tls.Config, handler Handler, logger *slog.Logger) *Server {
	s := &Server{loop: loop, handler: handler, listener: listener, logger: logger, stopped: make(chan struct{})}
	s.poller = socket.NewPoller(loop, tlsConfig, s.serveConnection)
	go s.acceptConnections()
	go s.closeIdleConnections()
	return s
}

func (s *Server) acceptConnections() {
	defer close(s.stopped)
	acceptor := socket.NewAcceptor(s.listener)
	for {
		connection, err := acceptor.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err == nil:
			s.poller.EvictExcess(maxConnections)
			err = s.poller.Add(connection, time.Now().Add(headerTimeout))
		}
		if err != nil {
			s.logger.Warn("cannot accept a connection", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (s *Server) closeIdleConnections() {
	for ticks := time.Tick(idleCheckInterval); ; {
		select {
		case now := <-ticks:
			s.poller.CloseIdle(now)
		case <-s.stopped:
			return
		}
	}
}

// serveConnection answers the requests that have arrived, and then releases or closes the connection.
func (s *Server) serveConnection(connection *socket.PolledConn) {
	exchange := exchangePool.Get().(*Exchange)
	defer exchangePool.Put(exchange)
	defer exchange.input.releaseBuffer()
	exchange.Task, exchange.StartedAt, exchange.input.connection = connection.Task, connection.ReadyAt, connection
	for ; ; exchange.StartedAt = time.Now() {
		err := exchange.readHeader()
		switch {
		case errors.Is(err, errNoInput):
		case errors.Is(err, errPeerClosed) || !s.answerRequest(exchange, err):
			connection.Close()
			return
		case exchange.input.countBuffered() > 0:
			continue
		}
		connection.Release(time.Now().Add(idleTimeout))
		return
	}
}

func (s *Server) callHandler(exchange *Exchange, headerErr error) {
	if headerErr == nil {
		s.handler.ServeRequest(exchange)
	} else {
		s.handler.ServeError(exchange, headerErr)
	}
}

// answerRequest reports whether the connection can carry another request.
func (s *Server) answerRequest(exchange *Exchange, headerErr error) (isReusable bool) {
	defer exchange.finish()
	s.callHandler(exchange, headerErr)
	// The rest of a body must never be taken for the next request.
	isConsumed := headerErr == nil && exchange.body.discardRest()
	isReusable = isConsumed && !exchange.Request.Header.ConnectionClose()
	if s.isDraining.Load() {
		isReusable = false
		s.drainedCount.Add(1)
	}
	if exchange.frames != nil {
		return s.answerBatch(exchange, isReusable) == nil && isReusable
	}
	if exchange.writeResponse(isReusable) != nil {
		return false
	}
	if !isConsumed && !errors.Is(cmp.Or(headerErr, exchange.body.err), os.ErrDeadlineExceeded) {
		exchange.finish()
		exchange.input.connection.Drain()
	}
	return isReusable
}
