package httpserver

import (
	"context"
	"errors"
	"time"

	"github.com/corvane/certkv/internal/platform/pace"
	"github.com/corvane/certkv/internal/platform/socket"
)

const (
	// acceptTimeout bounds the wait for an empty accept queue.
	acceptTimeout = time.Second
	// Idle connections are closed once no request was in progress for quietPeriod, or after drainTimeout.
	quietPeriod       = time.Second
	drainTimeout      = 8 * time.Second
	drainPollInterval = 20 * time.Millisecond
)

// Shutdown refuses new connections, and closes the open ones without failing a request. HTTP/1.1 can tell a client to
// leave only in a response: closing an idle connection races with its next request.
// It waits for a transfer as long as that progresses, or until ctx ends.
func (s *Server) Shutdown(ctx context.Context) error {
	_ = socket.RefuseConnections(s.listener) // Without it, new connections are served until the drain ends.
	s.isDraining.Store(true)
	s.streams.Drain()
	s.waits.endAll()
	s.waitUntilQuiet(ctx)
	acceptCtx, cancelAccept := context.WithTimeout(ctx, acceptTimeout)
	defer cancelAccept()
	err := socket.StopListening(acceptCtx, s.listener)
	for <-s.stopped; s.poller.Count() > 0; s.poller.CloseIdle(time.Now().Add(s.idleTimeout + headerTimeout)) {
		if !pace.Sleep(ctx, drainPollInterval) {
			return errors.Join(err, ctx.Err())
		}
	}
	return err
}

// waitUntilQuiet counts a stalled request as activity, because its client then turns to its idle connections.
func (s *Server) waitUntilQuiet(ctx context.Context) {
	if s.poller.Count() == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	var lastCount int64
	for quietSince := time.Now(); time.Since(quietSince) < quietPeriod && pace.Sleep(ctx, drainPollInterval); {
		if count := s.drainedCount.Load(); count != lastCount || s.poller.IsAnyOwned() {
			lastCount, quietSince = count, time.Now()
		}
	}
}
