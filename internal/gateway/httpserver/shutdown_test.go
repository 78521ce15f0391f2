package httpserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startShutdown returns idle connections to a server that has begun to drain.
func (s *testServer) startShutdown(connectionCount int) []*testClient {
	clients := make([]*testClient, connectionCount)
	for index := range clients {
		clients[index] = s.connect()
		clients[index].send(clients[index].formatGet("first"))
		clients[index].requireResponse("first")
	}
	go s.shutDown() //nolint:errcheck // Later calls return the same result.
	require.Eventually(s.t, s.isDraining.Load, time.Minute, time.Millisecond)
	return clients
}

func (c *testClient) requireLastResponse() {
	c.t.Helper()
	c.send(c.formatGet("last"))
	mustClose, err := c.readResponse("last")
	require.NoError(c.t, err)
	require.True(c.t, mustClose)
}

func TestShutdownKeepsIdleConnectionsWhileARequestStalls(t *testing.T) {
	t.Parallel()
	s := newTestServer(t)
	clients := s.startShutdown(2)
	clients[0].send("GET /key HTTP/1.1\r\n")
	time.Sleep(2 * quietPeriod)
	clients[1].requireLastResponse()
	require.NoError(t, clients[0].Close())
	require.NoError(t, s.shutDown())
}

func TestShutdownAnswersIdleConnectionsWhileRequestsArrive(t *testing.T) {
	runWithEachScheme(t, func(t *testing.T, s *testServer) {
		clients := s.startShutdown(100)
		// These requests span twice the quiet period. The first connection stays unused.
		startTime, previousTime := time.Now(), time.Now()
		for _, client := range clients[1:] {
			time.Sleep(2 * quietPeriod / time.Duration(len(clients)))
			sendTime := time.Now()
			client.send(client.formatGet("last"))
			mustClose, err := client.readResponse("last")
			if err != nil && (time.Since(previousTime) > quietPeriod/2 || time.Since(startTime) > drainTimeout/2) {
				t.Skipf("the machine stalled for so long that the server may close the connection: %v", err)
			}
			require.NoError(t, err)
			require.True(t, mustClose)
			previousTime = sendTime
		}
		require.NoError(t, s.shutDown())
		clients[0].requireClosed()
	})
}
