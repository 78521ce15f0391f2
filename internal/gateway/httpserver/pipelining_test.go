package httpserver

import (
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/platform/eventloop/eventlooptest"
	"github.com/corvane/certkv/internal/platform/socket"
)

// handlerFunc answers without a wait.
type handlerFunc func(*Exchange)

func (f handlerFunc) ServeRequest(exchange *Exchange) { f(exchange) }

func (handlerFunc) ServeError(*Exchange, error) {}

func startHandler(t *testing.T, handler handlerFunc) *testServer {
	t.Helper()
	listener, err := socket.Listen("127.0.0.1:0", time.Hour)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return &testServer{t: t, Server: Start(eventlooptest.StartLoop(t), listener, nil, handler, slog.New(slog.DiscardHandler), DefaultIdleTimeout)}
}

// It counts the pipelined requests that pass the other connection's, which does not depend on the machine's load.
func TestPipeliningConnectionDelaysAnotherByFewRequests(t *testing.T) {
	const pipelinedCount, maxPassingCount = 1000, 100
	paths, others := make(chan string, pipelinedCount+3), make(chan net.Conn, 1)
	s := startHandler(t, func(exchange *Exchange) {
		if paths <- string(exchange.Target.Path); string(exchange.Target.Path) == "/first" {
			_, _ = io.WriteString(<-others, "GET /other HTTP/1.1\r\nHost: test\r\n\r\n")
		}
		exchange.SetBody(exchange.GetField("Authorization"))
	})
	other, pipelining := s.connect(), s.connect()
	other.send(other.formatGet("connected"))
	other.requireResponse("")
	others <- other
	pipelining.send(pipelining.formatGet("first") + strings.Repeat("GET / HTTP/1.1\r\nHost: test\r\n\r\n", pipelinedCount))
	for count := 0; <-paths != "/other"; count++ {
		require.Less(t, count, maxPassingCount)
	}
}
