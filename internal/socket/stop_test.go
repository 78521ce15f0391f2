package socket

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStopListeningWaitsForQueuedConnections(t *testing.T) {
	bound, err := Listen("127.0.0.1:0", time.Minute)
	require.NoError(t, err)
	queued, err := net.Dial("tcp", bound.Addr().String())
	require.NoError(t, err)
	defer queued.Close()
	stopped := make(chan error, 1)
	go func() { stopped <- StopListening(t.Context(), bound) }()

	queuedCount := 1
	require.Eventually(t, func() bool {
		late, err := net.DialTimeout("tcp", bound.Addr().String(), 5*handshakeTimeout)
		if err == nil {
			queuedCount++
			_ = late.Close()
		}
		return err != nil
	}, time.Minute, 10*time.Millisecond)
	for range queuedCount {
		accepted, err := bound.Accept()
		require.NoError(t, err)
		_, _ = io.WriteString(accepted, "response") // the late connections are closed
		require.NoError(t, accepted.Close())
	}
	require.NoError(t, <-stopped)
	response, err := io.ReadAll(queued)
	require.NoError(t, err)
	require.Equal(t, "response", string(response))
}
