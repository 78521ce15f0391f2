package socket

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestResetIsADisconnectionAndHalfCloseIsNot(t *testing.T) {
	_, poller := connectPolled(t, nil, time.Time{})
	listener, err := Listen("127.0.0.1:0", time.Minute)
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	require.NoError(t, poller.Add(accepted, time.Time{}))

	client := dialed.(*net.TCPConn)
	require.NoError(t, client.CloseWrite())
	connection := poller.takeConnection(t)
	defer connection.Close()
	require.Eventually(t, connection.hasHangupEvent.Load, time.Minute, time.Millisecond)
	require.False(t, connection.IsDisconnected(nil))

	require.NoError(t, client.SetLinger(0))
	require.NoError(t, client.Close())
	require.Eventually(t, func() bool { return connection.IsDisconnected(nil) }, time.Minute, time.Millisecond)
}
