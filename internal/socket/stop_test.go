package socket

import (
	"errors"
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
	require.Never(t, func() bool { return len(stopped) > 0 }, 100*queuePollInterval, queuePollInterval)

	accepted, err := bound.Accept()
	require.NoError(t, err)
	require.NoError(t, <-stopped)
	_, err = io.WriteString(accepted, "response")
	require.NoError(t, errors.Join(err, accepted.Close()))
	response, err := io.ReadAll(queued)
	require.NoError(t, err)
	require.Equal(t, "response", string(response))
}
