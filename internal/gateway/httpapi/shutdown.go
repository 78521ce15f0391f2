package httpapi

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/dispatch"
	"github.com/corvane/certkv/internal/pace"
	"github.com/corvane/certkv/internal/socket"
)

const (
	// acceptTimeout bounds the wait for an empty accept queue.
	acceptTimeout = time.Second
	// Idle connections are closed once no request was in progress for quietPeriod, or after drainTimeout.
	quietPeriod       = time.Second
	drainTimeout      = 8 * time.Second
	drainPollInterval = 20 * time.Millisecond
	// shutdownTimeout bounds everything after Options.ShutdownDelay.
	shutdownTimeout = 18 * time.Second
)

// shutdownState stops a dispatcher without failing a request. HTTP/1.1 can tell a client to leave only in a response:
// closing an idle connection races with its next request. See journal/gateway-shutdown.md.
type shutdownState struct {
	isAnnounced, isDraining atomic.Bool
	// drainedCount counts the responses that closed their connection because of isDraining.
	drainedCount atomic.Int64
}

func (s *shutdownState) checkReadiness() error {
	if s.isAnnounced.Load() {
		return gateway.Errorf(http.StatusServiceUnavailable, "shutting_down", "the gateway is shutting down")
	}
	return nil
}

// closeIfDraining is called between a handler and the sending of its response.
func (s *shutdownState) closeIfDraining(ctx *fasthttp.RequestCtx) {
	if s.isDraining.Load() {
		ctx.SetConnectionClose()
		s.drainedCount.Add(1)
	}
}

// stopDispatcher serves for delay while load balancers notice the failing readiness check, and then refuses new
// connections and closes the open ones. served receives the result of dispatcher.Serve.
func (s *shutdownState) stopDispatcher(ctx context.Context, dispatcher *dispatch.Dispatcher, listener net.Listener, served <-chan error, delay time.Duration) error {
	s.isAnnounced.Store(true)
	time.Sleep(delay)
	ctx, cancel := context.WithTimeout(ctx, shutdownTimeout)
	defer cancel()
	_ = socket.RefuseConnections(listener) // Without it, new connections are served until the drain ends.
	s.isDraining.Store(true)
	s.waitUntilQuiet(ctx, dispatcher)
	acceptCtx, cancelAccept := context.WithTimeout(ctx, acceptTimeout)
	defer cancelAccept()
	listenerErr := errors.Join(socket.StopListening(acceptCtx, listener), <-served)
	return errors.Join(listenerErr, dispatcher.ShutdownWithContext(ctx))
}

// waitUntilQuiet counts a stalled request as activity, because its client then turns to its idle connections.
func (s *shutdownState) waitUntilQuiet(ctx context.Context, dispatcher *dispatch.Dispatcher) {
	if dispatcher.CountConnections() == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	var lastCount int64
	for quietSince := time.Now(); time.Since(quietSince) < quietPeriod && pace.Sleep(ctx, drainPollInterval); {
		if count := s.drainedCount.Load(); count != lastCount || dispatcher.IsBusy() {
			lastCount, quietSince = count, time.Now()
		}
	}
}
