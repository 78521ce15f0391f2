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
func startDrain(t *testing.T, idleTimeout time.Duration) (net.Conn, <-chan struct{}) {
	t.Helper()
	client, poller := connectPolled(t, nil, time.Now().Add(time.Minute))
	_, err := client.Write([]byte{0})
	require.NoError(t, err)
	connection := poller.takeConnection(t)
	drained := make(chan struct{})
	go func() {
		defer close(drained)
		connection.drain(idleTimeout)
		connection.Close()
	}()
	return client, drained
}

func TestDrainContinuesUntilTheClientIsIdle(t *testing.T) {
	const idleTimeout = 500 * time.Millisecond
	lastWrite := time.Now()
	client, drained := startDrain(t, idleTimeout)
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

func TestDrainOfAnEndlessRequestEnds(t *testing.T) {
	client, drained := startDrain(t, time.Minute)
	written, err := io.CopyN(client, rand.NewChaCha8([32]byte{}), 2*maxDrainedBytes)
	require.Error(t, err)
	require.GreaterOrEqual(t, written, int64(maxDrainedBytes-1))
	<-drained
}
