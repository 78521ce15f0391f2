package httpserver

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLastResponseIsCompleteDespiteUnreadInput(t *testing.T) {
	runWithEachScheme(t, func(t *testing.T, s *testServer) {
		client := s.connect()
		client.send(client.formatGet(largeKey, "Connection: close"))
		response, err := http.ReadResponse(client.reader, nil)
		require.NoError(t, err)
		defer response.Body.Close()
		client.send(client.formatGet("unread"))
		// The client is slower than the server, so the send buffer is not empty when the server's write returns.
		var receivedCount int64
		for err == nil {
			var count int64
			count, err = io.CopyN(io.Discard, response.Body, 256<<10)
			receivedCount += count
			time.Sleep(2 * time.Millisecond)
		}
		require.ErrorIs(t, err, io.EOF)
		require.Equal(t, response.ContentLength, receivedCount)
	})
}
