package httpserver

import (
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/platform/eventloop/eventlooptest"
	"github.com/corvane/certkv/internal/platform/socket"
)

func TestIdleConnectionIsClosedAfterTheAnnouncedTimeout(t *testing.T) {
	t.Parallel()
	listener, err := socket.Listen("127.0.0.1:0", time.Hour)
	require.NoError(t, err)
	defer listener.Close()
	Start(eventlooptest.StartLoop(t), listener, nil, handlerFunc(func(*Exchange) {}), slog.New(slog.DiscardHandler), time.Second)
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	sentAt := time.Now()
	require.NoError(t, connection.SetDeadline(sentAt.Add(clientTimeout)))
	_, err = io.WriteString(connection, "GET / HTTP/1.1\r\nHost: test\r\n\r\n")
	require.NoError(t, err)
	received, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.Contains(t, string(received), "\r\nKeep-Alive: timeout=1\r\n")
	require.GreaterOrEqual(t, time.Since(sentAt), time.Second)
}
