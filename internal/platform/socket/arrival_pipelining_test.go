package socket

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/corvane/certkv/internal/platform/eventloop"
)

// connectOwned returns an owned connection that has received text. sendLater returns a time before a poll that precedes its send.
func connectOwned(t *testing.T, text string) (connection *PolledConn, sendLater func(text string) time.Time) {
	client, poller := connectPolled(t, nil, time.Time{})
	sendLater = func(text string) time.Time {
		start := eventloop.GetInstant()
		require.Eventually(t, func() bool { return poller.loop.GetPolledAt() > start }, time.Minute, time.Millisecond)
		_, err := io.WriteString(client, text)
		require.NoError(t, err)
		return eventloop.ConvertInstant(start)
	}
	sendLater(text)
	connection = poller.takeConnection(t)
	t.Cleanup(connection.Close)
	return connection, sendLater
}

func TestSocketThatIsNeverEmptyDoesNotAgeNewInput(t *testing.T) {
	connection, sendLater := connectOwned(t, "aa")
	requireInput(t, connection, 1, "a")
	firstSendTime := sendLater("a")
	for range 3 {
		requireInput(t, connection, 1, "a")
		sendLater("a")
	}
	connection.age.maxWait = 0 // as at a request's end; the longest earlier wait depends on scheduling
	require.True(t, connection.GetArrivalTime().After(firstSendTime))
}

func TestInputBehindALongStallIsOldUntilTheSocketIsEmpty(t *testing.T) {
	t.Parallel()
	connection, sendLater := connectOwned(t, "aa")
	stallTime := time.Now()
	time.Sleep(maxReadGap)
	for range 4 {
		requireInput(t, connection, 1, "a")
		sendLater("a")
	}
	require.True(t, connection.GetArrivalTime().Before(stallTime))
	// A release resets the longest wait, so the next request depends on this alone.
	require.True(t, eventloop.ConvertInstant(connection.age.lastSince).Before(stallTime))
	requireInput(t, connection, 100, "aa")
	require.False(t, connection.age.isHeldBack)
}

func TestLateEventDoesNotTurnTheClientsPauseIntoAWait(t *testing.T) {
	connection, sendLater := connectOwned(t, "first")
	requireInput(t, connection, 100, "first")
	connection.HandleEvents(unix.EPOLLIN)
	pauseTime := sendLater("second")
	requireInput(t, connection, 100, "second")
	require.True(t, eventloop.ConvertInstant(connection.age.lastSince).After(pauseTime))
}

func TestFirstConnectionIsNoOlderThanItsListener(t *testing.T) {
	start := eventloop.GetInstant()
	listener, err := Listen("127.0.0.1:0", time.Minute)
	require.NoError(t, err)
	defer listener.Close()
	client, err := Dial(listener.Addr().String(), nil, time.Minute, time.Minute)
	require.NoError(t, err)
	defer client.Close()
	accepted, err := NewAcceptor(listener).Accept()
	require.NoError(t, err)
	defer accepted.Close()
	require.GreaterOrEqual(t, accepted.(*Conn).queuedSince, start)
}
