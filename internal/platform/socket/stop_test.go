package socket

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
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

func TestRefuseConnectionsCompletesHandshakesInFlight(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", ":0"} {
		bound, err := Listen(address, time.Minute)
		require.NoError(t, err)
		defer bound.Close()
		// With this option, the listener's side of a handshake ends only when the client sends bytes.
		raw, err := bound.(listener).SyscallConn()
		require.NoError(t, err)
		require.NoError(t, raw.Control(func(descriptor uintptr) {
			require.NoError(t, unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, 60))
		}))
		target := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: bound.Addr().(*net.TCPAddr).Port}
		inFlight, err := net.DialTCP("tcp", nil, target)
		require.NoError(t, err)
		defer inFlight.Close()

		if err = RefuseConnections(bound); errors.Is(err, unix.ENOPROTOOPT) {
			t.Skip("the kernel lacks SO_BINDTOIFINDEX")
		}
		require.NoError(t, err)
		_, err = net.DialTCP("tcp", nil, target)
		require.ErrorIs(t, err, unix.ECONNREFUSED)

		_, err = io.WriteString(inFlight, "x")
		require.NoError(t, err)
		accepted, err := bound.Accept()
		require.NoError(t, err)
		_, err = io.CopyN(accepted, accepted, 1)
		require.NoError(t, errors.Join(err, accepted.Close()))
		response, err := io.ReadAll(inFlight)
		require.NoError(t, err)
		require.Equal(t, "x", string(response))
	}
}

func TestCloseIdleKeepsAConnectionWithUnreportedInput(t *testing.T) {
	client, poller := connectPolled(t, nil, time.Time{})
	resumeLoop := poller.stallLoop(t)
	_, err := io.WriteString(client, "x")
	require.NoError(t, err)
	for connection := range poller.connections {
		require.Eventually(t, func() bool { return hasUnreadInput(connection.descriptor) }, time.Minute, time.Millisecond)
	}
	poller.CloseIdle(time.Now())
	resumeLoop()
	require.Equal(t, 1, poller.Count())
	poller.takeConnection(t).Close()
}
