package socket

import (
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startDrain returns the client of a connection that is being drained, and a channel that closes after that.
func startDrain(t *testing.T, minStall, maxStall time.Duration, isStopping bool) (net.Conn, <-chan struct{}) {
	t.Helper()
	client, poller := connectPolled(t, nil, time.Now().Add(time.Minute))
	_, err := client.Write([]byte{0})
	require.NoError(t, err)
	connection := poller.takeConnection(t)
	drained := make(chan struct{})
	go func() {
		defer close(drained)
		connection.drain(minStall, maxStall, func() bool { return isStopping })
		connection.Close()
	}()
	return client, drained
}

func TestDrainContinuesUntilTheClientIsIdle(t *testing.T) {
	const idleTimeout = 500 * time.Millisecond
	lastWrite := time.Now()
	client, drained := startDrain(t, idleTimeout, time.Minute, false)
	for range 40 {
		time.Sleep(idleTimeout / 20)
		writeStart := time.Now()
		_, err := client.Write([]byte{0})
		if time.Since(lastWrite) >= idleTimeout {
			break // a loaded machine has made the client idle
		}
		require.NoError(t, err)
		lastWrite = writeStart
	}
	<-drained
}

// sendSteadily returns an error if the connection is reset within duration, unless a loaded machine has stalled the client.
func sendSteadily(client net.Conn, blockSize int, duration, stall time.Duration) error {
	for startedAt := time.Now(); time.Since(startedAt) < duration; {
		previousWrite := time.Now()
		time.Sleep(stall / 20)
		_, err := client.Write(make([]byte, blockSize))
		if err != nil || time.Since(previousWrite) >= stall/2 {
			return err
		}
	}
	return nil
}

func TestDrainHasNoTimeLimitWhileItProgresses(t *testing.T) {
	const stall = time.Second
	client, drained := startDrain(t, stall, stall, false)
	require.NoError(t, sendSteadily(client, drainProgressBytes, 3*stall, stall))
	<-drained
}

func TestDrainEndsDespiteATrickleOrDuringAStop(t *testing.T) {
	const stall = 200 * time.Millisecond
	for blockSize, isStopping := range map[int]bool{1: false, drainProgressBytes: true} {
		client, drained := startDrain(t, stall, stall, isStopping)
		require.Eventually(t, func() bool { return sendSteadily(client, blockSize, time.Second, stall) != nil }, time.Minute, time.Millisecond)
		<-drained
	}
}

func TestLingerDeliversTheOutputDespiteLateInput(t *testing.T) {
	client, poller := connectPolled(t, nil, time.Now().Add(time.Minute))
	_, err := client.Write([]byte{0})
	require.NoError(t, err)
	connection, sentCount := poller.takeConnection(t), 0
	for count := 1; count > 0; sentCount += count {
		count, err = connection.tryWriteSocket(make([]byte, 64<<10))
		require.NoError(t, err)
	}
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		connection.Linger(func() bool { return false })
		connection.Close()
	}()
	time.Sleep(200 * time.Millisecond)
	_, err = client.Write([]byte("late"))
	require.NoError(t, err)
	receivedCount, err := io.Copy(io.Discard, client)
	require.NoError(t, err)
	require.EqualValues(t, sentCount, receivedCount)
	<-closed
}

func TestDrainOfAnEndlessRequestEnds(t *testing.T) {
	client, drained := startDrain(t, time.Minute, time.Minute, false)
	written, err := io.CopyN(client, rand.NewChaCha8([32]byte{}), 2*maxDrainedBytes)
	require.Error(t, err)
	require.GreaterOrEqual(t, written, int64(maxDrainedBytes-1))
	<-drained
}
