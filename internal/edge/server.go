// Package edge is the process that connects the runtimes of one host to a cluster. It is a client, not a node: the
// cluster authenticates, limits and bills each of its requests.
package edge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/maypok86/otter/v2"
	"github.com/valyala/fasthttp"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/corvane/certkv/internal/edge/keycache"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/platform/bootclock"
	"github.com/corvane/certkv/internal/platform/congestion"
	"github.com/corvane/certkv/internal/platform/fairshare"
	"github.com/corvane/certkv/internal/platform/pace"
	"github.com/corvane/certkv/internal/platform/socket"
	"github.com/corvane/certkv/internal/transport"
)

// The defaults of Options.
const (
	DefaultCacheBytes        = 1 << 30
	DefaultMemoryBudgetBytes = 512 << 20
	DefaultMaxGatewayCount   = 4
)

const (
	maxHeaderBytes     = 16 << 10
	maxConnectionCount = 16_384
	// After the listeners are closed, each response closes its connection. Idle ones stay open for drainTime, because a
	// call fails if its client has just chosen the connection that is being closed.
	drainTime = 250 * time.Millisecond
	// shutdownTimeout exceeds a call's retries.
	shutdownTimeout = time.Minute
)

// Options configures an edge process. Zero sizes select the defaults.
type Options struct {
	// Client names the gateways. Its Token is the edge token, or empty.
	Client                        transport.Config
	CacheBytes, MemoryBudgetBytes int64
	MaxGatewayCount               int
	// SourceIP, unless nil, is the address to dial from.
	SourceIP net.IP
	Logger   *slog.Logger
}

func (o *Options) dialGateway(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := congestion.Dialer{Timeout: transport.DialTimeout}
	if o.SourceIP != nil {
		dialer.LocalAddr = &net.TCPAddr{IP: o.SourceIP}
	}
	connection, err := dialer.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return socket.Wrap(connection)
}

// Server serves workerd's protocol and the native tenant API.
type Server struct {
	logger   *slog.Logger
	gateways *transport.Transport
	// edgeTransport is nil without an edge token.
	edgeTransport            *transport.Transport
	sessions                 *otter.Cache[sessionKey, *session]
	cache                    *keycache.Cache
	slots, waitSlots, memory *fairshare.Pool
	watchSlots               *semaphore.Weighted
	metrics                  *metrics
	readClock                func() bootclock.Reading
	// stopping ends when the shutdown starts. That ends the waits, but no other call.
	stopping      context.Context
	startStopping context.CancelFunc
}

// New checks options. It opens no connection.
func New(options Options) (_ *Server, err error) {
	s := &Server{
		logger: options.Logger, readClock: bootclock.Read, watchSlots: semaphore.NewWeighted(maxWatchCount),
		sessions: otter.Must(&otter.Options[sessionKey, *session]{MaximumSize: maxSessionCount}),
		cache:    keycache.New(cmp.Or(options.CacheBytes, DefaultCacheBytes)),
		slots:    fairshare.NewPool(maxCallCount), waitSlots: fairshare.NewPool(maxWaitCount),
		memory: fairshare.NewPool(cmp.Or(options.MemoryBudgetBytes, DefaultMemoryBudgetBytes)),
	}
	s.metrics = newMetrics(s)
	logLimit := &rate.Sometimes{Interval: time.Second}
	options.Client.OnRetry = func(err error) {
		s.metrics.retries.Inc()
		logLimit.Do(func() { s.logger.Warn("repeating a request", "error", err) })
	}
	host := transport.HostOptions{MaxGatewayCount: cmp.Or(options.MaxGatewayCount, DefaultMaxGatewayCount), Dial: options.dialGateway}
	if s.gateways, err = transport.NewForHost(options.Client, host); err != nil {
		return nil, err
	}
	if options.Client.Token != "" {
		if s.edgeTransport, err = s.gateways.ForkWithToken(options.Client.Token); err != nil {
			return nil, fmt.Errorf("edge token: %w", err)
		}
	}
	s.stopping, s.startStopping = context.WithCancel(context.Background())
	return s, nil
}

// Serve runs until ctx ends, and then finishes the calls in progress. It closes the listeners, of which one may be nil.
func (s *Server) Serve(ctx context.Context, workerdListener, nativeListener net.Listener) error {
	defer s.gateways.Close()
	defer s.startStopping()
	tasks, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, s.startStopping)
	for index, listener := range []net.Listener{workerdListener, nativeListener} {
		if listener != nil {
			tasks.Go(func() error {
				return s.serveListener(ctx, listener, []protocol{workerdProtocol, nativeProtocol}[index])
			})
		}
	}
	if s.edgeTransport != nil {
		tasks.Go(func() error { return s.checkEdgeToken(ctx) })
	}
	return tasks.Wait()
}

func (s *Server) serveListener(ctx context.Context, bound net.Listener, protocol protocol) error {
	listener := newClientListener(bound)
	defer listener.Close()
	if s.edgeTransport != nil && !isLocal(listener.Addr()) {
		return fmt.Errorf("the address %s is not a loopback address or a Unix socket; with an edge token, whoever reaches it can act as any tenant", listener.Addr())
	}
	// An idle connection has no timeout, because closing it could fail the call that its client is about to send.
	server := &fasthttp.Server{
		Handler:      func(exchange *fasthttp.RequestCtx) { s.serveCall(exchange, protocol) },
		ErrorHandler: func(exchange *fasthttp.RequestCtx, err error) { refuseMalformed(exchange, err, protocol) },
		Concurrency:  maxConnectionCount, ReadBufferSize: maxHeaderBytes,
		// The handler reads the body, once the tenant has the memory for it.
		StreamRequestBody: true, MaxRequestBodySize: 1, DisablePreParseMultipartForm: true,
		NoDefaultServerHeader: true, NoDefaultDate: true, NoDefaultContentType: true, SecureErrorLogMessage: true,
		Logger: slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
	}
	served := make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	select {
	case err := <-served:
		return fmt.Errorf("accept on %s: %w", listener.Addr(), cmp.Or(err, net.ErrClosed))
	case <-ctx.Done():
	}
	err := errors.Join(listener.Close(), <-served)
	time.Sleep(drainTime)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	return errors.Join(err, server.ShutdownWithContext(ctx))
}

// refuseMalformed answers a request whose header cannot be read. Its length is unknown, so it reads until the client pauses.
func refuseMalformed(exchange *fasthttp.RequestCtx, err error, protocol protocol) {
	const pauseTime = 500 * time.Millisecond
	connection, scratch := exchange.Conn(), make([]byte, 64<<10)
	for endAt := time.Now().Add(stallTimeout); time.Now().Before(endAt) && connection.SetReadDeadline(time.Now().Add(pauseTime)) == nil; {
		if _, err := connection.Read(scratch); err != nil {
			break
		}
	}
	if _, isTooLong := errors.AsType[*fasthttp.ErrSmallBuffer](err); isTooLong {
		err = fmt.Errorf("the request line and headers, which include the metadata, exceed the limit of %d bytes", maxHeaderBytes)
	}
	cause, _, _ := strings.Cut(err.Error(), ": buffer size=") // What follows quotes the request, with its token.
	protocol.writeError(exchange, apierror.Invalidf("request_malformed", "the request cannot be read: %.200s", cause))
}

// checkEdgeToken fails if the token is of another kind. An admin token would work, but without the tenants' limits.
func (s *Server) checkEdgeToken(ctx context.Context) error {
	for ctx.Err() == nil {
		err := s.edgeTransport.Send(ctx, &transport.Request{Method: http.MethodGet, Target: "/v1/usage", IsIdempotent: true, MaxResponseBytes: maxHeaderBytes})
		refusal, _ := errors.AsType[*transport.Error](err)
		switch {
		case refusal != nil && refusal.Code == "tenant_id_required":
			return nil
		case err == nil || refusal != nil && refusal.Code != "" && (errors.Is(err, transport.ErrUnauthorized) || errors.Is(err, transport.ErrForbidden)):
			return errors.New("the token of --token-file is not an edge token of this cluster; create one with `certkv admin-token create --edge`")
		case ctx.Err() == nil:
			s.logger.Warn("no gateway has answered yet", "error", err)
			pace.Sleep(ctx, time.Second)
		}
	}
	return nil
}
