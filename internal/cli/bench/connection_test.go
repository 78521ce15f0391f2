package bench

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPrepareReplacesOnlyClosedIdleConnection(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	c := connection{endpoint: endpoint{address: listener.Addr().String()}}
	defer c.close()
	require.NoError(t, c.prepare(0))
	first := c.socket
	require.NoError(t, c.prepare(int64(2*probeIdleTime)))
	require.Same(t, first, c.socket)

	accepted, err := listener.Accept()
	require.NoError(t, err)
	require.NoError(t, accepted.Close())
	require.Eventually(t, func() bool { return hasInput(first) }, time.Minute, time.Millisecond)
	require.NoError(t, c.prepare(int64(4*probeIdleTime)))
	require.NotSame(t, first, c.socket)
}
