package httpapi

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/gateway/gatewaytest"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/platform/socket"
)

// blockingHandler answers no request until released is closed.
type blockingHandler struct {
	httpserver.Handler
	started, released chan struct{}
}

func (h blockingHandler) ServeRequest(exchange *httpserver.Exchange) {
	exchange.Task.Detach()
	close(h.started)
	<-h.released
	h.Handler.ServeRequest(exchange)
}

func TestGatewayServesWhileASlowRequestDelaysItsStop(t *testing.T) {
	s, addresses := &server{gateway: gatewaytest.Start(t)}, make(chan string, 2)
	startHTTPServer := func(handler httpserver.Handler) (*httpserver.Server, error) {
		listener, err := socket.Listen("127.0.0.1:0", httpserver.StallTimeout)
		if err != nil {
			return nil, err
		}
		addresses <- listener.Addr().String()
		return httpserver.Start(s.gateway.Loop, listener, nil, handler, s.gateway.Logger, httpserver.DefaultIdleTimeout), nil
	}
	const requestLine = "GET /healthz"
	handler := blockingHandler{s, make(chan struct{}), make(chan struct{})}
	httpServer, err := startHTTPServer(handler)
	require.NoError(t, err)
	slow := sendRequest(t, <-addresses, requestLine, "\r\n")
	<-handler.started

	stopped := make(chan error, 1)
	go func() {
		stopped <- stopWithoutOutage(t.Context(), httpServer, time.Millisecond, func() (*httpserver.Server, error) { return startHTTPServer(s) })
	}()
	require.Eventually(t, func() bool { return len(addresses) > 0 }, time.Minute, time.Millisecond, "no new listener was opened")
	require.Contains(t, readResponse(t, sendRequest(t, <-addresses, requestLine, "Connection: close\r\n\r\n")), "HTTP/1.1 200")
	require.Empty(t, stopped)

	close(handler.released)
	response, err := io.ReadAll(slow)
	require.NoError(t, err)
	require.Contains(t, string(response), "HTTP/1.1 200")
	require.NoError(t, <-stopped)
}
