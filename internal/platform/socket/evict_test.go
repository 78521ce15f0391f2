package socket

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEvictionTakesTheOldestIdleConnectionOfTheTenantWithTheMost(t *testing.T) {
	for _, floodTenantID := range []uint64{0, 2} {
		client, poller := connectPolled(t, nil, time.Now().Add(time.Hour))
		serveRequest := func(client net.Conn, tenantID uint64) *PolledConn {
			_, err := client.Write([]byte{1})
			require.NoError(t, err)
			connection := poller.takeConnection(t)
			_, err = connection.TryRead(make([]byte, 2))
			require.NoError(t, err)
			require.False(t, connection.IsDisconnected(nil))
			connection.SetTenantID(tenantID)
			connection.Release(time.Now().Add(time.Hour))
			return connection
		}
		serveRequest(client, 1)
		listener, err := Listen("127.0.0.1:0", time.Minute)
		require.NoError(t, err)
		var flood []*PolledConn
		for range 3 {
			poller.EvictExcess(4)
			client, err := net.Dial("tcp", listener.Addr().String())
			require.NoError(t, err)
			t.Cleanup(func() { _ = client.Close() })
			accepted, err := listener.Accept()
			require.NoError(t, err)
			require.NoError(t, poller.Add(accepted, time.Now().Add(time.Hour)))
			flood = append(flood, serveRequest(client, floodTenantID))
		}
		require.NoError(t, listener.Close())
		poller.EvictExcess(4)
		evicted := poller.takeConnection(t)
		require.Same(t, flood[0], evicted)
		require.False(t, evicted.IsDisconnected(nil), "a response in progress is still sent")
		_, err = evicted.TryRead(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
		evicted.Close()
		require.Zero(t, poller.evictedCount)
	}
}
