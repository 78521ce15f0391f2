package socket

import (
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// deferConnections returns an acceptor that holds one connection for each request. Its class is the first byte.
func deferConnections(t *testing.T, requests ...string) (*LimitedAcceptor, []net.Conn) {
	bound, err := Listen("127.0.0.1:0", time.Minute)
	require.NoError(t, err)
	t.Cleanup(func() { _ = bound.Close() })
	acceptor := NewLimitedAcceptor(bound, AcceptLimit{
		GetRate: func() int { return 1 }, CountSpare: func() int { return 1000 },
		Classify: func(prefix []byte) uint64 { return uint64(prefix[0]) },
	})
	var clients []net.Conn
	for _, request := range requests {
		client, err := net.Dial("tcp", bound.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = client.Close() })
		_, err = client.Write([]byte(request))
		require.NoError(t, err)
		clients = append(clients, client)
	}
	require.Eventually(t, func() bool { return bound.(listener).countQueued() == len(requests) }, time.Minute, time.Millisecond)
	acceptor.intervalLength = deferralInterval
	accepted, err := acceptor.acceptQueued()
	require.NoError(t, err)
	require.Len(t, accepted, len(requests))
	for _, connection := range accepted {
		require.Eventually(t, func() bool { return hasUnreadInput(connection.descriptor) }, time.Minute, time.Millisecond)
	}
	acceptor.classifyConnections(accepted)
	return acceptor, clients
}

func acceptRequest(t *testing.T, acceptor *LimitedAcceptor) string {
	connection, err := acceptor.Accept()
	require.NoError(t, err)
	defer connection.Close()
	request := make([]byte, 2)
	_, err = io.ReadFull(connection, request)
	require.NoError(t, err)
	return string(request)
}

func TestDeferredClassesTakeTurnsWithTheirNewestConnections(t *testing.T) {
	acceptor, _ := deferConnections(t, "a1", "a2", "a3", "b1")
	for _, expected := range []string{"a3", "b1", "a2", "a1"} {
		require.Equal(t, expected, acceptRequest(t, acceptor))
	}
}

func TestDeferredConnectionEndsAtItsFINOrItsLongestDeferral(t *testing.T) {
	acceptor, clients := deferConnections(t, "a1", "a2")
	require.NoError(t, clients[1].Close())
	require.Eventually(t, func() bool {
		acceptor.sweepClasses(acceptor.turns[0].connections[0].acceptedAt.Add(maxDeferral - time.Millisecond))
		return acceptor.deferredCount == 1
	}, time.Minute, time.Millisecond)
	require.Empty(t, acceptor.ready)
	acceptor.sweepClasses(time.Now().Add(maxDeferral))
	require.Len(t, acceptor.ready, 1)
	require.Equal(t, "a1", acceptRequest(t, acceptor))
}

func TestClosedListenerStillPassesOnItsDeferredConnections(t *testing.T) {
	acceptor, _ := deferConnections(t, "a1", "a2")
	require.Equal(t, "a2", acceptRequest(t, acceptor))
	require.NoError(t, acceptor.acceptor.listener.Close())
	require.Equal(t, "a1", acceptRequest(t, acceptor))
	_, err := acceptor.Accept()
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestKernelIgnoresConnectionsOnlyWhileTLSClientsLeave(t *testing.T) {
	for _, mayThrottle := range []bool{false, true} {
		acceptor, clients := deferConnections(t, slices.Repeat([]string{"a1"}, minAbandonedCount)...)
		acceptor.limit.MayThrottle, acceptor.coreCount = mayThrottle, 1
		now := time.Now()
		acceptor.sweepClasses(now)
		acceptor.updateThrottle(now)
		require.False(t, acceptor.throttle.isActive)
		for _, client := range clients {
			require.NoError(t, client.Close())
		}
		require.Eventually(t, func() bool {
			acceptor.sweepClasses(now.Add(hangupCheckInterval))
			return acceptor.deferredCount == 0
		}, time.Minute, time.Millisecond)
		acceptor.updateThrottle(now)
		require.Equal(t, mayThrottle, getQueueLength(t, acceptor) == acceptor.getThrottledQueueLength())
		acceptor.updateThrottle(now.Add(throttleEndDelay))
		require.Greater(t, getQueueLength(t, acceptor), acceptor.getThrottledQueueLength())
	}
}

func getQueueLength(t *testing.T, acceptor *LimitedAcceptor) (length int) {
	acceptor.acceptor.listener.useDescriptor(func(descriptor int) {
		information, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		require.NoError(t, err)
		length = int(information.Sacked) // which has this meaning for a listener
	})
	return length
}
