package httpapi

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/gateway/gatewaytest"
	"github.com/corvane/certkv/internal/socket"
)

func connectToNewServer(t *testing.T) net.Conn {
	t.Helper()
	listener, err := socket.Listen("127.0.0.1:0", stallTimeout)
	require.NoError(t, err)
	httpServer, err := (&server{gateway: gatewaytest.Start(t)}).newDispatcher(Options{})
	require.NoError(t, err)
	stopped := make(chan error, 1)
	go func() { stopped <- httpServer.Serve(listener) }()
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
	t.Cleanup(func() {
		assert.NoError(t, connection.Close())
		assert.NoError(t, listener.Close())
		assert.NoError(t, <-stopped)
		assert.NoError(t, httpServer.ShutdownWithContext(context.Background()))
	})
	return connection
}

func TestRefusedExpectationReachesAClientThatDidNotWait(t *testing.T) {
	connection := connectToNewServer(t)
	request := fmt.Appendf(nil, "PUT /v1/keys/key HTTP/1.1\r\nHost: test\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n", body.MaxSize)
	_, err := connection.Write(append(request, make([]byte, body.MaxSize)...))
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusUnauthorized, response.StatusCode)
}
