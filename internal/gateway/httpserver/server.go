// Package httpserver serves HTTP/1.1, plain or over TLS, on an event loop. fasthttp parses the requests.
// Its own server needs a goroutine per connection, and so two thread wakeups per request. See journal/event-loop.md.
package httpserver

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/gateway/streamserver"
	"github.com/corvane/certkv/internal/platform/eventloop"
	"github.com/corvane/certkv/internal/platform/socket"
)

const (
	// MaxHeaderBytes has room for a list's prefix, start and cursor: a key is up to 3,072 bytes when percent-encoded.
	MaxHeaderBytes = 16 << 10
	// StallTimeout is the time after which a listener closes a connection whose peer accepts no bytes.
	StallTimeout = 15 * time.Second
	// DefaultIdleTimeout is how long a connection stays open between requests.
	DefaultIdleTimeout = 2 * time.Minute

	maxConnections    = 16384
	headerTimeout     = 10 * time.Second
	idleCheckInterval = 2 * time.Second
	evictionInterval  = 10 * time.Millisecond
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
	streams  *streamserver.Server
	isSecure bool
	stopped  chan struct{} // no more connections are accepted

	idleTimeout    time.Duration
	keepAliveValue []byte

	waits      *waitTable
	isDraining atomic.Bool
	// drainedCount counts the responses that closed their connection because of isDraining.
	drainedCount atomic.Int64
}

// Start serves a listener of socket.Listen until Shutdown. It serves HTTPS unless tlsConfig is nil.
func Start(loop *eventloop.Loop, listener net.Listener, tlsConfig *tls.Config, handler Handler, logger *slog.Logger, idleTimeout time.Duration) *Server {
	s := &Server{loop: loop, handler: handler, listener: listener, logger: logger, isSecure: tlsConfig != nil, stopped: make(chan struct{}), waits: newWaitTable()}
	s.idleTimeout, s.keepAliveValue = idleTimeout, fmt.Appendf(nil, "timeout=%d", idleTimeout/time.Second)
	go socket.GrowDescriptorTable(maxConnections)
	s.streams = streamserver.New(loop, s.takeStreamedRequest)
	s.poller = socket.NewPoller(loop, tlsConfig, s.serveConnection)
	go s.acceptConnections()
	go s.closeIdleConnections()
	return s
}

func (s *Server) acceptConnections() {
	defer close(s.stopped)
	acceptor := s.newAcceptor()
	for {
		connection, err := acceptor.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if s.waitForDescriptors(); err == nil {
			err = s.poller.Add(connection, time.Now().Add(headerTimeout))
		}
		if err != nil {
			s.logger.Warn("cannot accept a connection", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

// waitForDescriptors evicts until one more connection leaves the descriptors with which the gateway dials nodes.
func (s *Server) waitForDescriptors() {
	for !s.poller.EvictExcess(maxConnections) && !s.isDraining.Load() {
		time.Sleep(evictionInterval)
	}
}

func (s *Server) closeIdleConnections() {
	for ticks := time.Tick(idleCheckInterval); ; {
		select {
		case now := <-ticks:
			s.poller.CloseIdle(now)
			s.waitForDescriptors()
		case <-s.poller.GetShortages(): // Open connections take more descriptors when their peers become slow.
			s.waitForDescriptors()
		case <-s.stopped:
			return
		}
	}
}

func (s *Server) serveConnection(connection *socket.PolledConn) {
	s.serveRequests(s.takeExchange(connection.Task, connection, connection.ReadyAt))
}

// serveRequests answers the requests that have arrived, until one is suspended.
func (s *Server) serveRequests(exchange *Exchange) {
	for {
		err := exchange.readHeader()
		if err != nil && (errors.Is(err, errNoInput) || errors.Is(err, errPeerClosed)) {
			exchange.finish()
			leaveConnection(exchange, errors.Is(err, errNoInput))
			return
		}
		if !exchange.callHandler(err) || !s.finishRequest(exchange, err) {
			return
		}
	}
}

// finishRequest sends the response. Unless another request has begun, it then leaves the connection.
func (s *Server) finishRequest(exchange *Exchange, headerErr error) (hasNextRequest bool) {
	if exchange.isUpgrade {
		s.serveStream(exchange)
		return false
	}
	isReusable := s.sendResponse(exchange, headerErr)
	if exchange.finish(); !isReusable || exchange.input.countBuffered() == 0 {
		leaveConnection(exchange, isReusable)
		return false
	}
	exchange.StartedAt = time.Now()
	exchange.Task.Yield() // A client that pipelines gets one request per poll, like any other.
	return true
}

func leaveConnection(exchange *Exchange, isReusable bool) {
	connection, idleTimeout := exchange.input.connection, exchange.server.idleTimeout
	if exchange.recycle(); isReusable {
		connection.Release(time.Now().Add(idleTimeout))
	} else {
		connection.Close()
	}
}

// sendResponse reports whether the connection can carry another request.
func (s *Server) sendResponse(exchange *Exchange, headerErr error) (isReusable bool) {
	// The rest of a body must never be taken for the next request.
	isConsumed := headerErr == nil && exchange.body.discardRest()
	isReusable = isConsumed && !exchange.isLastRequest && (!exchange.ShouldReconnect || exchange.input.countBuffered() > 0)
	if s.isDraining.Load() {
		isReusable = false
		s.drainedCount.Add(1)
	}
	if !isReusable {
		exchange.SetField("Connection", "close")
	} else if exchange.AddField("Keep-Alive", s.keepAliveValue); !exchange.isHTTP11 {
		exchange.SetField("Connection", "keep-alive")
	}
	var err error
	if exchange.frames != nil {
		err = s.answerBatch(exchange)
	} else {
		err = exchange.writeResponse()
	}
	if err != nil || isReusable {
		return err == nil
	}
	exchange.finish()
	exchange.input.releaseBuffer()
	if isConsumed {
		exchange.input.connection.Linger(s.isDraining.Load)
	} else if !errors.Is(cmp.Or(headerErr, exchange.body.err), os.ErrDeadlineExceeded) {
		exchange.input.connection.Drain(s.isDraining.Load)
	}
	return false
}
