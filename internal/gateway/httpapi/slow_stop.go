package httpapi

import (
	"context"
	"errors"
	"time"

	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/platform/pace"
)

// relistenDelay exceeds the time in which a Shutdown closes its listener.
const relistenDelay = 10 * time.Second

// stopWithoutOutage shuts httpServer down. A stalled client can delay that by minutes, and no successor can start meanwhile. So
// after delay, a server of startServer takes new connections until then, unless servingCtx ends.
func stopWithoutOutage(servingCtx context.Context, httpServer *httpserver.Server, delay time.Duration, startServer func() (*httpserver.Server, error)) error {
	ctx := context.WithoutCancel(servingCtx)
	servingCtx, stopServing := context.WithCancel(servingCtx)
	stopped := make(chan error, 1)
	go func() {
		defer stopServing()
		stopped <- httpServer.Shutdown(ctx)
	}()
	for pace.Sleep(servingCtx, delay) {
		if interimServer, err := startServer(); err == nil { // Otherwise the address is still, or again, in use.
			<-servingCtx.Done()
			return errors.Join(interimServer.Shutdown(ctx), <-stopped)
		}
	}
	return <-stopped
}
