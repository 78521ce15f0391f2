package socket

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/platform/eventloop"
)

const stallDuration = 3 * idleCheckInterval

func requireInput(t *testing.T, connection *PolledConn, capacity int, expected string) {
	t.Helper()
	received := make([]byte, capacity)
	count, err := connection.Read(received, time.Now().Add(time.Minute))
	require.NoError(t, err)
	require.Equal(t, expected, string(received[:count]))
}

func TestWaitInSocketBufferCountsUntilItsRequestEnds(t *testing.T) {
	client, poller := connectPolled(t, nil, time.Time{})
	sendText := func(text string) time.Time {
		_, err := client.Write([]byte(text))
		require.NoError(t, err)
		return time.Now()
	}
	resumeLoop := poller.stallLoop(t)
	sentAt := sendText("onetwo")
	time.Sleep(stallDuration)
	resumedAt := time.Now()
	resumeLoop()
	connection := poller.takeConnection(t)
	defer connection.Close()
	requireInput(t, connection, 3, "one")
	require.True(t, connection.GetArrivalTime().Before(sentAt))

	connection.Release(time.Time{})
	requireInput(t, poller.takeConnection(t), 100, "two")
	require.True(t, connection.GetArrivalTime().Before(sentAt), "a pipelined request is as old as the first")

	sendText("rest")
	requireInput(t, connection, 100, "rest")
	require.GreaterOrEqual(t, time.Since(connection.GetArrivalTime()), stallDuration, "later bytes of a request do not renew it")

	connection.Release(time.Time{})
	sendText("next")
	requireInput(t, poller.takeConnection(t), 100, "next")
	require.True(t, connection.GetArrivalTime().After(resumedAt), "a request that did not wait is not old")
}

func TestWaitInAcceptQueueCounts(t *testing.T) {
	_, poller := connectPolled(t, nil, time.Time{})
	listener, err := Listen("127.0.0.1:0", time.Minute)
	require.NoError(t, err)
	defer listener.Close()
	acceptor := NewAcceptor(listener)
	measureArrival := func(queueDuration time.Duration) (arrivalTime, sentAt time.Time) {
		client, err := Dial(listener.Addr().String(), nil, time.Minute, time.Minute)
		require.NoError(t, err)
		defer client.Close()
		_, err = client.Write([]byte("request"))
		require.NoError(t, err)
		sentAt = time.Now()
		time.Sleep(queueDuration)
		queuedUntil := eventloop.GetInstant()
		require.Eventually(t, func() bool { return poller.loop.GetPolledAt() > queuedUntil }, time.Minute, time.Millisecond)
		accepted, err := acceptor.Accept()
		require.NoError(t, err)
		require.NoError(t, poller.Add(accepted, time.Time{}))
		connection := poller.takeConnection(t)
		defer connection.Close()
		requireInput(t, connection, 100, "request")
		return connection.GetArrivalTime(), sentAt
	}
	arrivalTime, sentAt := measureArrival(stallDuration)
	require.True(t, arrivalTime.Before(sentAt))
	arrivalTime, _ = measureArrival(0)
	require.True(t, arrivalTime.After(sentAt.Add(stallDuration)), "a later connection is not old")
}
